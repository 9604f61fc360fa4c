package membership_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	. "github.com/bulrush-network/bulrush/internal/chain/membership"
	. "github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func newVerifierHistory(genesis *State, anchor Anchor) *History {
	return NewVerifierHistory(genesis.Network, anchor, testkit.Verifier{})
}

func addTransition(t *testing.T, history *History, next *State, signerCount int) {
	t.Helper()
	transition, err := DecodeTransition(BuildTransition(next, signerCount).Append(nil))
	testutil.RequireNoError(t, err)
	_, err = history.AddTransition(next.Network.Epoch, transition)
	testutil.RequireNoError(t, err)
}

// certifyBlock returns a certificate by all validators of network for a block of its first era.
func certifyBlock(network *chain.Network) *chain.Certificate {
	return Certify(network, BuildCommit(network, network.FirstHeight+1), network.FirstEra, chain.Hash{}, network.Validators.Len())
}

func requireThreshold(t *testing.T, history *History, certificate *chain.Certificate, expected chain.Percent) {
	t.Helper()
	if threshold, err := history.VerifyCertificate(certificate); err != nil || threshold != expected {
		t.Errorf("threshold is %d with error %v, expected %d", threshold, err, expected)
	}
}

func requireInvalid(t *testing.T, history *History, certificate *chain.Certificate) {
	t.Helper()
	if _, err := history.VerifyCertificate(certificate); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("error is %v, expected ErrInvalid", err)
	}
}

func TestVerifierFollowsAYearOfDailyChanges(t *testing.T) {
	const validatorCount, signerCount, dailyCount = 300, 260, 6
	genesis := newGenesis(validatorCount)
	client, node := newVerifierHistory(genesis, Anchor{}), NewHistory(genesis, testkit.Verifier{})
	state := genesis
	for index := range 365 {
		change := BuildChange(state, buildReinstatements(index*dailyCount%validatorCount, dailyCount, index)...)
		state = applyChanges(t, state, startTime.Add(time.Duration(index)*day), change)
		if _, err := client.VerifyCertificate(certifyBlock(state.Network)); !isUnknownEpoch(err, state.Network.Epoch) {
			t.Fatalf("error before the transition is %v, expected an unknown epoch", err)
		}
		addTransition(t, client, state, signerCount)
		addTransition(t, node, state, signerCount)
	}
	requireThreshold(t, client, certifyBlock(state.Network), 53)
	requireThreshold(t, client, certifyBlock(genesis.Network), 66)
	if replayed := node.GetLatest().State; replayed.NextSequence != 365 || replayed.Network.EpochHash != state.Network.EpochHash || !replayed.IsRetired(genesis.Members[299].Key) {
		t.Errorf("the replayed state has sequence %d and hash %s", replayed.NextSequence, replayed.Network.EpochHash)
	}
	if byHeight, byEra := client.FindByHeight(state.Network.FirstHeight-1), client.FindByEra(state.Network.FirstEra); byHeight.Network.Epoch != 364 || byEra.Network.Epoch != 365 {
		t.Errorf("found the epochs %d and %d, expected 364 and 365", byHeight.Network.Epoch, byEra.Network.Epoch)
	}
}

func isUnknownEpoch(err error, expected chain.Epoch) bool {
	unknown, found := errors.AsType[*UnknownEpochError](err)
	return found && unknown.Epoch == expected
}

func TestRetiredQuorumCertifiesNoLaterBlock(t *testing.T) {
	genesis := newGenesis(20)
	next := applyChanges(t, genesis, startTime, BuildChange(genesis, buildReinstatements(0, 3, 0)...))
	retired, history := genesis.Network, newVerifierHistory(genesis, Anchor{})
	lastCertificate := Certify(retired, BuildLastCommit(next.Network), 1, chain.Hash{}, 20)
	requireThreshold(t, history, lastCertificate, 66)
	addTransition(t, history, next, 20)
	requireThreshold(t, history, lastCertificate, 66)
	firstHeight, firstEra := next.Network.FirstHeight, next.Network.FirstEra
	laterCommit := BuildCommit(retired, 5)
	laterCommit.Time = next.Network.StartTime + 1
	for name, forged := range map[string]*chain.Certificate{
		"later height":         Certify(retired, BuildCommit(retired, firstHeight), 1, chain.Hash{}, 20),
		"later era":            Certify(retired, BuildCommit(retired, 5), firstEra, chain.Hash{}, 20),
		"other last block":     Certify(retired, BuildCommit(retired, firstHeight-1), 1, chain.Hash{}, 20),
		"commit of old rules":  Certify(retired, chain.Commit{Height: firstHeight}, 1, chain.Hash{}, 20),
		"commit of new epoch":  Certify(retired, BuildCommit(next.Network, firstHeight), firstEra, chain.Hash{}, 20),
		"new set, early block": Certify(next.Network, BuildCommit(next.Network, firstHeight-1), firstEra, chain.Hash{}, 20),
		"later time":           Certify(retired, laterCommit, 1, chain.Hash{}, 20),
		"no signers":           {Commit: BuildCommit(retired, 5)},
	} {
		t.Run(name, func(t *testing.T) { requireInvalid(t, history, forged) })
	}
	fork := applyChanges(t, genesis, startTime, BuildChange(genesis, buildReinstatements(0, 3, 1)...))
	pinned := newVerifierHistory(genesis, Anchor{Epoch: 1, Hash: next.Network.EpochHash})
	for _, verifier := range []*History{history, pinned} {
		if _, err := verifier.AddTransition(1, BuildTransition(fork, 20)); !errors.As(err, new(*ForkError)) {
			t.Errorf("error for the second successor is %v, expected a ForkError", err)
		}
	}
	// An anchor's epoch must be known before any older block is accepted, or a retired set could continue its own.
	if _, err := pinned.VerifyCertificate(Certify(retired, BuildCommit(retired, firstHeight), 1, chain.Hash{}, 20)); !isUnknownEpoch(err, 1) {
		t.Errorf("error is %v, expected an unknown epoch", err)
	}
}

