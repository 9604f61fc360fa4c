package chain

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// MaxLevelCount caps the number of levels k of a summit above level 0. It is the lowest k at which
// every quorum reaches the network threshold: (1 - 2^-7) / 3 > 33%.
const MaxLevelCount = 7

// GetSummitThreshold returns the threshold of a summit with quorum weight q and k = levelCount, in
// an era whose ban credit is B: B + min(d - (d >> k), q - W/3) with d = 2q - (W - B). It is 0 if q
// is no quorum.
func (s *ValidatorSet) GetSummitThreshold(quorum Weight, levelCount int, banCredit Weight) Percent {
	if !s.IsQuorum(quorum) {
		return 0
	}
	overlap := 2*quorum + banCredit - s.TotalWeight
	return min(s.ToPercent(banCredit+overlap-overlap>>levelCount), s.GetQuorumThreshold(banCredit+quorum))
}

// GetBanCredit returns the weight that counts toward every summit threshold in the era after
// lastBlock, which is nil for era 0. Banned validators have already equivocated.
func (s *ValidatorSet) GetBanCredit(lastBlock *Block) (weight Weight) {
	if lastBlock == nil || lastBlock.GetNextRules() < RulesVersion1 {
		return 0
	}
	for index, standing := range lastBlock.NextStandings {
		if standing.Banned {
			weight += s.Weights[index]
		}
	}
	return weight
}

// Claim states that the base of a proposal contains a (Quorum, LevelCount-1)-summit for a block.
// Confirmations of that proposal by Members then form level LevelCount.
type Claim struct {
	BlockID    Hash
	CommitHash Hash
	LevelCount int
	// Quorum is the total weight if LevelCount is 1, because level 0 does not depend on it.
	Quorum Weight
	// Members marks the validators whose entry in the base is in level LevelCount-1. Validator i
	// is bit i%8 of byte i/8.
	Members []byte
}

// HasMember reports whether validator is one of c.Members.
func (c *Claim) HasMember(validator ValidatorIndex) bool {
	return c.Members[validator/8]>>(validator%8)&1 != 0
}

// Attestation is the list of claims that a shared-body confirmation signs.
type Attestation []Claim

// Append appends the canonical encoding, which is empty for no claims.
func (a Attestation) Append(buffer []byte) []byte {
	for index := range a {
		claim := &a[index]
		buffer = append(append(buffer, claim.BlockID[:]...), claim.CommitHash[:]...)
		buffer = binary.BigEndian.AppendUint64(append(buffer, byte(claim.LevelCount)), uint64(claim.Quorum))
		buffer = append(buffer, claim.Members...)
	}
	return buffer
}

// DecodeAttestation parses the output of Attestation.Append. The result aliases encoded.
func DecodeAttestation(encoded []byte, validators *ValidatorSet) (Attestation, error) {
	var attestation Attestation
	reader := codec.NewReader(encoded)
	for reader.Len() != 0 && reader.Err() == nil {
		claim := Claim{
			BlockID: ReadHash(reader), CommitHash: ReadHash(reader), LevelCount: int(reader.ReadUint8()),
			Quorum: Weight(reader.ReadUint64()), Members: reader.ReadBytes((validators.Len() + 7) / 8),
		}
		if claim.LevelCount < 1 || claim.LevelCount > MaxLevelCount {
			reader.Failf("claim has %d levels, expected 1 to %d", claim.LevelCount, MaxLevelCount)
		}
		attestation = append(attestation, claim)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return attestation, nil
}
