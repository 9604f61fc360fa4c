package replica

import (
	"errors"
	"fmt"
)

// A rebuild replaces a signing state that does not own the lease by the units that peers hold, and overrides
// that lease. Only an operator's command runs one, through a Rebuilder, which checks the conditions for its steps:
//
//  1. BeginRebuild. The validator fetches the era's units.
//  2. FinishRebuild, after each Advance until it succeeds. The process then ends.

// OwnsLease reports whether the home of a validator may resume the lease of the log's era.
func (r *Replica) OwnsLease() bool { return r.signing.OwnsLease() }

// BeginRebuild completes the start-up with the responses so far, even if they are no quorum.
func (r *Replica) BeginRebuild() error {
	if r.sumRespondedWeight() == r.validators.Weights[r.self] {
		return errors.New("no validator has responded, so there is nothing to rebuild from")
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
	case r.reports.haltReason != "":
		return errors.New(r.reports.haltReason)
	case r.jobs.running != nil:
		return fmt.Errorf("the node is in stage %s, which owns the log", r.jobs.running.stage)
	case r.standby.isActive:
		return errors.New("another process holds this validator's key")
	case !r.isRunning || r.core.IsBehind():
		return fmt.Errorf("peers have not served the blocks and units of era %d; if they lack a start-up quorum, "+
			"rebuild several validators at the same time", r.getProvenEra())
	}
	for index, response := range r.startup.responses {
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
	home := r.signing.GetHome()
	home.SetOverride(r.era)
	r.log.Append([]byte{recordRebuild})
	r.log.Append(encodeHomeRecord(home, r.logIdentity))
	r.syncLog()
	return r.err
}
