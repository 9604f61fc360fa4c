package replica

import "github.com/bulrush-network/bulrush/internal/chain"

// citationRead confirms a read without statements, which travel at most two hops. A unit that
// cites an own unit from after the read's start is as recent as a statement, and has a vote too.
type citationRead struct {
	// readSequence is 0 if no read is tracked.
	readSequence uint64
	// The own units from era and unitSequence on were signed after the start of that read.
	era          chain.Era
	unitSequence uint32
	// voteHeight is the highest vote of a quorum that cites them, if hasQuorum is set.
	voteHeight chain.Height
	hasQuorum  bool
	// checkedHeight limits the searches for that quorum to one per final height.
	checkedHeight chain.Height
}

// getReadIndexHeight returns a height above which the validator has voted for no transfer.
// The read barrier covers the final blocks whose votes the log has lost.
func (r *Replica) getReadIndexHeight() chain.Height {
	height := max(r.getLatestCertifiedHeight(), r.GetReadBarrier())
	if r.core == nil {
		return height
	}
	return r.core.FindHighestPayloadVote(height)
}

func (r *Replica) advanceReads() {
	finalHeight := r.reportedHeights[chain.NetworkThreshold]
	r.deadline = min(r.deadline, r.readIndex.Advance(r.now, finalHeight))
	if r.config.Reads != nil {
		r.advanceCitationRead(finalHeight)
	}
}

func (r *Replica) advanceCitationRead(finalHeight chain.Height) {
	read, pendingSequence := &r.citationRead, r.config.Reads.GetPendingRead()
	switch {
	// Without hasSigned, units from before the read may exist above the highest known one.
	case pendingSequence == 0 || !r.isValidator || !r.signing.HasSigned():
		*read = citationRead{}
	case read.readSequence == 0:
		if header := r.getHighestHeader(r.self); header != nil {
			*read = citationRead{readSequence: pendingSequence, era: header.Body.Era, unitSequence: header.Sequence + 1, checkedHeight: finalHeight}
		}
	case finalHeight != read.checkedHeight:
		if read.checkedHeight = finalHeight; !read.hasQuorum {
			read.voteHeight, read.hasQuorum = r.core.GetDAG().FindCitingQuorumVote(r.self, read.era, read.unitSequence)
		}
		if read.hasQuorum && finalHeight >= read.voteHeight {
			r.config.Reads.ConfirmReads(read.readSequence)
			*read = citationRead{}
		}
	}
}
