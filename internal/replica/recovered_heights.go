package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// recordLostHeights holds the value of hasLostHeights, and then lostHeight and missedHeight, without trailing zero values.
	recordLostHeights = 14
	// rollbackDetectionTimeout is the time after a start in which peers can show that the disk is an old one.
	rollbackDetectionTimeout = 2 * time.Second
	// certifiedReportInterval is the shortest time between two reports of a validator whose core does not run.
	certifiedReportInterval = time.Second
	// startupRotationTimeout is the time for which an incomplete start-up query delays the rotation of the
	// log, so that the responses of all reachable peers are compared with the logged units.
	startupRotationTimeout = 30 * time.Second
	// A node whose last block precedes the end of an epoch by more than both limits has not followed that end live.
	maxLiveLagBlocks, maxLiveLagTime = 4, 2 * observerCertificateInterval
)

// Continuity says whether a node's final heights include all that its earlier processes have reported.
type Continuity uint8

const (
	// ContinuityPending lasts for at most rollbackDetectionTimeout after a start.
	ContinuityPending Continuity = iota
	// ContinuityAssumed means that nothing shows a loss of data, but the node has not caught up since its start.
	ContinuityAssumed
	// ContinuityLost means that the node has lost data and has not caught up since.
	ContinuityLost
	// ContinuityLostOffline is ContinuityLost in an archive that reaches no validator. Its network may have ended.
	ContinuityLostOffline
	// ContinuityVerified means that the node has caught up since its start.
	ContinuityVerified
)

// AllowsFinalHeight reports whether the node may tell a client where its finalized order ends.
func (c Continuity) AllowsFinalHeight() bool {
	return c == ContinuityAssumed || c == ContinuityVerified
}

// IsLost reports whether the node has lost data and has not caught up since.
func (c Continuity) IsLost() bool {
	return c == ContinuityLost || c == ContinuityLostOffline
}

type continuityState struct {
	thresholds thresholdRecoveryState
	// continuity is the value that the listener has.
	continuity Continuity
	// hasLostHeights is set, durably, from a loss or rollback of the log until the node has caught up.
	hasLostHeights bool
	// lostHeight is the final height at which hasLostHeights was last cleared, or 0.
	lostHeight chain.Height
	// missedHeight is the last block of the latest epoch whose end the node fetched by catch-up, or 0.
	missedHeight chain.Height
	// pendingMissedHeight is the value for missedHeight that recordMissedHeight logs once no disk job runs.
	pendingMissedHeight chain.Height
	// hasCaughtUp is set once the node has been current since its start and its last loss of data.
	hasCaughtUp bool
	// hasRecoveredHeights is set by the first ReportRecoveredState, when the log had recoveredHeight.
	hasRecoveredHeights bool
	recoveredHeight     chain.Height
	// connectedAt is the last time at which an archive that has lost data reached a validator.
	connectedAt time.Duration
	// certifiedReportAt is the earliest time of the next report of reportCertifiedHeights.
	certifiedReportAt time.Duration
}

// ReportRecoveredState gives the listener all that the node had reported before its start. A caller that
// serves clients calls it before it does; otherwise the first message or Advance does. An error is fatal.
func (r *Replica) ReportRecoveredState() error {
	if r.recovery.hasRecoveredHeights {
		return r.err
	}
	r.recovery.hasRecoveredHeights, r.recovery.recoveredHeight = true, r.syncedHeights[1]
	r.config.Epochs.SetMissedHeight(r.recovery.missedHeight)
	store, stored := r.config.Store, []*chain.Certificate(nil)
	if len(r.proofs.logged) == 0 {
		stored = store.ListHeaviestCertificates()
	}
	r.recoverProofs()
	// The store has synced the blocks that it found at its start.
	for _, certificate := range append(stored, store.GetLatestCertificate()) {
		if certificate == nil {
			continue
		}
		if r.config.Network.VerifyCertificate(certificate, r.config.Verifier) == nil {
			r.raiseCertified(certificate)
		}
	}
	if r.log == nil {
		r.recordFailure(store.StoreLatestCertificate())
		r.markFinalitySynced()
	}
	// The first sync hides that the batch file was overwritten, so it must record the new home id.
	if r.err == nil && r.isValidator {
		if r.bindLog(); r.err == nil && r.hasDisposableDAG() {
			r.discardDAG()
		}
	}
	if r.err == nil && r.log != nil && r.hasUnsyncedFinality() {
		r.syncLog()
	}
	if r.err == nil {
		r.markOwnUnits()
		r.reportEvidence()
		r.reportProofs()
		r.reportFinality()
	}
	return r.err
}

