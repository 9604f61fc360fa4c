package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const fixtureEra = 2

// startupFixture is validator 0 of four, which starts in fixtureEra.
type startupFixture struct {
	*Replica
	t *testing.T
}

func newStartupFixture(t *testing.T, hasLog bool) startupFixture {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	if hasLog {
		createLog(t, config, signingState{checkpoint: blocks.BuildCheckpoint(20)})
	}
	return startupFixture{openReplica(t, config), t}
}

func (f startupFixture) deliverResponses(header *chain.Header, peers ...transport.PeerID) {
	for _, peer := range peers {
		encoded := wire.Encode(fixtureEra, &wire.StartupResponse{Nonce: f.nonce, Header: header})
		testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, encoded))
		f.advanceTime(0)
	}
}

func (f startupFixture) advanceTime(duration time.Duration) {
	_, err := f.Advance(f.now + duration)
	testutil.RequireNoError(f.t, err)
}

func (f startupFixture) signOwnHeader() *chain.Header {
	return testkit.NewCertificate(f.config.Network, fixtureEra, chain.Commit{}, 1).Headers[0]
}

func (f startupFixture) requireState(expectedPhase startupPhase, expectedFirstEra chain.Era) {
	f.t.Helper()
	if f.startupPhase != expectedPhase || f.firstEra != expectedFirstEra {
		f.t.Fatalf("phase is %d with first era %d, expected %d with %d",
			f.startupPhase, f.firstEra, expectedPhase, expectedFirstEra)
	}
}

func TestStartupWaitsForTheLastPeerUntilATimeout(t *testing.T) {
	f := newStartupFixture(t, true)
	f.deliverResponses(nil, 1, 2)
	f.advanceTime(remainingPeersTimeout - 1)
	f.requireState(awaitingRemainingPeers, 0)
	f.advanceTime(1)
	f.requireState(startupComplete, 0)
}

func TestProofOfARollbackAfterTheQuorumCausesAbstention(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Minute} {
		f := newStartupFixture(t, true)
		f.deliverResponses(nil, 1, 2)
		f.advanceTime(delay)
		f.deliverResponses(f.signOwnHeader(), 3)
		f.advanceTime(time.Minute)
		f.requireState(startupComplete, fixtureEra+2)
		if f.hasSigned || f.state == StateHalted {
			t.Errorf("delay %s: hasSigned is %t in state %s", delay, f.hasSigned, f.state)
		}
	}
}

func TestOwnWeightDoesNotCountWithoutSigningState(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		f := newStartupFixture(t, isRolledBack)
		f.deliverResponses(f.signOwnHeader(), 1, 2)
		f.advanceTime(time.Minute)
		f.requireState(awaitingQuorum, fixtureEra+2)
		f.deliverResponses(nil, 3)
		f.requireState(startupComplete, fixtureEra+2)
	}
}

func TestDuplicateStopsOnlyAProcessThatHasNotSigned(t *testing.T) {
	for _, isFirstProcess := range []bool{false, true} {
		f := newStartupFixture(t, true)
		f.config.HasDuplicate = func() bool { return f.hasSigned || !isFirstProcess }
		f.deliverResponses(nil, 1, 2, 3)
		f.advanceTime(time.Minute)
		f.advanceTime(time.Minute)
		if f.hasSigned != isFirstProcess || f.isAbstaining() == isFirstProcess {
			t.Errorf("isFirstProcess %t: hasSigned is %t with first era %d", isFirstProcess, f.hasSigned, f.firstEra)
		}
	}
}

func TestCheckpointWithAnUnknownOwnSignatureExtendsTheAbstention(t *testing.T) {
	f := newStartupFixture(t, false)
	f.deliverResponses(nil, 1, 2, 3)
	f.startEra(blockstoretest.NewChain(t, 4, 40, 1).BuildCheckpoint(40), false)
	f.requireState(startupComplete, fixtureEra+3)
}

func TestRebuildNeedsAResponseAndEveryReportedUnit(t *testing.T) {
	f := newStartupFixture(t, false)
	if err := f.BeginRebuild(); err == nil {
		t.Fatal("a rebuild began without a response")
	}
	f.deliverResponses(f.signOwnHeader(), 1)
	testutil.RequireNoError(t, f.BeginRebuild())
	f.advanceTime(0)
	f.advanceTime(time.Minute)
	if err := f.FinishRebuild(); err == nil || !strings.Contains(err.Error(), "no peer has served it") {
		t.Errorf("error is %v, expected one that names the missing unit", err)
	}
	if firstEra := openReplica(t, f.config).firstEra; firstEra != fixtureEra+2 {
		t.Errorf("first era is %d after an incomplete rebuild, expected %d", firstEra, fixtureEra+2)
	}
}

// A peer discards the notice if a last unit of the previous process reaches it afterwards.
func TestStalledValidatorRepeatsItsAbstentionNotice(t *testing.T) {
	config, host := newConfig(t, blockstoretest.NewChain(t, 4, 20, 1), 20)
	starting := openReplica(t, config)
	for peer := range transport.PeerID(3) {
		deliverMessage(t, starting, peer+1, 2, &wire.StartupResponse{Nonce: starting.nonce, VoteHeight: 21})
	}
	clear(host.sent)
	_, err := starting.Advance(2 * startupQueryInterval)
	testutil.RequireNoError(t, err)
	if !starting.isAbstaining() || host.sent[wire.KindStartupQuery] == nil {
		t.Errorf("isAbstaining is %t in state %s, expected a repeated query", starting.isAbstaining(), starting.state)
	}
}

func TestUnknownSignatureInACheckpointCountsAsARollbackDuringTheStartup(t *testing.T) {
	f := newStartupFixture(t, true)
	f.detectUnknownSignature(&chain.Checkpoint{Certificate: &chain.Certificate{Headers: []*chain.Header{f.signOwnHeader()}}})
	f.deliverResponses(nil, 1, 2)
	f.requireState(awaitingQuorum, fixtureEra+abstentionEras)
}