func TestAnchorExpiresAfterTheTrustPeriod(t *testing.T) {
	history := newVerifierHistory(newGenesis(4), Anchor{})
	testutil.RequireNoError(t, history.CheckTrustPeriod(startTime, startTime.Add(30*day)))
	if err := history.CheckTrustPeriod(startTime, startTime.Add(30*day+time.Second)); !errors.Is(err, ErrAnchorExpired) {
		t.Errorf("error is %v, expected ErrAnchorExpired", err)
	}
}

func TestOnlyTheFirstEraRaisesATransitionsThreshold(t *testing.T) {
	genesis := newGenesis(30)
	next := applyChanges(t, genesis, startTime, BuildChange(genesis, buildReinstatements(0, 3, 0)...))
	network, history, last := next.Network, newVerifierHistory(genesis, Anchor{}), BuildLastCommit(next.Network)
	addTransition(t, history, next, 21)
	requireThreshold(t, history, certifyBlock(network), 36)
	if err := history.CheckThreshold(1, 37); !errors.Is(err, ErrThresholdUnreachable) {
		t.Errorf("error is %v, expected ErrThresholdUnreachable", err)
	}
	commit, eraID := BuildCommit(network, network.FirstHeight), network.ComputeEraID(network.FirstEra, last.BlockID, last.ComputeHash())
	for _, rejected := range []*chain.Certificate{Certify(network, commit, network.FirstEra+1, eraID, 30), Certify(network, commit, network.FirstEra, chain.Hash{1}, 30)} {
		transition := BuildTransition(next, 21)
		transition.FirstEraCertificate = rejected.Append(nil)
		if _, err := history.AddTransition(1, transition); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("error for a certificate of another era or branch is %v, expected ErrInvalid", err)
		}
	}
	_, err := history.OfferCertificate(Certify(network, commit, network.FirstEra, eraID, 30))
	testutil.RequireNoError(t, err)
	// The three new keys do not count, and a weaker transition does not replace the stored one.
	addTransition(t, history, next, 21)
	requireThreshold(t, history, certifyBlock(network), 56)
	later := newVerifierHistory(genesis, Anchor{Epoch: 1, Hash: network.EpochHash})
	addTransition(t, later, next, 21)
	requireThreshold(t, later, certifyBlock(network), 66)
}

func TestHaltedChainHasNoLaterBlock(t *testing.T) {
	genesis := newGenesis(4)
	halted, history := applyChanges(t, genesis, startTime, BuildChange(genesis, Action{Kind: Halt})), newVerifierHistory(genesis, Anchor{})
	addTransition(t, history, halted, 3)
	requireInvalid(t, history, certifyBlock(halted.Network))
}

func buildSampleTransition(t testing.TB) (*State, []byte) {
	genesis := newGenesis(4)
	return genesis, BuildTransition(applyChanges(t, genesis, startTime, BuildRotation(genesis, 1, DeriveKey("new", 0))), 3).Append(nil)
}

func followTransition(genesis *State, encoded []byte) (*Entry, error) {
	transition, err := DecodeTransition(encoded)
	if err != nil {
		return nil, err
	}
	return NewHistory(genesis, testkit.Verifier{}).AddTransition(1, transition)
}

func TestTransitionHasNoUncheckedByte(t *testing.T) {
	genesis, encoded := buildSampleTransition(t)
	chaintest.CheckGolden(t, "transition", encoded)
	for offset := range encoded {
		edited := bytes.Clone(encoded)
		edited[offset] ^= 1
		if _, err := followTransition(genesis, edited); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("error after an edit of byte %d is %v, expected ErrInvalid", offset, err)
		}
	}
}

func FuzzAddTransition(f *testing.F) {
	genesis, encoded := buildSampleTransition(f)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := followTransition(genesis, encoded); err == nil && entry.Threshold < chain.NetworkThreshold {
			t.Fatalf("accepted a transition with threshold %d", entry.Threshold)
		}
	})
}
