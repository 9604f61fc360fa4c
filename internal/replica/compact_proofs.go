package replica

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// recordCompactProof holds a proof whose signers' units are in earlier records of the log: a whole proof
// record without signers, and then the creator and sequence of each unit. That is 4 bytes a signer instead of 100.
const recordCompactProof = 0

func (r *Replica) logCoreCertificate(certificate *chain.Certificate) {
	r.logProof(r.wrapCertificate(certificate), func(proof *loggedProof) []byte {
		unsigned := chain.Certificate{Commit: certificate.Commit}
		return r.encodeCoreProof(proof, unsigned.Append, certificate.Headers)
	})
}

func (r *Replica) logCoreSummitProof(summit *chain.SummitProof) {
	r.logProof(r.wrapSummitProof(summit), func(proof *loggedProof) []byte {
		unsigned := *summit
		unsigned.Confirmations = nil
		return r.encodeCoreProof(proof, unsigned.Append, summit.Confirmations)
	})
}

// encodeCoreProof returns the record of a proof of the core. appendUnsigned appends its encoding without signers.
func (r *Replica) encodeCoreProof(proof *loggedProof, appendUnsigned func([]byte) []byte, signers []*chain.Header) []byte {
	graph := r.core.GetDAG()
	// A sequence does not identify a unit of an equivocator.
	if slices.ContainsFunc(signers, func(signer *chain.Header) bool { return graph.IsFaulty(signer.Creator) }) {
		return proof.getRecord()
	}
	record := appendUnsigned(append(make([]byte, 0, 1024+4*len(signers)), recordCompactProof, proof.kind))
	record = codec.AppendCount(record, len(signers))
	for _, signer := range signers {
		record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(signer.Creator)), uint64(signer.Sequence))
	}
	return record
}

// replayCompactProof restores the content of a recordCompactProof.
func (r *Replica) replayCompactProof(reader *codec.Reader) {
	kind := reader.ReadUint8()
	if kind != recordCertificate && kind != recordSummitProof {
		reader.Failf("compact proof has kind %d, expected %d or %d", kind, recordCertificate, recordSummitProof)
		return
	}
	certificate, summit := readProofRecord(kind, reader, r.config.Network)
	signers := r.readLoggedHeaders(reader)
	switch {
	case reader.Err() != nil:
		return
	case certificate != nil:
		certificate.Headers = signers
	default:
		summit.Confirmations = signers
	}
	r.restoreProof(certificate, summit, reader)
}

// readLoggedHeaders reads references to units of the DAG, in ascending order of creator.
func (r *Replica) readLoggedHeaders(reader *codec.Reader) []*chain.Header {
	headers := make([]*chain.Header, reader.ReadCount(r.validators.Len(), 2))
	for index := range headers {
		creator := chain.ValidatorIndex(reader.ReadUvarint(uint64(r.validators.Len() - 1)))
		sequence, units := reader.ReadUvarint(chain.MaxSequence), r.core.GetDAG().GetChain(creator)
		if sequence >= uint64(len(units)) || (index > 0 && creator <= headers[index-1].Creator) {
			reader.Failf("compact proof names sequence %d of validator %d, which is out of order or not logged", sequence, creator)
			return nil
		}
		headers[index] = &units[sequence].Header
	}
	return headers
}
