package proof_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// buildProof returns the proof of the second of three transfers in block 1, certified through block 2, and its file.
func buildProof(tb testing.TB) (*rpctest.Chain, *proof.Proof, []byte) {
	return buildProofOnChain(tb, "test", 7)
}

// buildFuzzSeed is buildProof with validator keys that derive from the certified commit. The fuzzer's
// cached corpus outlives a change of the blocks, and must not hold these validators' signatures for other blocks.
func buildFuzzSeed(tb testing.TB, amount uint64) (*rpctest.Chain, *proof.Proof, []byte) {
	_, built, _ := buildProofOnChain(tb, "test", amount)
	return buildProofOnChain(tb, built.Chain.Certificate.Commit.ComputeHash().String()[:16], amount)
}

func buildProofOnChain(tb testing.TB, chainName string, amount uint64) (*rpctest.Chain, *proof.Proof, []byte) {
	ledger := rpctest.NewChain(tb, chainName)
	signed := ledger.SignTransfer(1, 0, amount)
	ledger.Order(ledger.SignTransfer(0, 0, 1), signed, ledger.SignTransfer(2, 0, 1))
	ledger.Order(ledger.SignTransfer(0, 1, 1))
	signed.Signature = chain.Signature{}
	result, lookupErr := ledger.LookupTransfer(tb.Context(), signed.ComputeID(ledger.Network.ChainID), 1, true)
	commitChain, chainErr := ledger.WaitForCommitChain(tb.Context(), 1, 1, false)
	built := &proof.Proof{
		Entry: api.Entry{ID: result.ID, Outcome: result.Outcome, Transfer: &signed}, Position: api.Position{Height: 1, Index: 1}, Path: result.Inclusion.Path, Chain: *commitChain,
	}
	contents, encodeErr := built.EncodeFile(ledger.Network.ChainID, newHistory(ledger.Network))
	if err := errors.Join(lookupErr, chainErr, encodeErr); err != nil {
		tb.Fatal(err)
	}
	return ledger, built, contents
}

