package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// unitPosition is the key under which a validator may sign one unit.
type unitPosition struct {
	era      chain.Era
	sequence uint32
}

type signedUnit struct {
	unitPosition
	id chain.Hash
}

// nodeRecord is what the checks remember about a node across its restarts.
type nodeRecord struct {
	// publishedUnits holds the id of each own unit that has left the node.
	publishedUnits map[unitPosition]chain.Hash
	lastPublished  unitPosition
	// The next three fields describe the node's disk; a wipe resets them.
	reportedHeights chain.FinalHeights
	reportedCommit  chain.Commit
	knownEvidence   []chain.ValidatorIndex
	// evidenceRecords has the last record that the node has reported against each index.
	evidenceRecords map[chain.ValidatorIndex]*chain.Evidence
	// isolation is set while the node cannot hear a quorum.
	isolation *isolation
	// validatedUnits holds the ids of this validator's units that checkNewUnits has evaluated.
	validatedUnits map[chain.Hash]bool
}

// processRecord is what the checks remember about one process.
type processRecord struct {
	unpublishedUnits []signedUnit
	heights          chain.FinalHeights
	// checkedHeight is the highest block that was compared with the other nodes.
	checkedHeight chain.Height
	// provenHeight is the highest block with a certificate or summit proof at the network threshold.
	provenHeight chain.Height
	// certifiedHeights has the highest certificate of each threshold.
	certifiedHeights chain.FinalHeights
	evidence         []chain.ValidatorIndex
	state            replica.State
	continuity       replica.Continuity
	// pendingEntries were submitted to this process and are not known to be final.
	pendingEntries []string
	// timerStreak counts the steps since the last message.
	timerStreak int
	validity    validityCursor
}

func (n *node) forgetDurableState() {
	n.reportedHeights, n.reportedCommit, n.knownEvidence = chain.FinalHeights{}, chain.Commit{}, nil
	n.memory = nil
}

// recordViolation records a violation, if the node is honest.
func (n *node) recordViolation(check Check, format string, arguments ...any) {
	if n.isHonest() {
		n.run.recordViolation(check, "node %d: %s", n.id, fmt.Sprintf(format, arguments...))
	}
}

// observedSigner tells the checks which units the node signs.
type observedSigner struct{ *node }

// Sign implements chain.Signer. A unit is signed just before it extends the node's own chain.
func (s observedSigner) Sign(message []byte) chain.Signature {
	if s.sendDelay == 0 {
		s.chargeCPU(s.run.scenario.Costs.Sync)
	}
	s.sendDelay = syncDelay
	if message[0] == chain.DomainUnitSignature && s.isHonest() {
		graph := s.replica.GetCore().GetDAG()
		s.checkSingleSigner(graph.Start)
		position := unitPosition{graph.Start.Era, uint32(len(graph.GetChain(chain.ValidatorIndex(s.key))))}
		s.unpublishedUnits = append(s.unpublishedUnits, signedUnit{position, chain.Hash(message[1:])})
	}
	return s.signer.Sign(message)
}

// inspectOutgoing checks P7. The first message that can carry units publishes all
// that were signed before it. A unit that a crash has lost before that may be signed differently again.
func (n *node) inspectOutgoing(message []byte) {
	kind := message[0]
	if kind != wire.KindUnits && kind != wire.KindProposal && kind != wire.KindShard && kind != wire.KindUnitResponse {
		return
	}
	// A node relays the shards of other leaders while a job syncs its own unit.
	if kind == wire.KindShard && n.hasDiskJob() {
		shard, err := broadcast.DecodeShard(n.view, message)
		if err == nil && shard.Key.Leader != chain.ValidatorIndex(n.key) {
			return
		}
	}
	for _, unit := range n.unpublishedUnits {
		if earlier, found := n.publishedUnits[unit.unitPosition]; found && earlier != unit.id {
			n.recordViolation(CheckDoubleSigning, "signed and sent units %s and %s at era %d, sequence %d", earlier, unit.id, unit.era, unit.sequence)
		}
		n.publishedUnits[unit.unitPosition], n.lastPublished = unit.id, unit.unitPosition
	}
	n.unpublishedUnits = n.unpublishedUnits[:0]
}

// listener implements replica.Listener with the checks of what a node reports.
type listener struct{ *node }

