package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A rebuild replaces a lost signing state by the units that peers hold, and ends the abstention.
// Only an operator's command runs one, through a Rebuilder, which checks the conditions for its steps:
//
//  1. BeginRebuild. The validator abstains, and fetches the era's units.
//  2. FinishRebuild, after each Advance until it succeeds. The process then ends.

// StartupReport describes the responses to the start-up query.
type StartupReport struct {
	// IsAbstaining is set if the signing state is lost, or forbids the current era.
	IsAbstaining bool
	// RespondedWeight, MissingWeight and Missing exclude the validator itself.
	RespondedWeight, MissingWeight chain.Weight
	Missing                        []chain.ValidatorIndex
}

// GetStartupReport returns the current StartupReport of a validator.
func (r *Replica) GetStartupReport() StartupReport {
	report := StartupReport{IsAbstaining: r.isAbstaining()}
	for index, weight := range r.validators.Weights {
		switch peer := chain.ValidatorIndex(index); {
		case r.hasProvenResponse(peer):
			report.RespondedWeight += weight
		case peer != r.self:
			report.MissingWeight, report.Missing = report.MissingWeight+weight, append(report.Missing, peer)
		}
	}
	return report
}

// BeginRebuild completes the start-up with the responses so far, even if they are no quorum.
func (r *Replica) BeginRebuild() error {
	if r.GetStartupReport().RespondedWeight == 0 {
		return errors.New("no validator that holds its own signing state has responded, so there is nothing to rebuild from")
	}
	if !r.isStarted() {
		r.finishStartup()
	}
	return r.err
}

// FinishRebuild lets the next process sign in the current era. If that is not possible yet, it
// changes nothing and returns the reason.
func (r *Replica) FinishRebuild() error {
	switch {
	case r.haltReason != "":
		return errors.New(r.haltReason)
	case r.job != nil:
		return fmt.Errorf("the node is in stage %s, which owns the log", r.job.stage)
	case r.hasDuplicate():
		return errors.New("another process holds this validator's key")
	case !r.isRunning || r.core.IsBehind():
		return fmt.Errorf("peers have not served the blocks and units of era %d; if they lack a start-up quorum, "+
			"rebuild several validators at the same time", r.getProvenEra())
	}
	for index, response := range r.responses {
		if response == nil || response.Header == nil {
			continue
		}
		header := response.Header
		if header.Body.Era >= r.era && !r.isLogged(header) {
			return fmt.Errorf("validator %d reports the unit with sequence %d of era %d, but no peer has served it",
				index, header.Sequence, header.Body.Era)
		}
	}
	r.logAcceptedUnits()
	r.abstainFrom(r.era, "the signing state is being rebuilt")
	r.adoptRegisteredID()
	r.logFirstEra(r.era)
	return r.err
}

func (r *Replica) logAcceptedUnits() {
	for _, record := range r.core.TakeRecords() {
		r.log.Append(record)
	}
}

// adoptRegisteredID lets the next start follow the highest one that a peer has registered.
func (r *Replica) adoptRegisteredID() {
	for _, stated := range r.inventories {
		// The limits keep a false id from blocking later starts.
		if stated != nil && stated.registeredID.era < r.era+abstentionEras && stated.registeredID.count <= math.MaxInt64 &&
			stated.registeredID.comparePosition(r.ownStart.id) > 0 {
			r.ownStart.id = stated.registeredID
		}
	}
	r.logStartStatus(startEnded)
}

// replayFirstEra restores a record of kind recordFirstEra. A lower value than before marks a rebuild.
func (r *Replica) replayFirstEra(firstEra chain.Era) {
	if firstEra < r.firstEra {
		r.core.RequireCitationOfDAG()
	}
	r.firstEra = firstEra
	r.core.SetSigner(r.getSigner())
}
