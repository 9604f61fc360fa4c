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
	record    []byte
}

// coversProof reports whether p serves every request that other serves. Not every client accepts a summit proof.
func (p loggedProof) coversProof(other loggedProof) bool {
	return p.height >= other.height && p.threshold >= other.threshold &&
		(p.record[0] == recordCertificate || other.record[0] == recordSummitProof)
}

// proofState keeps the evidence for the final heights as durable as the heights.
//
// Invariants:
//  1. Neither the store nor the listener gets a proof of the core before a synced proof covers it.
//  2. A new log begins with proofs.logged, so whatever the node has proved stays provable.
type proofState struct {
	// logged has the highest certificate and the highest summit proof of each threshold.
	logged      []loggedProof
	hasUnsynced bool
	// unsyncedCertificates and unsyncedSummitProofs are outputs of the core that wait for the next sync.
	unsyncedCertificates []*chain.Certificate
	unsyncedSummitProofs []*chain.SummitProof
}

// retainProof adds a proof to proofs.logged and returns true, unless one of them covers it.
func (r *Replica) retainProof(added loggedProof) bool {
	// The proof of a block that is not final cannot be served yet, so it replaces no lower one.
	servedHeight := max(r.finalHeights[1], r.config.Store.GetLastCommit().Height)
	isRedundant := func(proof loggedProof, others []loggedProof) bool {
		return slices.ContainsFunc(others, func(other loggedProof) bool {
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

func (r *Replica) logProof(proof loggedProof) {
	if r.retainProof(proof) && r.log != nil {
		r.log.Append(proof.record)
		r.proofs.hasUnsynced = true
	}
}

// newProofRecord returns a record of kind with capacity for headerCount headers that share a few bodies.
func newProofRecord(kind byte, headerCount int) []byte {
	return append(make([]byte, 0, 1024+headerCount*(chain.MinHeaderFieldsSize+6)), kind)
}

func (r *Replica) logCertificate(certificate *chain.Certificate) {
	record := certificate.Append(newProofRecord(recordCertificate, len(certificate.Headers)))
	r.logProof(loggedProof{certificate.Commit.Height, certificate.GetThreshold(r.validators), record})
}

// logCoreProofs logs the proofs of output, and raises the final heights as far as logged proofs support them.
// Above the network threshold that takes a certificate: observers and readers of blocks use no summit proof,
// and only at the network threshold is a summit proof always followed by a certificate of its threshold.
func (r *Replica) logCoreProofs(output *consensus.Output) {
	for _, certificate := range slices.Backward(output.Certificates) {
		r.logCertificate(certificate)
	}
	for _, proof := range slices.Backward(output.SummitProofs) {
		record := proof.Append(newProofRecord(recordSummitProof, len(proof.Confirmations)))
		r.logProof(loggedProof{proof.Commit.Height, proof.GetThreshold(r.validators), record})
	}
	r.proofs.unsyncedCertificates = append(r.proofs.unsyncedCertificates, output.Certificates...)
	r.proofs.unsyncedSummitProofs = append(r.proofs.unsyncedSummitProofs, output.SummitProofs...)

	var detected, proved chain.FinalHeights
	r.core.RaiseFinalHeights(&detected)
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

// replayProof restores record, of which reader has read the kind.
func (r *Replica) replayProof(record []byte, reader *codec.Reader) {
	// The record aliases its whole batch.
	proof := loggedProof{record: slices.Clone(record)}
	switch certificate, summit := readProofRecord(record[0], reader, r.config.Network); {
	case reader.Err() != nil:
		return
	case certificate != nil:
		proof.height, proof.threshold = certificate.Commit.Height, certificate.GetThreshold(r.validators)
	default:
		proof.height, proof.threshold = summit.Commit.Height, summit.GetThreshold(r.validators)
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
		certificate, summit := readProofRecord(proof.record[0], codec.NewReader(proof.record[1:]), r.config.Network)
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