// OnFinality checks P2, P3 and P4.
func (l listener) OnFinality(heights *chain.FinalHeights) {
	if !l.isHonest() {
		return
	}
	for threshold, height := range heights {
		if height < l.heights[threshold] || (threshold > 0 && height > heights[threshold-1]) {
			l.recordViolation(CheckRetraction, "reported heights %v after %v", *heights, l.heights)
			return
		}
		if certified := l.certifiedHeights[threshold]; threshold > int(chain.NetworkThreshold) && height > certified {
			l.recordViolation(CheckCertificate, "reported height %d at %d%%, but such certificates end at height %d", height, threshold, certified)
			return
		}
		l.reportedHeights[threshold] = max(l.reportedHeights[threshold], height)
	}
	l.heights = *heights
	if last := l.store.GetLastCommit(); heights[1] > last.Height {
		l.recordViolation(CheckDurability, "reported height %d, but its store ends at height %d", heights[1], last.Height)
		return
	}
	if heights[1] > l.reportedCommit.Height {
		l.reportedCommit, _ = l.readCommit(heights[1])
	}
	safeHeight := chain.Height(0)
	if l.run.safeThreshold <= l.getThresholdLimit() {
		safeHeight = heights[l.run.safeThreshold]
	}
	for l.checkedHeight = max(l.checkedHeight, min(safeHeight, l.store.GetEarliestHeight())); l.checkedHeight < safeHeight; {
		l.checkedHeight++
		if commit, found := l.readCommit(l.checkedHeight); found {
			l.checkCommit(commit)
		}
	}
	l.checkIsolatedFinality()
	l.run.noteFinality(l.node)
}

// readCommit returns the stored commit at height, unless it is pruned.
func (n *node) readCommit(height chain.Height) (commit chain.Commit, found bool) {
	commit = n.store.GetLastCommit()
	if commit.Height == height {
		return commit, true
	}
	commit, err := n.store.ReadCommit(height)
	if err != nil && !n.hasFailedOperation() && !errors.Is(err, blockstore.ErrPruned) {
		n.recordViolation(CheckDurability, "read the reported block at height %d: %v", height, err)
	}
	return commit, err == nil
}

// checkCommit compares a commit that is final above the Byzantine weight with those of all other nodes.
func (n *node) checkCommit(commit chain.Commit) {
	if expected, found := n.run.commits[commit.Height]; !found {
		n.run.commits[commit.Height] = commit
	} else if commit != expected {
		n.recordViolation(CheckOrder, "block %s at height %d has commit %s, but another node has block %s with commit %s",
			commit.BlockID, commit.Height, commit.ComputeHash(), expected.BlockID, expected.ComputeHash())
	}
}

// OnCertificate checks that a client would accept the certificate and that it agrees with the order.
func (l listener) OnCertificate(certificate *chain.Certificate) {
	if !l.isHonest() {
		return
	}
	threshold, err := l.epochs.GetHistory().VerifyCertificate(certificate)
	if err == nil {
		// The heights of a node refer to the set of each block, not to the genesis.
		threshold = certificate.GetThreshold(l.view.GetValidatorsAt(certificate.Commit.Height))
	} else if l.isLastOfUnknownEpoch(&certificate.Commit) {
		threshold, err = certificate.Verify(l.view, testkit.Verifier{})
	}
	l.recordProof(certificate.Commit.Height, threshold)
	l.certifiedHeights.RaiseHeight(certificate.Commit.Height, threshold)
	if err != nil {
		l.recordViolation(CheckCertificate, "%v", err)
	} else if min(threshold, l.getThresholdLimit()) >= l.run.safeThreshold {
		l.checkCommit(certificate.Commit)
	}
}

// isLastOfUnknownEpoch reports whether commit is of the node's epoch, and announces the next.
func (n *node) isLastOfUnknownEpoch(commit *chain.Commit) bool {
	return commit.Epoch == n.view.Epoch && commit.Epoch == n.epochs.GetNetwork().Epoch && commit.NextEpochHash != n.view.GetEpochHash()
}

// OnEvidence checks that there is one valid record per equivocator and none against an honest key.
func (l listener) OnEvidence(evidence *chain.Evidence) {
	validator := evidence.GetValidator()
	if err := evidence.Verify(l.view, testkit.Verifier{}); err != nil {
		l.recordViolation(CheckEvidence, "%v", err)
	} else if l.run.findHolder(l.view, validator).isHonest() {
		l.run.recordViolation(CheckDoubleSigning, "node %d holds evidence against honest validator %d at era %d, sequence %d", l.id, validator, evidence.GetEra(), evidence.First.Sequence)
	}
	if slices.Contains(l.evidence, validator) {
		l.recordViolation(CheckEvidence, "reported a second record against validator %d", validator)
	}
	l.evidence, l.evidenceRecords[validator] = append(l.evidence, validator), evidence
	if !slices.Contains(l.knownEvidence, validator) {
		l.knownEvidence = append(l.knownEvidence, validator)
	}
}

