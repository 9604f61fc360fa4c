package wire

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// MaxBatchItems limits the items of one batch.
	MaxBatchItems = 4096
	// MaxBatchBodies limits the distinct header bodies, and so the panoramas, of one batch.
	MaxBatchBodies = 1024
)

// Item is one element of a batch. Exactly one field is set.
type Item struct {
	Unit     *dag.Candidate
	Evidence *chain.Evidence
	Proof    *TipProof
}

// Batch lists units, evidence and tip proofs, each after its dependencies.
type Batch []Item

// An item starts with a tag. A unit's tag is tagFirstBody + 2*bodyIndex, plus 1
// if a window certificate follows. The next unused index introduces a body.
const (
	tagEvidence = iota
	tagProof
	tagFirstBody
	// tagSharedBody precedes the tag of a unit that introduces the body of a shared-body confirmation.
	tagSharedBody = tagFirstBody + 2*MaxBatchBodies
)

// repeatedIDFlag is added to the validator index of an explicit id that equals the batch's last one for that validator, which is then omitted.
const repeatedIDFlag = 1 << 15

// citationHistory is what the earlier bodies of a batch have cited.
type citationHistory struct {
	entries []dag.Entry
	lastIDs map[chain.ValidatorIndex]chain.Hash
}

func (h *citationHistory) recordID(explicit dag.ExplicitID) {
	if h.lastIDs == nil {
		h.lastIDs = map[chain.ValidatorIndex]chain.Hash{}
	}
	h.lastIDs[explicit.Validator] = explicit.ID
}

// Append appends the encoding. Each body is written once, with its panorama as
// the difference from the previous body's panorama.
func (b Batch) Append(buffer []byte) []byte { return AppendItems(buffer, len(b), slices.Values(b)) }

// AppendItems appends the encoding of the batch of items, which must yield
// itemCount of them. It does not keep a unit beyond the next item.
func AppendItems(buffer []byte, itemCount int, items iter.Seq[Item]) []byte {
	buffer = codec.AppendCount(buffer, itemCount)
	bodyIndexes := map[chain.Hash]int{}
	var history citationHistory
	for item := range items {
		switch {
		case item.Evidence != nil:
			buffer = item.Evidence.Append(append(buffer, tagEvidence))
		case item.Proof != nil:
			buffer = item.Proof.Append(append(buffer, tagProof))
		default:
			unit := item.Unit
			index, found := bodyIndexes[unit.Header.Body.Hash]
			if !found {
				index = len(bodyIndexes)
				bodyIndexes[unit.Header.Body.Hash] = index
			}
			tag := tagFirstBody + 2*index
			if unit.Window != nil {
				tag++
			}
			isNewSharedBody := !found && unit.Citations.Proposal != nil
			if isNewSharedBody {
				buffer = codec.AppendCount(buffer, tagSharedBody)
			}
			buffer = codec.AppendCount(buffer, tag)
			if isNewSharedBody {
				buffer = appendPreimage(unit.Header.Body.Append(buffer), unit)
			} else if !found {
				buffer = appendCitations(unit.Header.Body.Append(buffer), unit.Citations, &history)
				if unit.Header.Body.HasBlock {
					buffer = unit.Block.Append(buffer)
				}
			}
			buffer = unit.Header.AppendFields(buffer)
			if unit.Window != nil {
				buffer = binary.AppendUvarint(buffer, uint64(unit.Window.Sequence))
				buffer = unit.Window.Signatures.Append(append(buffer, unit.Window.UnitID[:]...))
			}
		}
	}
	return buffer
}

