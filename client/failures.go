package client

import (
	"errors"
	"fmt"
)

// errUnconfirmed replaces a negative response that the nodes which failed might contradict.
var errUnconfirmed = errors.New("too few nodes responded to confirm that the data is missing")

// errPartlyPruned is errUnconfirmed for a *PrunedError.
var errPartlyPruned = fmt.Errorf("%w or pruned", errUnconfirmed)

// queryFailures combines the errors of the nodes of one query.
type queryFailures struct {
	needsConfirmation bool
	nodeCount         int

	notFoundCount int
	// lackingCount counts the nodes that a retry cannot make serve the data.
	lackingCount int
	// mostInformative has the highest rankError. lastTransient is the last error that lackingCount omits.
	mostInformative, lastTransient error
	// pruned is the *PrunedError with the lowest height, earliestHeight.
	pruned         error
	earliestHeight Height
}

func (f *queryFailures) addError(err error) {
	if f.mostInformative == nil || rankError(err) >= rankError(f.mostInformative) {
		f.mostInformative = err
	}
	pruned, isPruned := errors.AsType[*PrunedError](err)
	if isPruned && (f.pruned == nil || pruned.EarliestHeight < f.earliestHeight) {
		f.pruned, f.earliestHeight = err, pruned.EarliestHeight
	}
	switch {
	case errors.Is(err, ErrNotFound):
		f.notFoundCount++
	case isPruned, errors.Is(err, ErrUnsupported), errors.Is(err, ErrInvalid):
		f.lackingCount++
	default:
		f.lastTransient = err
	}
}

// getError returns the most informative error. With needsConfirmation, ErrNotFound takes
// confirmationCount nodes, or all if there are fewer, and a *PrunedError takes all nodes.
func (f *queryFailures) getError() error {
	switch err := f.mostInformative; {
	case !f.needsConfirmation || errors.Is(err, errPending):
		return err
	case f.pruned != nil && f.lackingCount == f.nodeCount:
		return f.pruned
	case f.pruned != nil:
		return errors.Join(fmt.Errorf("%w: %s", errPartlyPruned, f.pruned.Error()), f.lastTransient)
	case errors.Is(err, ErrNotFound) && f.notFoundCount < min(confirmationCount, f.nodeCount):
		return errors.Join(fmt.Errorf("%w: %s", errUnconfirmed, err.Error()), f.lastTransient)
	default:
		return err
	}
}

// rankError orders errors by how much they tell the caller about the requested data.
func rankError(err error) int {
	_, isPruned := errors.AsType[*PrunedError](err)
	switch {
	case errors.Is(err, ErrUnsupported):
		return 0
	case errors.Is(err, errNoNewBlock), errors.Is(err, errPending):
		return 4
	case isPruned, errors.Is(err, ErrNotFound):
		return 3
	case errors.Is(err, ErrInvalid):
		return 2
	default:
		return 1
	}
}
