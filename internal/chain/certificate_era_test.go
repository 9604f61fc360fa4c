package chain_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The three light signers are under a third of the weight, but most of the headers.
func TestWrongEraNumbersOfHostileSignersLeaveACertificateValidInLaterEpochs(t *testing.T) {
	for _, weights := range [][]chain.Weight{{1, 1, 1, 4, 4}, {4, 1, 1, 1, 4}, {1, 4, 1, 4, 1}} {
		first, _ := testkit.NewNetwork(weights, chain.GetDefaultParameters())
		commit := chain.Commit{Height: 5}
		certificate, hostile := testkit.NewCertificate(first, 2, commit, len(weights)), testkit.NewCertificate(first, 1<<40, commit, len(weights))
		for index, weight := range weights {
			if weight == 1 {
				certificate.Headers[index] = hostile.Headers[index]
			}
		}
		second := &chain.Network{ChainID: first.ChainID, Validators: first.Validators, Previous: first, Epoch: 1, FirstHeight: 10, FirstEra: 4}
		testutil.RequireNoError(t, second.VerifyCertificate(certificate, testkit.Verifier{}))
		testutil.CheckErrorContains(t, second.VerifyCertificate(hostile, testkit.Verifier{}), "is not in epoch 0")
	}
}
