package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// TipPageSize is the number of sequences that one tip covers, and so the limit on the links of a branch.
// A hostile signer can invent links, and a node keeps, logs and relays them with the unit.
const TipPageSize = 1024

// TipPage numbers the runs of TipPageSize sequences, from 1.
type TipPage uint32

// Unpaged is the page of a stored set whose tips cover a whole chain. Such a set is no longer endorsed.
const Unpaged TipPage = 0

// pagedFlag is added to the signer's index if a page number follows.
const pagedFlag = 1 << 15

// GetTipPage returns the page of sequence.
func GetTipPage(sequence uint32) TipPage { return TipPage(sequence/TipPageSize + 1) }

// GetFirstSequence returns the lowest sequence of p, which must not be Unpaged.
func (p TipPage) GetFirstSequence() uint32 { return uint32(p-1) * TipPageSize }

// Tip names the last unit of Equivocator, within one page, that a validator accepted before it held evidence.
type Tip struct {
	Equivocator chain.ValidatorIndex
	UnitID      chain.Hash
}

// CompareTips orders tips by equivocator, and then by unit id.
func CompareTips(a, b Tip) int {
	return cmp.Or(cmp.Compare(a.Equivocator, b.Equivocator), bytes.Compare(a.UnitID[:], b.UnitID[:]))
}

// TipSet is a batch of tips for one page, in ascending order. One endorsement covers the whole set.
// An endorsed set may merge the tips of several validators. Its Signer is then the one that collected them.
type TipSet struct {
	Signer chain.ValidatorIndex
	Page   TipPage
	Tips   []Tip
}

// GetMaxTipCount returns the limit on the tips of one set or request.
func GetMaxTipCount(validators *chain.ValidatorSet) int { return 2 * validators.Len() }

// ComputeDigest returns the digest that the endorsers of the set sign.
func (s *TipSet) ComputeDigest(eraID chain.Hash) chain.Hash {
	return chain.HashParts(chain.DomainEndorsement, eraID[:], s.Append(nil))
}

// Append appends the canonical encoding.
func (s *TipSet) Append(buffer []byte) []byte {
	if s.Page == Unpaged {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(s.Signer))
	} else {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(s.Signer)|pagedFlag)
		buffer = binary.AppendUvarint(buffer, uint64(s.Page-1))
	}
	buffer = codec.AppendCount(buffer, len(s.Tips))
	for _, tip := range s.Tips {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(tip.Equivocator)), tip.UnitID[:]...)
	}
	return buffer
}

// ReadTipSet reads a set with at least one tip.
func ReadTipSet(reader *codec.Reader, validators *chain.ValidatorSet) TipSet {
	tag := reader.ReadUint16()
	set := TipSet{Signer: chain.ValidatorIndex(tag &^ pagedFlag)}
	if int(set.Signer) >= validators.Len() {
		reader.Failf("tips of validator %d in a set of %d", set.Signer, validators.Len())
	}
	if tag&pagedFlag != 0 {
		set.Page = 1 + TipPage(reader.ReadUvarint(chain.MaxSequence/TipPageSize))
	}
	for index := range reader.ReadCount(GetMaxTipCount(validators), 2+len(chain.Hash{})) {
		tip := Tip{Equivocator: validators.ReadIndex(reader), UnitID: chain.ReadHash(reader)}
		if index > 0 && CompareTips(tip, set.Tips[index-1]) <= 0 {
			reader.Failf("tip for validator %d is repeated or out of order", tip.Equivocator)
		}
		set.Tips = append(set.Tips, tip)
	}
	if len(set.Tips) == 0 {
		reader.Failf("tip set is empty")
	}
	return set
}

// Branch is a run of one equivocator's units that ends in a tip. The ids of the
// units follow from Previous and the hashes of their header bodies.
type Branch struct {
	Equivocator   chain.ValidatorIndex
	FirstSequence uint32
	Previous      chain.Hash
	BodyHashes    []chain.Hash
}

// ComputeIDs returns the ids of the branch's units, oldest first.
func (b *Branch) ComputeIDs() []chain.Hash {
	ids, previous := make([]chain.Hash, len(b.BodyHashes)), b.Previous
	for index, bodyHash := range b.BodyHashes {
		previous = chain.ComputeUnitID(bodyHash, b.Equivocator, b.FirstSequence+uint32(index), previous)
		ids[index] = previous
	}
	return ids
}

// TipProof admits the units of Branches: each branch ends in a tip of Set, and a quorum endorsed Set.
type TipProof struct {
	Set          TipSet
	Endorsements chain.QuorumSignatures
	Branches     []Branch
}

// Append appends the encoding.
func (p *TipProof) Append(buffer []byte) []byte {
	return appendBranches(p.Endorsements.Append(p.Set.Append(buffer)), p.Branches)
}

func appendBranches(buffer []byte, branches []Branch) []byte {
	buffer = codec.AppendCount(buffer, len(branches))
	for _, branch := range branches {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(branch.Equivocator))
		buffer = append(binary.AppendUvarint(buffer, uint64(branch.FirstSequence)), branch.Previous[:]...)
		buffer = appendHashes(buffer, branch.BodyHashes)
	}
	return buffer
}

func readTipProof(reader *codec.Reader, network *chain.Network) *TipProof {
	validators := network.Validators
	proof := &TipProof{Set: ReadTipSet(reader, validators), Endorsements: chain.ReadQuorumSignatures(reader, validators)}
	proof.Branches = readBranches(reader, network, &proof.Set)
	return proof
}

func readBranches(reader *codec.Reader, network *chain.Network, set *TipSet) (branches []Branch) {
	validators, page, maxLinkCount := network.Validators, set.Page, TipPageSize
	if page == Unpaged {
		maxLinkCount = 2 * (int(network.Parameters.EraRounds) + 256)
	}
	for range reader.ReadCount(len(set.Tips), 2*len(chain.Hash{})) {
		branch := Branch{
			Equivocator: validators.ReadIndex(reader), FirstSequence: uint32(reader.ReadUvarint(chain.MaxSequence)),
			Previous: chain.ReadHash(reader), BodyHashes: readHashes(reader, maxLinkCount),
		}
		if len(branch.BodyHashes) == 0 {
			reader.Failf("branch of validator %d is empty", branch.Equivocator)
		}
		lastSequence := branch.FirstSequence + uint32(len(branch.BodyHashes)) - 1
		if page != Unpaged && (GetTipPage(branch.FirstSequence) != page || GetTipPage(lastSequence) != page) {
			reader.Failf("branch of sequences %d to %d is outside page %d", branch.FirstSequence, lastSequence, page)
		}
		branches = append(branches, branch)
	}
	return branches
}

func appendHashes(buffer []byte, hashes []chain.Hash) []byte {
	buffer = codec.AppendCount(buffer, len(hashes))
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

func readHashes(reader *codec.Reader, limit int) []chain.Hash {
	hashes := make([]chain.Hash, reader.ReadCount(limit, len(chain.Hash{})))
	for index := range hashes {
		hashes[index] = chain.ReadHash(reader)
	}
	return hashes
}
