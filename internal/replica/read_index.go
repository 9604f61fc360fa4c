package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// citationRead confirms a read without statements, which travel at most two hops. A unit that
// cites an own unit from after the read's start is as recent as a statement, and has a vote too.
type citationRead struct {
	// readSequence is 0 if no read is tracked.
	readSequence uint64
	// The own units of era from unitSequence on were signed after the start of that read.
	era          chain.Era
	unitSequence uint32
	// voteHeight is the highest vote of a quorum that cites them, if hasQuorum is set.
	voteHeight chain.Height
	hasQuorum  bool
	// checkedHeight limits the searches for that quorum to one per final height.
	checkedHeight chain.Height
}

// findReadPosition returns what the validator may state for a read index. The read barrier
// covers the final blocks whose votes the log has lost.
func (r *Replica) findReadPosition() (position freshness.Position, mayState bool) {
	if !r.signing.OwnsLease() || r.config.IsRebuilding || r.config.IsRetired {
		return freshness.Position{}, false
	}
	certificate, height := r.config.Store.GetLatestCertificate(), r.GetReadBarrier()
	if certificate != nil {
		height = max(height, certificate.Commit.Height)
	}
	mayEndEra := func(unit *dag.Unit) bool {
		vote := unit.Vote
		// Only the blocks of this era have a parent.
		if vote.Parent == nil || !vote.Header.IsLastOfEra() {
			return false
		}
		isOrphan := certificate != nil && certificate.Headers[0].Body.EraID == r.core.GetDAG().Start.ID &&
			certificate.Commit.Height >= vote.Height && certificate.Commit.BlockID != vote.ID
		return !isOrphan
	}
	if slices.ContainsFunc(r.core.GetDAG().GetChain(r.self), mayEndEra) {
		return freshness.Position{}, false
	}
	return freshness.Position{Era: r.era, Height: r.core.FindHighestPayloadVote(height)}, true
}

func (r *Replica) advanceReads() {
	finalHeight := r.reports.heights[chain.NetworkThreshold]
	step := freshness.Step{
		Now: r.now, WallTime: r.config.GetWallTime(), FinalHeight: finalHeight, NeedsRenewal: r.reads.tracker.NeedsRenewal(r.now),
		IsInService: r.reports.state.IsInService(), HadOverdueRead: r.HasOverdueRead(),
	}
	// The delay ends once the node is fresh, which a node with a fast clock only learns from a renewal.
	if r.isReportDelayed() {
		step.FinalHeight, step.IsHeightUnreported = r.getDurableHeight(chain.NetworkThreshold), true
	}
	confirmedTime := r.reads.readIndex.GetConfirmedTime()
	r.deadline = min(r.deadline, r.reads.readIndex.Advance(step))
	r.reads.hasOverdueRead.Store(r.reads.readIndex.HasOverdueRead(r.now))
	if !r.reports.state.IsInService() && r.reads.readIndex.GetConfirmedTime() != confirmedTime {
		r.deadline = r.now
	}
	r.advanceCitationRead(finalHeight)
}

func (r *Replica) advanceCitationRead(finalHeight chain.Height) {
	read, pendingSequence := &r.reads.citationRead, r.config.Reads.GetPendingRead()
	switch {
	// Another process may have signed units above the highest known one.
	case pendingSequence == 0 || !r.isRunning || !r.signing.HasSigned():
		*read = citationRead{}
	case read.readSequence == 0 || read.era != r.era:
		unitCount := len(r.core.GetDAG().GetChain(r.self))
		*read = citationRead{readSequence: pendingSequence, era: r.era, unitSequence: uint32(unitCount), checkedHeight: finalHeight}
	case finalHeight != read.checkedHeight:
		if read.checkedHeight = finalHeight; !read.hasQuorum {
			read.voteHeight, read.hasQuorum = r.core.GetDAG().FindCitingQuorumVote(r.self, read.era, read.unitSequence)
		}
		// A higher block of the era shows that none of the quorum had voted for its last one.
		if read.hasQuorum && finalHeight > read.voteHeight {
			r.config.Reads.ConfirmReads(read.readSequence)
			*read = citationRead{}
		}
	}
}
