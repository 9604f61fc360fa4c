package wire

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// MaxBatchItems limits the items of one batch. Each unit of a column counts as one.
	MaxBatchItems = 4096
	// MaxBatchBodies limits the distinct header bodies, and so the panoramas, of one batch.
	MaxBatchBodies = 1024
)

// Item is one element of a batch. Exactly one field is set.
type Item struct {
	Unit *dag.Candidate
	// Column follows the item of its template.
	Column   *dag.Column
	Evidence *chain.Evidence
	Proof    *TipProof
}

// Batch lists units, columns, evidence and tip proofs, each after its dependencies.
type Batch []Item

// An item starts with a tag. A unit's tag is tagFirstBody + 2*bodyIndex, plus 1
// if a window certificate follows. The next unused index introduces a body.
const (
	tagEvidence = iota
	tagProof
	tagFirstBody
	// tagSharedBody precedes the tag of a unit that introduces the body of a shared-body confirmation.
	tagSharedBody = tagFirstBody + 2*MaxBatchBodies
	// tagColumn is followed by the index of a shared body, and a column.
	tagColumn = tagSharedBody + 1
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
func (b Batch) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(b))
	bodyIndexes := map[chain.Hash]int{}
	var history citationHistory
	for _, item := range b {
		switch {
		case item.Evidence != nil:
			buffer = item.Evidence.Append(append(buffer, tagEvidence))
		case item.Proof != nil:
			buffer = item.Proof.Append(append(buffer, tagProof))
		case item.Column != nil:
			bodyIndex := bodyIndexes[item.Column.Template.Header.Body.Hash]
			buffer = appendColumn(codec.AppendCount(codec.AppendCount(buffer, tagColumn), bodyIndex), item.Column)
		default:
			buffer = appendUnit(buffer, item.Unit, bodyIndexes, &history)
		}
	}
	return buffer
}

func appendUnit(buffer []byte, unit *dag.Candidate, bodyIndexes map[chain.Hash]int, history *citationHistory) []byte {
	body := unit.Header.Body
	index, isKnownBody := bodyIndexes[body.Hash]
	if !isKnownBody {
		index = len(bodyIndexes)
		bodyIndexes[body.Hash] = index
	}
	tag := tagFirstBody + 2*index
	if unit.Window != nil {
		tag++
	}
	switch {
	case isKnownBody:
		buffer = codec.AppendCount(buffer, tag)
	case unit.Citations.Proposal != nil:
		buffer = codec.AppendCount(codec.AppendCount(buffer, tagSharedBody), tag)
		buffer = appendPreimage(body.Append(buffer), unit)
	default:
		buffer = appendCitations(body.Append(codec.AppendCount(buffer, tag)), unit.Citations, history)
		if body.HasBlock {
			buffer = unit.Block.Append(buffer)
		}
	}
	buffer = unit.Header.AppendFields(buffer)
	if unit.Window != nil {
		buffer = binary.AppendUvarint(buffer, uint64(unit.Window.Sequence))
		buffer = unit.Window.Signatures.Append(append(buffer, unit.Window.UnitID[:]...))
	}
	return buffer
}

// batchReader is the state of ReadBatch.
type batchReader struct {
	*codec.Reader
	network *chain.Network
	era     chain.Era
	// firstUnits has the unit that introduced each body.
	firstUnits []*dag.Candidate
	history    citationHistory
}

// ReadBatch reads a batch whose units belong to era. It checks no signature.
func ReadBatch(reader *codec.Reader, network *chain.Network, era chain.Era) Batch {
	batch := make(Batch, reader.ReadCount(MaxBatchItems, len(chain.Signature{})))
	items, itemCount := batchReader{Reader: reader, network: network, era: era}, len(batch)
	for position := 0; position < len(batch) && reader.Err() == nil; position++ {
		batch[position] = items.readItem()
		if column := batch[position].Column; column != nil {
			itemCount += column.CountUnits() - 1
		}
		if itemCount > MaxBatchItems {
			reader.Failf("batch has at least %d items, the limit is %d", itemCount, MaxBatchItems)
		}
	}
	return batch
}

// readBatchWithoutColumns reads a batch whose unit ids do not depend on what the receiver holds.
func readBatchWithoutColumns(reader *codec.Reader, network *chain.Network, era chain.Era) Batch {
	batch := ReadBatch(reader, network, era)
	if slices.ContainsFunc(batch, func(item Item) bool { return item.Column != nil }) {
		reader.Failf("a message other than a proposal has a column")
	}
	return batch
}

func (r *batchReader) readItem() Item {
	switch tag := int(r.ReadUvarint(tagColumn)); tag {
	case tagEvidence:
		return Item{Evidence: chain.ReadEvidence(r.Reader, r.network)}
	case tagProof:
		return Item{Proof: readTipProof(r.Reader, r.network)}
	case tagColumn:
		index := int(r.ReadUvarint(MaxBatchBodies))
		if index >= len(r.firstUnits) || r.firstUnits[index].Citations.Proposal == nil {
			r.Failf("column names body %d, which is no shared body of an earlier unit", index)
			return Item{}
		}
		return Item{Column: readColumn(r.Reader, r.network.Validators, r.firstUnits[index])}
	case tagSharedBody:
		return Item{Unit: r.readUnit(int(r.ReadUvarint(tagSharedBody-1)), true)}
	default:
		return Item{Unit: r.readUnit(tag, false)}
	}
}

func (r *batchReader) readUnit(tag int, isNewSharedBody bool) *dag.Candidate {
	newBodyTag := tagFirstBody + 2*len(r.firstUnits)
	if tag > newBodyTag+1 || (isNewSharedBody && tag < newBodyTag) {
		r.Failf("item has tag %d after %d bodies", tag, len(r.firstUnits))
		return nil
	}
	unit := new(dag.Candidate)
	if tag >= newBodyTag {
		r.readBody(unit, isNewSharedBody)
		r.firstUnits = append(r.firstUnits, unit)
	}
	first := r.firstUnits[(tag-tagFirstBody)/2]
	unit.Citations, unit.Block, unit.Attestation = first.Citations, first.Block, first.Attestation
	unit.Header.ReadFields(r.Reader, r.network, first.Header.Body)
	if tag%2 == 1 {
		unit.Window = &dag.WindowCertificate{
			Sequence: uint32(r.ReadUvarint(chain.MaxSequence)), UnitID: chain.ReadHash(r.Reader),
			Signatures: chain.ReadQuorumSignatures(r.Reader, r.network.Validators),
		}
	}
	return unit
}

// readBody reads the fields that the units of one body share into unit.
func (r *batchReader) readBody(unit *dag.Candidate, isShared bool) {
	unit.Header.Body = chain.ReadHeaderBody(r.Reader, r.network)
	if unit.Header.Body.Era != r.era {
		r.Failf("unit of era %d in a batch of era %d", unit.Header.Body.Era, r.era)
	}
	if isShared {
		readPreimage(r.Reader, r.network.Validators, unit)
		return
	}
	unit.Citations = readCitations(r.Reader, r.network.Validators, &r.history)
	if unit.Header.Body.HasBlock {
		unit.Block = chain.ReadBlock(r.Reader, r.network)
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
