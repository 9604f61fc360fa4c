package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// These record kinds each hold one proof, in its canonical encoding.
const (
	recordCertificate = 12
	recordSummitProof = 13
)

// loggedProof is a certificate or a summit proof in the log.
type loggedProof struct {
	height    chain.Height
	threshold chain.Percent
	kind      byte
	// One of these is set. appendEncoding keeps the units of its proof in memory.
	record         []byte
	appendEncoding func([]byte) []byte
}

// getRecord returns the record that holds the whole proof.
func (p *loggedProof) getRecord() []byte {
	if p.record == nil {
		p.record, p.appendEncoding = p.appendEncoding([]byte{p.kind}), nil
	}
	return p.record
}

func (r *Replica) wrapCertificate(certificate *chain.Certificate) *loggedProof {
	return &loggedProof{
		height: certificate.Commit.Height, threshold: r.getThreshold(certificate),
		kind: recordCertificate, appendEncoding: certificate.Append,
	}
}

func (r *Replica) wrapSummitProof(proof *chain.SummitProof) *loggedProof {
	return &loggedProof{
		height: proof.Commit.Height, threshold: proof.GetThreshold(r.config.Network.GetValidatorsAt(proof.Commit.Height)),
		kind: recordSummitProof, appendEncoding: proof.Append,
	}
}

// coversProof reports whether p serves every request that other serves. Not every client accepts a summit proof.
func (p *loggedProof) coversProof(other *loggedProof) bool {
	return p.height >= other.height && p.threshold >= other.threshold &&
		(p.kind == recordCertificate || other.kind == recordSummitProof)
}

// proofState keeps the evidence for the final heights as durable as the heights.
//
// Invariants:
//  1. Neither the store nor the listener gets a proof of the core before a synced proof covers it.
//  2. A new log begins with proofs.logged, so whatever the node has proved stays provable.
type proofState struct {
	// logged has the highest certificate and the highest summit proof of each threshold.
	logged      []*loggedProof
	hasUnsynced bool
	// unsyncedCertificates and unsyncedSummitProofs are outputs of the core that wait for the next sync.
	unsyncedCertificates []*chain.Certificate
	unsyncedSummitProofs []*chain.SummitProof
}

// retainProof adds a proof to proofs.logged and returns true, unless one of them covers it.
func (r *Replica) retainProof(added *loggedProof) bool {
	// The proof of a block that is not final cannot be served yet, so it replaces no lower one.
	servedHeight := max(r.finalHeights[1], r.config.Store.GetLastCommit().Height)
	isRedundant := func(proof *loggedProof, others []*loggedProof) bool {
		return slices.ContainsFunc(others, func(other *loggedProof) bool {
			return other.coversProof(proof) && other.height <= max(proof.height, servedHeight) &&
				!r.config.Store.HasGapAfter(proof.height, other.height)
		})
	}
	if isRedundant(added, r.proofs.logged) {
		return false
	}
	candidates := append(slices.Clone(r.proofs.logged), added)
	r.proofs.logged = nil
	for index, proof := range candidates {
		if !isRedundant(proof, r.proofs.logged) && !isRedundant(proof, candidates[index+1:]) {
			r.proofs.logged = append(r.proofs.logged, proof)
		}
	}
	return true
}

// logProof calls encodeRecord only if the log needs proof.
func (r *Replica) logProof(proof *loggedProof, encodeRecord func(*loggedProof) []byte) {
	if r.retainProof(proof) && r.log != nil {
		r.log.Append(encodeRecord(proof))
		r.proofs.hasUnsynced = true
	}
}

func (r *Replica) logCertificate(certificate *chain.Certificate) {
	r.logProof(r.wrapCertificate(certificate), (*loggedProof).getRecord)
}

