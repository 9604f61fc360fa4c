package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func FuzzDecodeBanMessage(f *testing.F) {
	blocks := blockstoretest.NewChain(f, 4, 2, 1)
	response := encodeBanMessage(kindBanResponse, 0)
	f.Add(encodeBanMessage(kindBanRequest, 3))
	f.Add(blocks.BuildCertificate(2).Headers[0].Append(blocks.BuildCertificate(1).Headers[0].Append(response)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		validator, evidence, err := decodeBanMessage(blocks.Network, encoded)
		if err == nil && evidence != nil && (evidence.GetValidator() != validator || encoded[0] != kindBanResponse) {
			t.Errorf("message of kind %d for validator %d has evidence against %d",
				encoded[0], validator, evidence.GetValidator())
		}
	})
}

func TestLoggedEvidenceThatAnotherKeySignedAccusesNobody(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	buildEvidence := func(validator chain.ValidatorIndex, signerIndex int) *chain.Evidence {
		var headers [2]chain.Header
		for index := range headers {
			headers[index] = chain.Header{Body: (&chain.HeaderBody{Era: 1 << 40, Round: chain.Round(index)}).Seal(blocks.Network.ChainID), Creator: validator}
			headers[index].Sign(testkit.NewSigner(signerIndex))
		}
		return chain.NewEvidence(headers[0], headers[1])
	}
	config, _ := newConfig(t, blocks, 20)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20), evidence: []*chain.Evidence{buildEvidence(0, 9), buildEvidence(1, 9), buildEvidence(2, 2)}})
	opened := openReplica(t, config)
	opened.retireDAG()
	if len(opened.evidence) != 1 || opened.findEvidence(2) == nil || opened.isBanned() {
		t.Errorf("the replica holds %d records and its ban is %t, expected only the record against validator 2", len(opened.evidence), opened.isBanned())
	}
}