// OnContinuity implements replica.Listener.
func (l listener) OnContinuity(continuity replica.Continuity) { l.continuity = continuity }

// OnState records the state for checkStep.
func (l listener) OnState(state replica.State) {
	l.logger.Info("simulator: state", "state", state)
	l.state = state
}

// checkRecovery checks P1 after a start: the last reported block is still stored.
func (n *node) checkRecovery() {
	expected := n.reportedCommit
	if expected.Height == 0 {
		return
	}
	if height := n.replica.GetStatus().FinalizedHeight; height < n.reportedHeights[n.spec.Threshold] {
		n.recordViolation(CheckRetraction, "status has height %d after a restart, and had %d before it", height, n.reportedHeights[n.spec.Threshold])
	}
	if last := n.store.GetLastCommit(); last.Height < expected.Height {
		n.recordViolation(CheckDurability, "restarted at height %d after it had reported height %d", last.Height, expected.Height)
	} else if commit, found := n.readCommit(expected.Height); found && commit != expected {
		n.recordViolation(CheckRetraction, "restarted with block %s at height %d after it had reported block %s", commit.BlockID, commit.Height, expected.BlockID)
	}
}

// maxTimerStreak is the number of steps without a message after which a process counts as a busy loop.
const maxTimerStreak = 20000

// checkStep runs after each successful Advance.
func (n *node) checkStep() {
	if !n.isHonest() {
		return
	}
	if n.hasFailedOperation() && !n.hasUntakenResult() {
		n.recordViolation(CheckDurability, "kept running after a failed disk operation")
	}
	n.timerStreak++
	if n.timerStreak > maxTimerStreak {
		n.recordViolation(CheckIsolation, "ran %d steps without receiving a message", n.timerStreak)
	}
	if n.state == replica.StateHalted && !n.view.IsHalted && min(n.spec.Threshold, chain.NetworkThreshold) >= n.run.safeThreshold {
		n.recordViolation(CheckHalt, "halted: %s", n.replica.GetStatus().Reason)
	}
	if len(n.evidence) < len(n.knownEvidence) {
		n.recordViolation(CheckEvidence, "holds evidence against %v after a restart, expected %v", n.evidence, n.knownEvidence)
	}
	if n.application.IsExecuted(testkit.ForgedPrefix) {
		n.recordViolation(CheckOrder, "applied a forged entry")
	}
	n.checkRestartedHeights()
	n.checkNewUnits()
	n.checkPosition()
	n.checkFreshness()
}

// checkRestartedHeights checks that a node reports, in every state, all that it has reported, and holds a proof for it.
func (n *node) checkRestartedHeights() {
	if n.heights != n.reportedHeights {
		n.recordViolation(CheckRetraction, "reports heights %v after a restart, and %v before it", n.heights, n.reportedHeights)
	}
	if height := n.heights[chain.NetworkThreshold]; height > n.provenHeight {
		n.recordViolation(CheckCertificate, "reports height %d, but its proofs end at height %d", height, n.provenHeight)
	}
}

// collectCounters checks P5 and adds the counters of a process that ends to the result.
func (n *node) collectCounters() {
	if n.replica == nil || !n.isHonest() {
		return
	}
	result, counters := n.run.result, n.replica.GetStatus().Counters
	result.CatchUpCount += counters.CatchUps
	result.FetchedUnitCount += counters.UnitsFetched
	result.StallCount += counters.Stalls
	result.SentPartCount += counters.PartsSent
	result.JoinedPartCount += counters.PartsJoined
	result.FetchedPartCount += counters.PartsFetched
	result.RequestedShardCount += counters.ShardsRequested
	result.FetchedPayloadCount += counters.PayloadsFetched
	result.LeaderTimeoutCount += counters.LeaderTimeouts
	result.TipCollectionCount += counters.TipCollections
	result.WindowCollectionCount += counters.WindowCollections
	bound := int(n.view.Parameters.Window) * n.view.Validators.Len()
	for index, view := range n.replica.GetValidatorViews(n.getLocalTime()) {
		result.MaxStoredForks = max(result.MaxStoredForks, view.PeakStoredForks)
		if view.PeakStoredForks > bound && n.run.safeThreshold <= chain.NetworkThreshold+1 {
			n.recordViolation(CheckForkBound, "stored %d forks of validator %d, the bound is %d", view.PeakStoredForks, index, bound)
		}
	}
}