// listFinalityRecords returns the records that follow the era record in a new log.
func (r *Replica) listFinalityRecords() (records [][]byte) {
	// A transition can keep the heights that clients see below lostHeight, whatever finalHeights has.
	if r.recovery.hasLostHeights || r.recovery.lostHeight != 0 || r.recovery.missedHeight != 0 {
		records = append(records, r.encodeLostHeights())
	}
	for _, proof := range r.proofs.logged {
		records = append(records, proof.getRecord())
	}
	return records
}

func (r *Replica) encodeLostHeights() []byte {
	record := codec.AppendBool([]byte{recordLostHeights}, r.recovery.hasLostHeights)
	if r.recovery.lostHeight != 0 || r.recovery.missedHeight != 0 {
		record = binary.BigEndian.AppendUint64(record, uint64(r.recovery.lostHeight))
	}
	if r.recovery.missedHeight != 0 {
		record = binary.BigEndian.AppendUint64(record, uint64(r.recovery.missedHeight))
	}
	return record
}

func (r *Replica) replayLostHeights(reader *codec.Reader) {
	if r.recovery.hasLostHeights = reader.ReadBool(); reader.Len() != 0 {
		r.recovery.lostHeight = chain.Height(reader.ReadUint64())
	}
	if reader.Len() != 0 {
		r.recovery.missedHeight = chain.Height(reader.ReadUint64())
	}
}

// detectMissedEpochEnd runs when a peer supplies the epoch that follows lastCommit. Observers get every epoch that way,
// so only the node's state and lag distinguish a catch-up. A paused process can have no lag, after it has read its buffered blocks.
func (r *Replica) detectMissedEpochEnd(lastCommit chain.Commit) {
	stored := r.config.Store.GetLastCommit()
	isLagging := lastCommit.Height > stored.Height+maxLiveLagBlocks && lastCommit.Time > stored.Time.Add(maxLiveLagTime)
	if r.recovery.hasCaughtUp && (isLagging || r.reports.state == StateCatchingUp || r.IsStale()) {
		r.recovery.pendingMissedHeight = lastCommit.Height
		r.recordMissedHeight()
	}
}

// recordMissedHeight notes an epoch whose end the node fetches after its start or an absence. Catch-up omits the heavier certificates of its blocks.
// The sync that makes those blocks final covers the record.
func (r *Replica) recordMissedHeight() {
	if firstHeight := r.config.Epochs.GetNetwork().FirstHeight; !r.recovery.hasCaughtUp && firstHeight > r.recovery.recoveredHeight+1 {
		r.recovery.pendingMissedHeight = firstHeight - 1
	}
	if r.jobs.running == nil && r.recovery.pendingMissedHeight > r.recovery.missedHeight {
		if r.recovery.missedHeight = r.recovery.pendingMissedHeight; r.log != nil {
			r.log.Append(r.encodeLostHeights())
		}
	}
	r.config.Epochs.SetMissedHeight(r.recovery.missedHeight)
}

// GetLostHeight returns the height at which the node caught up after its last loss of the log, or 0.
// It may have reported the blocks up to that height at thresholds that it has not regained.
func (r *Replica) GetLostHeight() chain.Height { return r.recovery.lostHeight }

// getMaxReportedHeight returns an upper bound of the stored blocks that this or an earlier process has reported.
func (r *Replica) getMaxReportedHeight() chain.Height {
	if r.recovery.hasLostHeights {
		return r.config.Store.GetLastCommit().Height
	}
	return r.finalHeights[1]
}

// noteLostHeights records that the log may lack heights that the node has reported. The caller syncs the log.
func (r *Replica) noteLostHeights() {
	r.recovery.hasLostHeights, r.recovery.hasCaughtUp = true, false
	if r.log != nil {
		r.log.Append(r.encodeLostHeights())
	}
}

