package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// observerSilenceLimit is the time without a new certificate after which an observer reports StateNoQuorum.
	observerSilenceLimit = 5 * time.Second
)

// An observer holds no DAG. It follows certified blocks with the catch-up
// client, takes evidence from them, and passes its clients' entries to validators.
type observerState struct {
	certificate *chain.Certificate
	certifiedAt time.Duration
}

func (r *Replica) advanceObserver() {
	store := r.config.Store
	if certificate := store.GetLatestCertificate(); certificate != r.certificate && certificate != nil && certificate.Commit.Height <= store.GetLastCommit().Height {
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
	if era := r.getStoreEra(); era != r.era {
		r.era = era
		r.rewriteLog()
	} else {
		// The store keeps only some certificates, so the log holds the heights and the proof that a restart serves again.
		r.syncLog()
	}
	r.certificate, r.certifiedAt = certificate, r.now
}

func (r *Replica) evaluateObserverState() (State, string) {
	if !r.catchUp.GetProgress().IsCurrent {
		return StateCatchingUp, "fetching certified blocks or a snapshot"
	}
	if r.hasReached(max(r.certifiedAt, r.startedAt) + observerSilenceLimit) {
		return StateNoQuorum, fmt.Sprintf("no validator has offered a new certificate for %s", observerSilenceLimit)
	}
	return StateObserving, "the node's key is not in the validator set"
}

// describeFromCertificate fills views from the latest certificate, checkpoint and evidence.
func (r *Replica) describeFromCertificate(views []ValidatorView) {
	for index, standing := range r.config.Network.GetEraStart(r.config.Store.GetLatestCheckpoint()).Standings {
		views[index].IsBanned, views[index].IsSuspended = standing.Banned, standing.Suspension > 0
	}
	for _, evidence := range r.evidence {
		views[evidence.GetValidator()].IsEquivocator = true
	}
	if certificate := r.config.Store.GetLatestCertificate(); certificate != nil {
		for _, header := range certificate.Headers {
			view := &views[header.Creator]
			view.HasUnit, view.IsActive, view.LastRound = true, true, header.Body.Round
		}
	}
}