func TestEveryLinkIsVerified(t *testing.T) {
	for name, change := range map[string]func(*rpctest.Chain, *proof.Proof){
		"amount":         func(_ *rpctest.Chain, p *proof.Proof) { p.Transfer.Amount++ },
		"id":             func(_ *rpctest.Chain, p *proof.Proof) { p.ID[0], p.Transfer = p.ID[0]+1, nil },
		"outcome":        func(_ *rpctest.Chain, p *proof.Proof) { p.Outcome = transfer.InsufficientFunds },
		"height":         func(_ *rpctest.Chain, p *proof.Proof) { p.Height++ },
		"index":          func(_ *rpctest.Chain, p *proof.Proof) { p.Index-- },
		"path":           func(_ *rpctest.Chain, p *proof.Proof) { p.Path[1][0]++ },
		"longer path":    func(_ *rpctest.Chain, p *proof.Proof) { p.Path = append(p.Path, chain.Hash{}) },
		"commit":         func(_ *rpctest.Chain, p *proof.Proof) { p.Chain.Commits[0].BlockID[0]++ },
		"certified":      func(_ *rpctest.Chain, p *proof.Proof) { p.Chain.Certificate.Commit.OutcomeCount++ },
		"no certificate": func(_ *rpctest.Chain, p *proof.Proof) { p.Chain.Certificate = nil },
		"signature":      func(_ *rpctest.Chain, p *proof.Proof) { p.Chain.Certificate.Headers[2].Signature[0]++ },
		"repeated signer": func(_ *rpctest.Chain, p *proof.Proof) {
			p.Chain.Certificate.Headers[2] = p.Chain.Certificate.Headers[1]
		},
		"half the weight": func(c *rpctest.Chain, p *proof.Proof) { p.Chain.Certificate = c.Certify(p.Chain.Certificate.Commit, 2) },
		"other validators": func(_ *rpctest.Chain, p *proof.Proof) {
			p.Chain.Certificate = rpctest.NewChain(t, "other").Certify(p.Chain.Certificate.Commit, 4)
		},
	} {
		ledger, changed, _ := buildProof(t)
		change(ledger, changed)
		if _, err := changed.Verify(newHistory(ledger.Network), 1); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestThresholdFollowsSignerWeight(t *testing.T) {
	ledger, built, _ := buildProof(t)
	if _, err := built.Verify(newHistory(ledger.Network), rpctest.Threshold+1); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("error above the certificate's threshold is %v", err)
	}
	built.Chain.Certificate = ledger.Certify(built.Chain.Certificate.Commit, rpctest.ValidatorCount)
	if threshold, err := built.Verify(newHistory(ledger.Network), 1); err != nil || threshold != chain.MaxThreshold {
		t.Errorf("threshold with every signer is %d, error is %v", threshold, err)
	}
}

func TestFileFormat(t *testing.T) {
	ledger, built, contents := buildProof(t)
	decoded, err := proof.DecodeFile(append([]byte("\ufeff"), contents...), newHistory(ledger.Network))
	if err != nil || !reflect.DeepEqual(decoded.Entry, built.Entry) {
		t.Fatalf("decoded proof is %+v, error is %v", decoded, err)
	}
	if threshold, err := decoded.Verify(newHistory(ledger.Network), 1); err != nil || threshold != rpctest.Threshold {
		t.Fatalf("threshold is %d, error is %v", threshold, err)
	}
	for expected, invalid := range map[string][]byte{
		"version 2":      bytes.Replace(contents, []byte(`"version": 1`), []byte(`"version": 2`), 1),
		"unknown field":  bytes.Replace(contents, []byte(`"index"`), []byte(`"offset"`), 1),
		"for chain id":   bytes.Replace(contents, []byte(ledger.Network.ChainID.String()), []byte(built.ID.String()), 1),
		"certificate":    bytes.Replace(contents, []byte(`"certificate": "00`), []byte(`"certificate": "`), 1),
		"data after":     append(bytes.Clone(contents), '1'),
		"unexpected EOF": contents[:len(contents)/2],
		"exceeds":        make([]byte, proof.MaxFileSize+1),
	} {
		if _, err := proof.DecodeFile(invalid, newHistory(ledger.Network)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestFuzzSeedOfOtherBlocksDoesNotVerify(t *testing.T) {
	ledger, built, _ := buildFuzzSeed(t, 7)
	_, outdated, _ := buildFuzzSeed(t, 8)
	if _, err := proof.VerifyCommitChain(newHistory(ledger.Network), &built.Chain, 1); err != nil {
		t.Fatal(err)
	}
	if _, err := proof.VerifyCommitChain(newHistory(ledger.Network), &outdated.Chain, 1); !errors.Is(err, chain.ErrInvalid) {
		t.Fatalf("error is %v, expected %v", err, chain.ErrInvalid)
	}
}

// FuzzDecodeFile checks that no change to a proof file proves another statement.
func FuzzDecodeFile(f *testing.F) {
	ledger, built, contents := buildFuzzSeed(f, 7)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		decoded, err := proof.DecodeFile(contents, newHistory(ledger.Network))
		if err != nil {
			return
		}
		if _, err := decoded.Verify(newHistory(ledger.Network), 1); err == nil && (decoded.ID != built.ID || decoded.Outcome != built.Outcome || decoded.Position != built.Position) {
			t.Fatalf("a changed proof verifies: %+v", decoded)
		}
	})
}

func FuzzDecodeCommitChain(f *testing.F) {
	ledger, built, _ := buildFuzzSeed(f, 7)
	f.Add(built.Chain.Commits[0].Append(nil), built.Chain.Certificate.Append(nil))
	f.Fuzz(func(t *testing.T, commit, certificate []byte) {
		decoded, err := proof.DecodeCommitChain([][]byte{commit}, certificate, nil, ledger.Network)
		if err != nil {
			return
		}
		if _, err := proof.VerifyCommitChain(newHistory(ledger.Network), decoded, 1); err == nil && decoded.Commits[0] != built.Chain.Commits[0] {
			t.Fatalf("a changed commit verifies: %+v", decoded.Commits[0])
		}
	})
}

func FuzzVerifyEvidence(f *testing.F) {
	ledger := rpctest.NewChain(f, "test")
	f.Add(ledger.BuildEvidence().Append(nil))
	f.Fuzz(func(t *testing.T, record []byte) {
		if evidence, err := proof.VerifyEvidence(record, ledger.Network, sigverify.New()); err == nil && evidence.GetValidator() != 0 {
			t.Fatalf("evidence against validator %d verifies", evidence.GetValidator())
		}
	})
}

func newHistory(genesis *chain.Network) *membership.History {
	return membership.NewVerifierHistory(genesis, membership.Anchor{}, sigverify.New())
}
