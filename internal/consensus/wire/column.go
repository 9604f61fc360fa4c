package wire

import (
	"encoding/binary"
	"math/bits"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// MinLinkSize is the smallest encoding of a link, and what a column saves for a unit without one.
const MinLinkSize = chain.MinHeaderFieldsSize - len(chain.Signature{})

// appendPreimage appends the proposal reference and the attestation of a shared-body confirmation.
func appendPreimage(buffer []byte, unit *dag.Candidate) []byte {
	reference := unit.Citations.Proposal
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(reference.Proposer))
	buffer = binary.AppendUvarint(buffer, uint64(reference.Sequence))
	return codec.AppendPrefixed(append(buffer, reference.ID[:]...), unit.Attestation)
}

// readPreimage reads the output of appendPreimage into unit, and checks it against the header.
func readPreimage(reader *codec.Reader, validators *chain.ValidatorSet, unit *dag.Candidate) {
	reference := &dag.ProposalReference{
		Proposer: validators.ReadIndex(reader), Sequence: uint32(reader.ReadUvarint(chain.MaxSequence)),
		ID: chain.ReadHash(reader),
	}
	unit.Citations = &dag.Citations{Proposal: reference}
	unit.Attestation = append([]byte(nil), reader.ReadPrefixed(validators.GetMaxAttestationSize())...)
	body := unit.Header.Body
	if body.Phase != chain.PhaseConfirmation ||
		body.PanoramaHash != chain.HashConfirmation(reference.ID, unit.Attestation) {
		reader.Failf("proposal %s and the attestation are not the preimage of the %s", reference.ID, body.Phase)
	}
}

// appendColumn appends the bitmap, the links and the signatures of column.
func appendColumn(buffer []byte, column *dag.Column) []byte {
	buffer = codec.AppendCount(append(buffer, column.Creators...), len(column.Links))
	for _, link := range column.Links {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(link.Creator))
		buffer = append(binary.AppendUvarint(buffer, uint64(link.Sequence)), link.Previous[:]...)
	}
	return append(buffer, column.Signatures...)
}

// readColumn reads the output of appendColumn. The result aliases the reader's bytes.
func readColumn(reader *codec.Reader, validators *chain.ValidatorSet, template *dag.Candidate) *dag.Column {
	column := &dag.Column{Template: template, Creators: reader.ReadBytes((validators.Len() + 7) / 8)}
	unitCount, highestCreator := 0, 0
	for byteIndex, mask := range column.Creators {
		if mask != 0 {
			unitCount, highestCreator = unitCount+bits.OnesCount8(mask), 8*byteIndex+bits.Len8(mask)-1
		}
	}
	if unitCount == 0 || highestCreator >= validators.Len() {
		reader.Failf("column has %d creators up to index %d in a set of %d", unitCount, highestCreator,
			validators.Len())
	}
	for index := range reader.ReadCount(unitCount, MinLinkSize) {
		link := dag.Link{
			Creator: validators.ReadIndex(reader), Sequence: uint32(reader.ReadUvarint(chain.MaxSequence)),
			Previous: chain.ReadHash(reader),
		}
		isMember := column.Creators[link.Creator/8]>>(link.Creator%8)&1 == 1
		if !isMember || (index > 0 && link.Creator <= column.Links[index-1].Creator) {
			reader.Failf("link of validator %d is out of order or has no signature", link.Creator)
			break
		}
		column.Links = append(column.Links, link)
	}
	column.Signatures = reader.ReadBytes(unitCount * len(chain.Signature{}))
	return column
}
