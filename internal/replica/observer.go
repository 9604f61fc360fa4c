package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// observerSilenceLimit is the least time without a new certificate after which an observer reports StateNoQuorum.
	observerSilenceLimit = 5 * time.Second
)

// An observer holds no DAG. It follows certified blocks with the catch-up
// client, takes evidence from them, and passes its clients' entries to validators.
type observerState struct {
	certificate *chain.Certificate
	certifiedAt time.Duration
	// rotationHeight is the certified height at the last rewrite of the log.
	rotationHeight chain.Height
	// signatures is nil, or indexed by validator.
	signatures []observedSignature
}

// observedSignature describes a validator's latest header in a certificate, which arrived at seenAt.
type observedSignature struct {
	height chain.Height
	round  chain.Round
	seenAt time.Duration
}

func (r *Replica) recordSigners(certificate *chain.Certificate) {
	if !r.isFollower() {
		return
	}
	if r.follower.signatures == nil {
		r.follower.signatures = make([]observedSignature, r.validators.Len())
	}
	for _, header := range certificate.Headers {
		if height := certificate.Commit.Height; height > r.follower.signatures[header.Creator].height {
			r.follower.signatures[header.Creator] = observedSignature{height, header.Body.Round, r.now}
		}
	}
}

// findUnfollowedCertificate returns the store's latest certificate, or nil if the node has followed it or has not
// executed its block. After a loss of the ledger, that block can be beyond a gap.
func (r *Replica) findUnfollowedCertificate() *chain.Certificate {
	store := r.config.Store
	certificate := store.GetLatestCertificate()
	if certificate == nil || certificate == r.follower.certificate || certificate.Commit.Height > store.GetLastCommit().Height {
		return nil
	}
	return certificate
}

func (r *Replica) advanceObserver() {
	if certificate := r.findUnfollowedCertificate(); certificate != nil {
		r.followCertificate(certificate)
	}
	r.fetchHeavierCertificates(observerCertificateInterval, 1)
	r.forwardPending()
}

func (r *Replica) followCertificate(certificate *chain.Certificate) {
	store := r.config.Store
	if err := store.Sync(); err != nil {
		r.recordFailure(fmt.Errorf("sync the block store: %w", err))
		return
	}
	if r.log == nil {
		r.rewriteLog()
	}
	r.collectEvidence(certificate.Commit.Height)
	if r.err != nil {
		return
	}
	r.raiseCertified(certificate)
	// An observer that stays an era behind saves no checkpoint, so the store's era does not change.
	isRotationDue := certificate.Commit.Height > r.follower.rotationHeight+2*chain.Height(r.config.Network.Parameters.EraRounds)
	// The first certificate of a process records the identity of the log's files.
	if era := r.getStoreEra(); era != r.era || r.follower.certificate == nil || isRotationDue {
		r.era, r.follower.rotationHeight = era, certificate.Commit.Height
		r.rewriteLog()
	} else {
		// The store keeps only some certificates, so the log holds the heights and the proof that a restart serves again.
		r.syncLog()
	}
	r.recordFollowedCertificate(certificate)
}

func (r *Replica) recordFollowedCertificate(certificate *chain.Certificate) {
	// A heavier certificate of the same block does not show that the chain grows.
	if r.follower.certificate == nil || certificate.Commit.Height > r.follower.certificate.Commit.Height {
		r.follower.certifiedAt = r.now
	}
	r.follower.certificate = certificate
}

func (r *Replica) evaluateObserverState() (State, string) {
	client, silentSince := r.catchUp, max(r.follower.certifiedAt, r.startedAt)
	switch isCurrent := client.GetProgress().IsCurrent; {
	case !isCurrent && !client.IsCaughtUp():
		return StateCatchingUp, "fetching certified blocks or a snapshot"
	case r.hasReached(silentSince + r.getSilenceLimit()):
		silence := (r.now - silentSince).Truncate(time.Second)
		r.deadline = min(r.deadline, silentSince+silence+time.Second)
		return StateNoQuorum, fmt.Sprintf("no validator has offered a new certificate for %s", silence)
	// Pushes alone do not show how old their blocks are.
	case !client.IsRecent():
		return StateNoQuorum, "no validator has confirmed the node's height in the last seconds"
	case !isCurrent:
		return StateCatchingUp, "too few validators have confirmed the node's height"
	case r.isBelowStartupHeight():
		return StateCatchingUp, "the home is new or has lost data, and has no certificate for the votes of a quorum of the other lease holders"
	}
	return StateObserving, "the node's key is not in the validator set"
}

// describeFromCertificate fills views from the recent certificates, the latest checkpoint and the evidence.
func (r *Replica) describeFromCertificate(views []ValidatorView) {
	for index, standing := range r.getStandings() {
		views[index].IsBanned, views[index].IsSuspended = standing.Banned, standing.Suspension > 0
	}
	for _, evidence := range r.evidence {
		views[evidence.GetValidator()].IsEquivocator = true
	}
	// One certificate is pushed as soon as it has a quorum, so it omits live validators.
	for index, signature := range r.follower.signatures {
		if view := &views[index]; signature.height != 0 {
			view.HasUnit, view.IsActive, view.LastRound = true, signature.seenAt+r.getSilenceLimit() > r.follower.certifiedAt, signature.round
		}
	}
	if certificate := r.config.Store.GetLatestCertificate(); certificate != nil {
		for _, header := range certificate.Headers {
			view := &views[header.Creator]
			view.HasUnit, view.IsActive, view.LastRound = true, true, header.Body.Round
		}
	}
}
