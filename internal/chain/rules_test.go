package chain_test

import (
	"errors"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCheckpointVerification(t *testing.T) {
	// The signers have weight 9 of 10, and 9/10 - 1/3 rounds down to 56%.
	if threshold, err := sampleCheckpoint.Verify(network, testkit.Verifier{}); threshold != 56 || err != nil {
		t.Fatalf("threshold is %d with error %v, expected 56", threshold, err)
	}
	modifyBody := func(modify func(*chain.HeaderBody)) func(*chain.Block, *chain.Certificate) {
		return func(_ *chain.Block, certificate *chain.Certificate) {
			modify(certificate.Headers[1].Body)
			chaintest.SignHeader(certificate.Headers[1])
		}
	}
	for name, modify := range map[string]func(*chain.Block, *chain.Certificate){
		"no signers":        func(_ *chain.Block, c *chain.Certificate) { c.Headers = nil },
		"weight 5 of 10":    func(_ *chain.Block, c *chain.Certificate) { c.Headers = c.Headers[:2] },
		"repeated signer":   func(_ *chain.Block, c *chain.Certificate) { c.Headers = []*chain.Header{c.Headers[2], c.Headers[2]} },
		"bad signature":     func(_ *chain.Block, c *chain.Certificate) { c.Headers[2].Signature[20]++ },
		"other outcomes":    func(_ *chain.Block, c *chain.Certificate) { c.Commit.OutcomeRoot[0]++ },
		"other snapshot":    func(_ *chain.Block, c *chain.Certificate) { c.Commit.SnapshotRoot[0]++ },
		"other standings":   func(b *chain.Block, _ *chain.Certificate) { b.NextStandings[3].Banned = true; b.Seal() },
		"other finalized":   modifyBody(func(body *chain.HeaderBody) { body.Finalized[0]++ }),
		"other commit hash": modifyBody(func(body *chain.HeaderBody) { body.CommitHash[0]++ }),
		"other era id":      modifyBody(func(body *chain.HeaderBody) { body.EraID[0]++ }),
		"block within the era": func(b *chain.Block, c *chain.Certificate) {
			b.NextStandings = nil
			*c = *testkit.NewCertificate(network, b.Era, chain.Commit{Height: b.Height, BlockID: b.Seal().ID}, 4)
		},
	} {
		checkpoint := chaintest.NewCheckpoint()
		modify(checkpoint.Block, checkpoint.Certificate)
		if _, err := checkpoint.Verify(network, testkit.Verifier{}); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestEraStartDoesNotDependOnTheCertificateSigners(t *testing.T) {
	other := chaintest.NewCheckpoint()
	other.Certificate.Headers = other.Certificate.Headers[1:]
	if start := network.GetEraStart(other); start.ID != network.GetEraStart(sampleCheckpoint).ID || start.Era != chaintest.Era+1 || !start.Standings[0].Banned {
		t.Fatalf("era start is %+v", start)
	}
}

func TestEvidenceNeedsBothSignatures(t *testing.T) {
	testutil.RequireNoError(t, chaintest.NewEvidence(1).Verify(network, testkit.Verifier{}))
	for index := range 2 {
		evidence := chaintest.NewEvidence(1)
		[]*chain.Header{evidence.First, evidence.Second}[index].Signature[20]++
		if err := evidence.Verify(network, testkit.Verifier{}); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("bad signature %d: error is %v, expected ErrInvalid", index, err)
		}
	}
}

func TestQuorumArithmeticMatchesRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total := rapid.Int64Range(1, int64(chain.MaxTotalWeight)).Draw(t, "total")
		weight := min(total, max(0, total*rapid.Int64Range(0, 6).Draw(t, "sixths")/6+rapid.Int64Range(-2, 2).Draw(t, "offset")))
		validators, fraction := &chain.ValidatorSet{TotalWeight: chain.Weight(total)}, big.NewRat(weight, total)
		isQuorum, expectedThreshold := fraction.Cmp(big.NewRat(2, 3)) > 0, int64(0)
		if isQuorum {
			percent := new(big.Rat).Sub(fraction, big.NewRat(1, 3))
			percent.Mul(percent, big.NewRat(100, 1))
			expectedThreshold = new(big.Int).Quo(percent.Num(), percent.Denom()).Int64()
		}
		threshold := validators.GetQuorumThreshold(chain.Weight(weight))
		if validators.IsQuorum(chain.Weight(weight)) != isQuorum || validators.ExceedsOneThird(chain.Weight(weight)) != (fraction.Cmp(big.NewRat(1, 3)) > 0) ||
			int64(threshold) != expectedThreshold || (isQuorum && (threshold < chain.NetworkThreshold || threshold > chain.MaxThreshold)) {
			t.Fatalf("weight %d of %d has threshold %d, expected %d and quorum %t", weight, total, threshold, expectedThreshold, isQuorum)
		}
	})
}

func TestInvalidValidatorSetsAndParametersNameTheCause(t *testing.T) {
	createSet := func(keys []chain.PublicKey, weights ...chain.Weight) error {
		_, err := chain.NewValidatorSet(keys, weights)
		return err
	}
	keys, parameters := network.Validators.Keys[:2], chain.GetDefaultParameters()
	parameters.Window = 2
	for expected, err := range map[string]error{
		"0 keys":                   createSet(nil),
		"2 keys and 1 weights":     createSet(keys, 1),
		"the same key":             createSet([]chain.PublicKey{keys[0], keys[0]}, 1, 1),
		"validator 1 has weight 0": createSet(keys, 1, 0),
		"validator 1 has weight 1": createSet(keys, chain.MaxTotalWeight, 1),
		"window is 2":              parameters.Validate(),
		"has 3 characters":         new(chain.Hash).UnmarshalText([]byte("abc")),
		"not hex":                  new(chain.PublicKey).UnmarshalText([]byte(strings.Repeat("g", 64))),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestFinalHeightsOnlyGrowAndCoverAncestors(t *testing.T) {
	var heights chain.FinalHeights
	heights.RaiseHeight(5, 100)
	heights.RaiseHeight(9, 33)
	heights.RaiseHeight(7, 20)
	for height, expected := range map[chain.Height]chain.Percent{1: 66, 5: 66, 6: 33, 7: 33, 9: 33, 10: 0} {
		if threshold := heights.GetThreshold(height); threshold != expected {
			t.Errorf("height %d has threshold %d, expected %d", height, threshold, expected)
		}
	}
}
