package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// certificateSaveInterval is the least time between two writes of the store's latest certificate. A
// validator that restarts meanwhile builds the newer certificates again from its log.
const certificateSaveInterval = time.Second

// certificateState tracks the certificates of the core that the store holds only in memory.
type certificateState struct {
	hasUnsavedCertificate bool
	// certificateSaveTime is the earliest time of the next write.
	certificateSaveTime time.Duration
}

func (r *Replica) cacheCertificate(certificate *chain.Certificate) {
	r.config.Store.CacheCertificate(certificate)
	r.hasUnsavedCertificate = true
	r.saveDueCertificate()
}

func (r *Replica) saveDueCertificate() {
	if r.hasUnsavedCertificate && r.hasReached(r.certificateSaveTime) {
		r.certificateSaveTime = r.now + certificateSaveInterval
		r.recordFailure(r.saveCertificate())
	}
}

func (r *Replica) saveCertificate() error {
	wasUnsaved, latest := r.hasUnsavedCertificate, r.config.Store.GetLatestCertificate()
	r.hasUnsavedCertificate = false
	if !wasUnsaved || latest == nil {
		return nil
	}
	return r.config.Store.SetCertificate(latest)
}