// logCoreProofs logs the proofs of output, and raises the final heights as far as logged proofs support them.
// Above the network threshold that takes a certificate: observers and readers of blocks use no summit proof,
// and only at the network threshold is a summit proof always followed by a certificate of its threshold.
func (r *Replica) logCoreProofs(output *consensus.Output) {
	for _, certificate := range slices.Backward(output.Certificates) {
		r.logCoreCertificate(certificate)
	}
	for _, proof := range slices.Backward(output.SummitProofs) {
		r.logCoreSummitProof(proof)
	}
	r.proofs.unsyncedCertificates = append(r.proofs.unsyncedCertificates, output.Certificates...)
	r.proofs.unsyncedSummitProofs = append(r.proofs.unsyncedSummitProofs, output.SummitProofs...)

	var detected, proved chain.FinalHeights
	r.core.RaiseFinalHeights(&detected)
	// Most outputs of a round raise no height.
	if slices.EqualFunc(detected[:], r.finalHeights[:], func(height, final chain.Height) bool { return height <= final }) {
		return
	}
	for _, proof := range r.proofs.logged {
		proved.RaiseHeight(proof.height, proof.threshold)
	}
	certified := r.computeCertifiedHeights()
	copy(proved[chain.NetworkThreshold+1:], certified[chain.NetworkThreshold+1:])
	for threshold, height := range detected {
		height = min(height, proved[threshold])
		r.finalHeights[threshold] = max(r.finalHeights[threshold], height)
	}
}

// releaseProofs passes the proofs of the core to the store and the listener, if they are durable.
func (r *Replica) releaseProofs() {
	if r.proofs.hasUnsynced {
		return
	}
	for _, certificate := range r.proofs.unsyncedCertificates {
		r.recordFailure(r.config.Store.SetCertificate(certificate))
	}
	r.reports.newCertificates = append(r.reports.newCertificates, r.proofs.unsyncedCertificates...)
	r.reports.newSummitProofs = append(r.reports.newSummitProofs, r.proofs.unsyncedSummitProofs...)
	r.proofs.unsyncedCertificates, r.proofs.unsyncedSummitProofs = nil, nil
}

// hasUnsyncedFinality reports whether a sync of the log would let the node report more.
func (r *Replica) hasUnsyncedFinality() bool {
	return r.proofs.hasUnsynced || r.finalHeights != r.syncedHeights
}

// markFinalitySynced follows each successful sync or replacement of the log.
func (r *Replica) markFinalitySynced() {
	r.syncedHeights, r.proofs.hasUnsynced = r.finalHeights, false
	r.releaseProofs()
}

// readProofRecord reads the content of a record of kind. One result is nil.
func readProofRecord(kind byte, reader *codec.Reader, network *chain.Network) (*chain.Certificate, *chain.SummitProof) {
	if kind == recordCertificate {
		return chain.ReadCertificate(reader, network), nil
	}
	proof := chain.ReadSummitProof(reader, network)
	if reader.Err() == nil && proof.GetClaim() == nil {
		reader.Failf("summit proof for height %d has no claim for its block", proof.Commit.Height)
	}
	return nil, proof
}

// replayProof restores the content of a record of kind.
func (r *Replica) replayProof(kind byte, reader *codec.Reader) {
	if certificate, summit := readProofRecord(kind, reader, r.config.Network); reader.Err() == nil {
		r.restoreProof(certificate, summit, reader)
	}
}

// restoreProof retains the one of certificate and summit that is not nil, or else fails reader.
func (r *Replica) restoreProof(certificate *chain.Certificate, summit *chain.SummitProof, reader *codec.Reader) {
	var proof *loggedProof
	if certificate != nil {
		proof = r.wrapCertificate(certificate)
		r.replayProvenCommit(certificate.Commit, proof.threshold)
	} else {
		proof = r.wrapSummitProof(summit)
		r.replayProvenCommit(summit.Commit, proof.threshold)
	}
	if proof.threshold == 0 {
		reader.Failf("proof for height %d reaches no threshold", proof.height)
		return
	}
	r.retainProof(proof)
}

// recoverProofs passes the logged proofs to the store and the listener after a start.
func (r *Replica) recoverProofs() {
	store := r.config.Store
	for _, proof := range r.proofs.logged {
		certificate, summit := readProofRecord(proof.kind, codec.NewReader(proof.getRecord()[1:]), r.config.Network)
		if summit != nil {
			r.reports.newSummitProofs = append(r.reports.newSummitProofs, summit)
			continue
		}
		r.reports.newCertificates = append(r.reports.newCertificates, certificate)
		// The store's file of the latest certificate is not synced.
		if commit, err := store.ReadCommit(proof.height); err == nil && commit == certificate.Commit {
			r.recordFailure(store.SetCertificate(certificate))
		}
	}
}