// ReadBatch reads a batch whose units belong to era. It checks no signature.
func ReadBatch(reader *codec.Reader, network *chain.Network, era chain.Era) Batch {
	batch := make(Batch, reader.ReadCount(MaxBatchItems, chain.MinHeaderFieldsSize))
	var firstUnits []*dag.Candidate
	var history citationHistory
	for position := 0; position < len(batch) && reader.Err() == nil; position++ {
		tag := int(reader.ReadUvarint(tagSharedBody))
		isShared := tag == tagSharedBody
		if isShared {
			tag = int(reader.ReadUvarint(tagSharedBody - 1))
		}
		if newBodyTag := tagFirstBody + 2*len(firstUnits); tag > newBodyTag+1 || (isShared && tag < newBodyTag) {
			reader.Failf("item has tag %d after %d bodies", tag, len(firstUnits))
			break
		}
		switch tag {
		case tagEvidence:
			batch[position].Evidence = chain.ReadEvidence(reader, network)
			continue
		case tagProof:
			batch[position].Proof = readTipProof(reader, network)
			continue
		}
		unit, index := new(dag.Candidate), (tag-tagFirstBody)/2
		if index == len(firstUnits) {
			unit.Header.Body = chain.ReadHeaderBody(reader, network)
			if unit.Header.Body.Era != era {
				reader.Failf("unit of era %d in a batch of era %d", unit.Header.Body.Era, era)
			}
			if isShared {
				readPreimage(reader, network.Validators, unit)
			} else {
				unit.Citations = readCitations(reader, network.Validators, &history)
			}
			if unit.Header.Body.HasBlock {
				unit.Block = chain.ReadBlock(reader, network)
			}
			firstUnits = append(firstUnits, unit)
		}
		first := firstUnits[index]
		unit.Citations, unit.Block, unit.Attestation = first.Citations, first.Block, first.Attestation
		unit.Header.ReadFields(reader, network, first.Header.Body)
		if tag%2 == 1 {
			unit.Window = &dag.WindowCertificate{
				Sequence: uint32(reader.ReadUvarint(chain.MaxSequence)), UnitID: chain.ReadHash(reader),
				Signatures: chain.ReadQuorumSignatures(reader, network.Validators),
			}
		}
		batch[position].Unit = unit
	}
	return batch
}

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
	unit.Attestation = append([]byte(nil), reader.ReadPrefixed(chain.MaxAttestationSize)...)
	body := unit.Header.Body
	if body.Phase != chain.PhaseConfirmation || body.PanoramaHash != chain.HashConfirmation(reference.ID, unit.Attestation) {
		reader.Failf("proposal %s and the attestation are not the preimage of the %s", reference.ID, body.Phase)
	}
}

// appendEntries writes entries minus base, which may be nil, as runs of equal differences.
func appendEntries(buffer []byte, entries, base []dag.Entry) []byte {
	getDifference := func(index int) uint32 {
		difference := int32(entries[index])
		if base != nil {
			difference -= int32(base[index])
		}
		return uint32(difference<<1) ^ uint32(difference>>31)
	}
	for start := 0; start < len(entries); {
		difference, end := getDifference(start), start+1
		for end < len(entries) && getDifference(end) == difference {
			end++
		}
		buffer = binary.AppendUvarint(codec.AppendCount(buffer, end-start-1), uint64(difference))
		start = end
	}
	return buffer
}

func readEntries(reader *codec.Reader, count int, base []dag.Entry) []dag.Entry {
	entries := make([]dag.Entry, count)
	copy(entries, base)
	for start := 0; start < count && reader.Err() == nil; {
		end := start + 1 + int(reader.ReadUvarint(uint64(count-start-1)))
		zigzag := uint32(reader.ReadUvarint(1<<32 - 1))
		for difference := dag.Entry(zigzag>>1 ^ -(zigzag & 1)); start < end; start++ {
			entries[start] += difference
			if entries[start] > chain.MaxSequence && entries[start] != dag.Faulty {
				reader.Failf("panorama entry %d exceeds the limit %d", entries[start], chain.MaxSequence)
			}
		}
	}
	return entries
}

func appendCitations(buffer []byte, citations *dag.Citations, history *citationHistory) []byte {
	buffer = codec.AppendCount(appendEntries(buffer, citations.Entries, history.entries), len(citations.IDs))
	history.entries = citations.Entries
	for _, explicit := range citations.IDs {
		if lastID, found := history.lastIDs[explicit.Validator]; found && lastID == explicit.ID {
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(explicit.Validator)|repeatedIDFlag)
			continue
		}
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(explicit.Validator)), explicit.ID[:]...)
		history.recordID(explicit)
	}
	return buffer
}

func readCitations(reader *codec.Reader, validators *chain.ValidatorSet, history *citationHistory) *dag.Citations {
	citations := &dag.Citations{Entries: readEntries(reader, validators.Len(), history.entries)}
	history.entries = citations.Entries
	for index := range reader.ReadCount(validators.Len(), 2) {
		tag := reader.ReadUint16()
		explicit, hasID := dag.ExplicitID{Validator: chain.ValidatorIndex(tag &^ repeatedIDFlag)}, true
		if tag&repeatedIDFlag != 0 {
			explicit.ID, hasID = history.lastIDs[explicit.Validator]
		} else {
			explicit.ID = chain.ReadHash(reader)
			history.recordID(explicit)
		}
		if !hasID || int(explicit.Validator) >= validators.Len() || !citations.Entries[explicit.Validator].IsCorrect() ||
			(index > 0 && explicit.Validator <= citations.IDs[index-1].Validator) {
			reader.Failf("explicit id for validator %d is out of order, has no entry or repeats no earlier id", explicit.Validator)
			break
		}
		citations.IDs = append(citations.IDs, explicit)
	}
	return citations
}