// noteLostData follows the proof that a validator's log is rolled back. The caller syncs the log.
func (r *Replica) noteLostData() {
	r.barrier.hasLostData = true
	r.updateReadBarrier()
	r.noteLostHeights()
}

// evaluateContinuity returns the Continuity of a node that is in state.
func (r *Replica) evaluateContinuity(state State) Continuity {
	// The listener must learn of a loss even if the node has caught up in the same step.
	if r.recovery.hasLostHeights && !r.recovery.hasCaughtUp && !r.recovery.continuity.IsLost() {
		r.recovery.continuity = ContinuityLost
		r.config.Listener.OnContinuity(ContinuityLost)
	}
	r.recordMissedHeight()
	r.recovery.hasCaughtUp = r.recovery.hasCaughtUp || r.isCaughtUp(state)
	if r.recovery.hasCaughtUp && r.recovery.hasLostHeights && r.jobs.running == nil {
		r.recovery.hasLostHeights, r.recovery.lostHeight = false, r.finalHeights[chain.NetworkThreshold]
		if r.log != nil {
			r.log.Append(r.encodeLostHeights())
			r.syncLog()
		}
	}
	hasLostData := r.recovery.hasLostHeights || r.config.Store.GetAnchoredHeight() < r.recovery.recoveredHeight
	switch {
	case r.recovery.hasCaughtUp:
		return ContinuityVerified
	case hasLostData && r.config.Store.IsArchive() && r.isOffline():
		return ContinuityLostOffline
	case hasLostData:
		return ContinuityLost
	case (r.isValidator && r.isStarted()) || r.hasReached(r.startedAt+rollbackDetectionTimeout):
		return ContinuityAssumed
	}
	return ContinuityPending
}

// isCaughtUp reports whether a node in state has reached the height that the chain had at its start.
func (r *Replica) isCaughtUp(state State) bool {
	return state != StateCatchingUp && r.isStarted() && !r.isBelowStartupHeight() && (!r.isFollower() || r.catchUp.GetProgress().IsCurrent)
}

// isOffline reports whether no validator has been connected for rollbackDetectionTimeout.
func (r *Replica) isOffline() bool {
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); (!r.isValidator || peer != r.self) && r.isReachable(peer) {
			r.recovery.connectedAt = r.now
			break
		}
	}
	return r.hasReached(max(r.recovery.connectedAt, r.startedAt) + rollbackDetectionTimeout)
}

// reportCertifiedHeights makes the progress of catch-up reportable in a validator whose core does not run.
func (r *Replica) reportCertifiedHeights() {
	if r.err != nil || r.isRunning {
		return
	}
	// Otherwise the log of a validator that never rejoins would grow with each certificate.
	if r.getStoreEra() > r.era && (r.isStarted() || r.now >= r.startedAt+startupRotationTimeout) {
		r.rotateEra(r.config.Store.GetLatestCheckpoint(), false)
	}
	certificate := r.config.Store.GetLatestCertificate()
	if certificate != nil && certificate.Commit.Height > r.finalHeights[1] && r.isSafeCertificate(certificate) &&
		r.hasReached(r.recovery.certifiedReportAt) {
		r.recovery.certifiedReportAt = r.now + certifiedReportInterval
		r.raiseStoredCertificate(certificate)
	}
	if r.err == nil && r.hasUnsyncedFinality() {
		r.syncLog()
	}
}

// reportEraStart precedes the start of the core, which raises the final heights only with a block of its own era.
// A validator enters an epoch before it has fetched the blocks of the last, and so has raised no height then.
func (r *Replica) reportEraStart() {
	if r.err != nil || r.isRunning || r.checkpoint == nil {
		return
	}
	certificate := r.checkpoint.Certificate
	if height := certificate.Commit.Height; r.finalHeights[1] < height && height <= r.config.Store.GetLastCommit().Height && r.isSafeCertificate(certificate) {
		if r.raiseStoredCertificate(certificate); r.err == nil {
			r.syncLog()
		}
	}
}

// raiseStoredCertificate is raiseCertified for a block that may not be durable yet.
func (r *Replica) raiseStoredCertificate(certificate *chain.Certificate) {
	if err := r.config.Store.Sync(); err != nil {
		r.recordFailure(fmt.Errorf("sync the block store: %w", err))
		return
	}
	r.raiseCertified(certificate)
}
