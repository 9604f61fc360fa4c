package wire

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// MaxOfferBytes limits a UnitResponse with an offer, which its receiver keeps for a time.
	MaxOfferBytes = 64 << 10
	// MaxConflictCount limits the sets of one TipConflict.
	MaxConflictCount = 2
)

// SignedTips is a validator's statement of its own tips, with at most one for each equivocator.
type SignedTips struct {
	Set       TipSet
	Signature chain.Signature
}

// ComputeSignerDigest returns the digest that the signer of a SignedTips signs. It differs from that
// of ComputeDigest, because a collector's endorsement of a merged set does not make those tips its own.
func (s *TipSet) ComputeSignerDigest(eraID chain.Hash) chain.Hash {
	return chain.HashParts(chain.DomainEndorsement, eraID[:], s.Append(nil), []byte{1})
}

// SignTips signs set with the key of its signer.
func SignTips(set TipSet, eraID chain.Hash, signer chain.Signer) SignedTips {
	message := chain.BuildSigningMessage(chain.DomainEndorsement, set.ComputeSignerDigest(eraID))
	return SignedTips{set, signer.Sign(message)}
}

// Append appends the encoding.
func (s *SignedTips) Append(buffer []byte) []byte {
	return append(s.Set.Append(buffer), s.Signature[:]...)
}

func readSignedTips(reader *codec.Reader, validators *chain.ValidatorSet) SignedTips {
	signed := SignedTips{Set: ReadTipSet(reader, validators)}
	for index, tip := range signed.Set.Tips {
		if index > 0 && tip.Equivocator == signed.Set.Tips[index-1].Equivocator {
			reader.Failf("validator %d has two tips for validator %d", signed.Set.Signer, tip.Equivocator)
		}
	}
	reader.ReadInto(signed.Signature[:])
	return signed
}

func appendSignedTipsList(buffer []byte, sets []SignedTips) []byte {
	buffer = codec.AppendCount(buffer, len(sets))
	for index := range sets {
		buffer = sets[index].Append(buffer)
	}
	return buffer
}

// readSignedTipsList reads 1 to limit sets of one page, in ascending order of signer.
func readSignedTipsList(reader *codec.Reader, validators *chain.ValidatorSet, limit int) (sets []SignedTips) {
	tipCount := 0
	for index := range reader.ReadCount(limit, len(chain.Signature{})) {
		signed := readSignedTips(reader, validators)
		if index > 0 && (signed.Set.Signer <= sets[index-1].Set.Signer || signed.Set.Page != sets[0].Set.Page) {
			reader.Failf("tips of validator %d are out of order or of another page", signed.Set.Signer)
		}
		sets, tipCount = append(sets, signed), tipCount+len(signed.Set.Tips)
	}
	if tipCount == 0 || tipCount > GetMaxTipCount(validators) {
		reader.Failf("message has %d tips, expected 1 to %d", tipCount, GetMaxTipCount(validators))
	}
	return sets
}

// TipOffer is a proof that lacks only its endorsements.
type TipOffer struct {
	SignedTips
	Branches []Branch
}

// TipRequest requests one endorsement for the tips of one or more validators.
type TipRequest struct{ Sets []SignedTips }

// MergeSets returns the set that an endorsement of the request covers. collector is the sender.
func (m *TipRequest) MergeSets(collector chain.ValidatorIndex) *TipSet {
	merged := &TipSet{Signer: collector, Page: m.Sets[0].Set.Page}
	for index := range m.Sets {
		merged.Tips = append(merged.Tips, m.Sets[index].Set.Tips...)
	}
	slices.SortFunc(merged.Tips, CompareTips)
	merged.Tips = slices.Compact(merged.Tips)
	return merged
}

// GetKind returns KindTipRequest.
func (*TipRequest) GetKind() Kind { return KindTipRequest }

func (m *TipRequest) appendBody(buffer []byte) []byte { return appendSignedTipsList(buffer, m.Sets) }

func (m *TipRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Sets = readSignedTipsList(reader, network.Validators, network.Validators.Len())
}

// TipConflict replaces an endorsement. It has sets that contradict those of the same signers in the request.
type TipConflict struct{ Sets []SignedTips }

// GetKind returns KindTipConflict.
func (*TipConflict) GetKind() Kind { return KindTipConflict }

func (m *TipConflict) appendBody(buffer []byte) []byte { return appendSignedTipsList(buffer, m.Sets) }

func (m *TipConflict) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Sets = readSignedTipsList(reader, network.Validators, MaxConflictCount)
}
