package chain_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLastBlockOfAnEraActivatesTheNextRules(t *testing.T) {
	validators, err := chain.NewValidatorSet([]chain.PublicKey{{1}}, []chain.Weight{1})
	testutil.RequireNoError(t, err)
	network := &chain.Network{Validators: validators}
	standings := make([]chain.Standing, 1)
	for name, test := range map[string]struct {
		block         chain.Block
		isValid       bool
		expectedRules chain.RulesVersion
	}{
		"no activation": {chain.Block{NextStandings: standings}, true, chain.RulesVersion0},
		"activation":    {chain.Block{NextStandings: standings, ActivatesNextRules: true}, true, chain.RulesVersion1},
		"later era":     {chain.Block{NextStandings: standings, Rules: chain.RulesVersion1}, true, chain.RulesVersion1},
		"inside an era": {block: chain.Block{ActivatesNextRules: true}},
		"activation of an unknown version": {
			chain.Block{NextStandings: standings, NextLeases: make([]chain.Lease, 1), Rules: chain.LatestRulesVersion, ActivatesNextRules: true},
			true, chain.LatestRulesVersion + 1,
		},
		"unknown version": {block: chain.Block{Rules: chain.LatestRulesVersion + 1}},
	} {
		reader := codec.NewReader(test.block.Seal().Append(nil))
		block := chain.ReadBlock(reader, network)
		if err := reader.Finish(); (err == nil) != test.isValid {
			t.Errorf("%s: decoding returned %v", name, err)
		}
		start := network.GetEraStart(&chain.Checkpoint{Block: block, Certificate: new(chain.Certificate)})
		if test.isValid && start.Rules != test.expectedRules {
			t.Errorf("%s: next era has rules version %d, expected %d", name, start.Rules, test.expectedRules)
		}
	}
}

func TestHeaderOfVersion3HasTheLayoutOfVersion2(t *testing.T) {
	validators, err := chain.NewValidatorSet([]chain.PublicKey{{1}}, []chain.Weight{1})
	testutil.RequireNoError(t, err)
	network := &chain.Network{Validators: validators}
	block := (&chain.Block{Rules: chain.RulesVersion3, Height: 7, Time: 9}).Seal()
	// A verifier of version 2 decodes the header to this block, and must compute the same id.
	if decoded := (&chain.Block{Rules: chain.RulesVersion2, Height: 1<<56 | 7, Time: 9}).Seal(); decoded.ID != block.ID {
		t.Errorf("a verifier of version 2 computes the id %s, expected %s", decoded.ID, block.ID)
	}
	for name, test := range map[string]struct {
		readBlock func(*codec.Reader, *chain.Network) *chain.Block
		encoded   []byte
		isValid   bool
	}{
		"header":            {chain.ReadBlockHeader, block.AppendHeader(nil), true},
		"block":             {chain.ReadBlock, block.Append(nil), true},
		"header as a block": {chain.ReadBlock, block.AppendHeader(nil), false},
		"block as a header": {chain.ReadBlockHeader, block.Append(nil), false},
		"revised version 1": {chain.ReadBlockHeader, (&chain.Block{Rules: chain.RulesVersion1, Height: 1<<56 | 7}).AppendHeader(nil), false},
	} {
		reader := codec.NewReader(test.encoded)
		decoded := test.readBlock(reader, network)
		if err := reader.Finish(); (err == nil) != test.isValid {
			t.Errorf("%s: decoding returned %v", name, err)
		} else if test.isValid && (decoded.ID != block.ID || decoded.Rules != block.Rules || decoded.Height != block.Height) {
			t.Errorf("%s: decoded %+v, expected %+v", name, decoded, block)
		}
	}
}
