package wire

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// getMaxTipLinks limits the chain between an admitted unit and its tip: two
// units per round, in an era that overruns by 256 rounds. A hostile signer can
// invent the links, and a node keeps, logs and relays them with the unit.
func getMaxTipLinks(network *chain.Network) int { return 2 * (int(network.Parameters.EraRounds) + 256) }

// Tip names the last unit of Equivocator that a validator accepted before it held evidence.
type Tip struct {
	Equivocator chain.ValidatorIndex
	UnitID      chain.Hash
}

// TipSet is a batch of one signer's tips, in ascending order of equivocator.
// One endorsement covers the whole set.
type TipSet struct {
	Signer chain.ValidatorIndex
	Tips   []Tip
}

// ComputeDigest returns the digest that the endorsers of the set sign.
func (s *TipSet) ComputeDigest(eraID chain.Hash) chain.Hash {
	return chain.HashParts(chain.DomainEndorsement, eraID[:], s.Append(nil))
}

// Append appends the canonical encoding.
func (s *TipSet) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(binary.BigEndian.AppendUint16(buffer, uint16(s.Signer)), len(s.Tips))
	for _, tip := range s.Tips {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(tip.Equivocator)), tip.UnitID[:]...)
	}
	return buffer
}

// ReadTipSet reads a set with at least one tip.
func ReadTipSet(reader *codec.Reader, validators *chain.ValidatorSet) TipSet {
	set := TipSet{Signer: validators.ReadIndex(reader)}
	for index := range reader.ReadCount(validators.Len(), 2+len(chain.Hash{})) {
		tip := Tip{Equivocator: validators.ReadIndex(reader), UnitID: chain.ReadHash(reader)}
		if index > 0 && tip.Equivocator <= set.Tips[index-1].Equivocator {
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
	buffer = codec.AppendCount(p.Endorsements.Append(p.Set.Append(buffer)), len(p.Branches))
	for _, branch := range p.Branches {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(branch.Equivocator))
		buffer = append(binary.AppendUvarint(buffer, uint64(branch.FirstSequence)), branch.Previous[:]...)
		buffer = appendHashes(buffer, branch.BodyHashes)
	}
	return buffer
}

func readTipProof(reader *codec.Reader, network *chain.Network) *TipProof {
	validators := network.Validators
	proof := &TipProof{Set: ReadTipSet(reader, validators), Endorsements: chain.ReadQuorumSignatures(reader, validators)}
	for range reader.ReadCount(len(proof.Set.Tips), 2*len(chain.Hash{})) {
		branch := Branch{
			Equivocator: validators.ReadIndex(reader), FirstSequence: uint32(reader.ReadUvarint(chain.MaxSequence)),
			Previous: chain.ReadHash(reader), BodyHashes: readHashes(reader, getMaxTipLinks(network)),
		}
		if len(branch.BodyHashes) == 0 {
			reader.Failf("branch of validator %d is empty", branch.Equivocator)
		}
		proof.Branches = append(proof.Branches, branch)
	}
	return proof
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
