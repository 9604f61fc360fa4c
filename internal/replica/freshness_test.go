package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestStaleValidatorIsOutOfServiceAndKeepsItsLease(t *testing.T) {
	for _, state := range []State{StateVoting, StateObserving} {
		f, elapsed := newSigningFixture(t), time.Duration(0)
		f.config.GetWallTime = func() chain.Timestamp { return testkit.StartTime.Add(elapsed) }
		for ; elapsed <= 2*freshness.MaxAge; elapsed += time.Second {
			reported, _ := f.requireFreshness(state, "")
			if isStale := elapsed >= freshness.MaxAge; (reported == StateCatchingUp) != isStale || f.IsStale() != isStale || !f.signing.MaySign() {
				t.Fatalf("after %s in state %s the validator reports %s, as %+v", elapsed, state, reported, f.GetLeaseStatus())
			}
		}
	}
}

func TestOnlyTheHomeOfTheLeaseSignsAReadStatement(t *testing.T) {
	query := append([]byte{freshness.KindQuery}, make([]byte, len(chain.Hash{}))...)
	for _, hasLog := range []bool{true, false} {
		f := newStartupFixture(t, hasLog)
		f.completeStartup()
		testutil.RequireNoError(t, f.HandleMessage(f.now, 1, query))
		if isSent := f.getHost().sent[freshness.KindStatement] != nil; isSent != hasLog {
			t.Errorf("hasLog %t: isSent is %t", hasLog, isSent)
		}
	}
}

func TestBlocksOfLaterRulesFromOverAThirdRequireAnUpgrade(t *testing.T) {
	f := newStartupFixture(t, true)
	for _, step := range []struct {
		peer     transport.PeerID
		cause    error
		expected bool
	}{{1, chain.ErrLaterRules, false}, {1, chain.ErrLaterRules, false}, {4, chain.ErrLaterRules, false}, {2, errors.New("other"), false}, {3, chain.ErrLaterRules, true}} {
		f.rules.Penalize(step.peer, fmt.Errorf("catch-up response: %w", step.cause))
		if f.advanceTime(0); (f.GetStatus().State == StateUpgradeRequired) != step.expected {
			t.Fatalf("after %v from peer %d the state is %s", step.cause, step.peer, f.GetStatus().State)
		}
	}
}

func TestOpenRefusesAMissingPart(t *testing.T) {
	config, _ := newConfig(t, blockstoretest.NewChain(t, 4, 1, 1), 0)
	config.Reads = nil
	if _, err := Open(config, 0); err == nil || !strings.Contains(err.Error(), "Config.Reads is nil") {
		t.Errorf("the error is %v, expected one that names Config.Reads", err)
	}
}
