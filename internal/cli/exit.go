package cli

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/client"
)

const (
	exitFailure = 1
	// exitRejected is not 2, which is the status of a Go program that panics.
	exitRejected = 3

	exitStatusHelp = ".\nThe exit status is 0 if the transfer moved funds, " +
		"3 if it is final with another outcome, and otherwise 1."
)

var (
	errRejected = errors.New("the transfer is final, but moved no funds")
	errExpired  = errors.New("the transfer has expired and moved no funds, so the payment can be made again")
)

// GetExitStatus returns the exit status of a command that failed with err.
func GetExitStatus(err error) int {
	if errors.Is(err, errRejected) {
		return exitRejected
	}
	return exitFailure
}

// checkApplied returns an error unless the outcome of a final transfer moved funds.
func checkApplied(outcome client.Outcome) error {
	if outcome != client.Applied {
		return fmt.Errorf("%w: its outcome is %s", errRejected, outcome)
	}
	return nil
}

// sanitizedError is an error whose message may contain a node's text.
type sanitizedError struct{ cause error }

func (e sanitizedError) Error() string { return stripControlCharacters(e.cause.Error()) }
func (e sanitizedError) Unwrap() error { return e.cause }
