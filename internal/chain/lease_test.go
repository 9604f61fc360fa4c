package chain_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func newLeaseRequest(validator chain.ValidatorIndex) *chain.LeaseRequest {
	request := &chain.LeaseRequest{Validator: validator, ReplacedEra: 2, Home: chain.HomeID{0xaa}, Token: chain.LeaseToken{0xbb}, MaxRules: 3}
	return request.Sign(network.ChainID, testkit.NewSigner(int(validator)))
}

func newVersion2Block() *chain.Block {
	block := chaintest.NewCheckpoint().Block
	block.Rules, block.Time, block.LeaseRequests = chain.RulesVersion2, testkit.StartTime, []*chain.LeaseRequest{newLeaseRequest(1), newLeaseRequest(3)}
	block.NextLeases = []chain.Lease{{}, {FirstEra: 4, Home: chain.HomeID{0xaa}, Token: chain.LeaseToken{0xbb}, MaxRules: 3}, {}, {}}
	return block.Seal()
}

func TestLeaseRequestSignatureCoversEveryField(t *testing.T) {
	otherChain := *network
	otherChain.ChainID[0] ^= 1
	isValid := func(request *chain.LeaseRequest, network *chain.Network) bool {
		return testkit.Verifier{}.VerifyAll([]chain.SignatureCheck{request.GetSignatureCheck(network)})
	}
	if !isValid(newLeaseRequest(1), network) || isValid(newLeaseRequest(1), &otherChain) {
		t.Error("expected a request to be valid on its own chain only")
	}
	for name, modify := range map[string]func(*chain.LeaseRequest){
		"Validator":   func(r *chain.LeaseRequest) { r.Validator++ },
		"ReplacedEra": func(r *chain.LeaseRequest) { r.ReplacedEra++ },
		"Home":        func(r *chain.LeaseRequest) { r.Home[15]++ },
		"Token":       func(r *chain.LeaseRequest) { r.Token[15]++ },
		"MaxRules":    func(r *chain.LeaseRequest) { r.MaxRules++ },
	} {
		request := newLeaseRequest(1)
		if modify(request); isValid(request, network) {
			t.Errorf("request is valid with another %s", name)
		}
	}
}

func TestBlockHeaderCoversTheLeasesByTheirHash(t *testing.T) {
	block := newVersion2Block()
	reader := codec.NewReader(block.AppendHeader(nil))
	if header := chain.ReadBlockHeader(reader, network); reader.Finish() != nil || header.ID != block.ID || header.NextLeases != nil {
		t.Errorf("header is %+v with error %v, expected id %s and no leases", header, reader.Err(), block.ID)
	}
	block.NextLeases[1].Token[0]++
	if _, err := blockFormat.decodeValue(block.Append(nil)); err == nil {
		t.Error("decoded a block whose leases differ from their hash")
	}
}

func TestBlockRejectsInvalidTimeAndRequests(t *testing.T) {
	for name, modify := range map[string]func(*chain.Block){
		"time beyond the year 9999": func(b *chain.Block) { b.Time = 1 << 48 },
		"repeated validator":        func(b *chain.Block) { b.LeaseRequests[1] = newLeaseRequest(1) },
		"descending validators":     func(b *chain.Block) { b.LeaseRequests[1] = newLeaseRequest(0) },
	} {
		block := newVersion2Block()
		modify(block)
		if _, err := blockFormat.decodeValue(block.Seal().Append(nil)); err == nil {
			t.Errorf("decoded a block with a %s", name)
		}
	}
}
