package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestValidatorWithAWipedStoreRespondsWithTheEraOfItsLog(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 50, 1)
	config, host := newConfig(t, blocks, 0)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(50)})
	responder := openReplica(t, config)
	deliverMessage(t, responder, 1, 0, &wire.StartupQuery{Nonce: 7})
	deliverMessage(t, responder, 1, 0, &wire.CheckpointRequest{})
	if era, _, err := wire.Decode(blocks.Network, host.sent[wire.KindStartupResponse]); era != 5 || err != nil {
		t.Errorf("response has era %d with error %v, expected 5", era, err)
	}
	if _, proof, err := wire.Decode(blocks.Network, host.sent[wire.KindCheckpoint]); err != nil || proof.(*wire.Checkpoint).Checkpoint.Block.Era != 4 {
		t.Errorf("no checkpoint proves the response's era: error %v", err)
	}
}

func TestStartupCountsOnlyFreshProvenAndAuthenticResponses(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, host := newConfig(t, blocks, 20)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	forged := testkit.NewCertificate(blocks.Network, 9, chain.Commit{}, 1).Headers[0]
	forged.Signature[20]++
	deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.startup.nonce})
	deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.startup.nonce})
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.startup.nonce + 1})
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.startup.nonce, Header: forged})
	deliverMessage(t, starting, 3, 9, &wire.StartupResponse{Nonce: starting.startup.nonce})
	if starting.isStarted() || host.sent[wire.KindUnits] != nil || host.penaltyCount != 1 {
		t.Fatalf("started is %t with %d penalties, expected no start and one penalty", starting.isStarted(), host.penaltyCount)
	}
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.startup.nonce})
	if !starting.isStarted() || !starting.OwnsLease() {
		t.Fatalf("started is %t with %+v, expected a normal start", starting.isStarted(), starting.GetLeaseStatus())
	}
}

func TestSigningStateIsCreatedOnceAndBelongsToOneKey(t *testing.T) {
	config, _ := newConfig(t, blockstoretest.NewChain(t, 4, 0, 1), 0)
	testutil.RequireNoError(t, Initialize(config.FS, signingDirectory, config.Network, testkit.NewSigner(1).PublicKey))
	if err := Initialize(config.FS, signingDirectory, config.Network, config.PublicKey); err == nil {
		t.Error("Initialize replaced existing signing state")
	}
	if _, err := Open(config, 0); err == nil || !strings.Contains(err.Error(), "belongs to key") {
		t.Errorf("error is %v, expected a key mismatch", err)
	}
}

// FuzzReplayLog opens a log of two arbitrary records. Open may refuse it, but only by an error.
func FuzzReplayLog(f *testing.F) {
	blocks := blockstoretest.NewChain(f, 4, 0, 1)
	config, _ := newConfig(f, blocks, 0)
	createLog(f, config, logState{})
	signer := openReplica(f, config)
	for peer := range transport.PeerID(3) {
		deliverMessage(f, signer, peer+1, 0, &wire.StartupResponse{Nonce: signer.startup.nonce})
	}
	_, err := signer.Advance(time.Minute)
	testutil.RequireNoError(f, err)
	var records [][]byte
	_, err = wal.OpenLog(config.FS, signingDirectory, func(record []byte) error {
		records = append(records, record)
		return nil
	})
	if err != nil || len(records) < 2 {
		f.Fatalf("log has %d records with error %v, expected an era record and a unit", len(records), err)
	}
	for _, record := range append(records, encodeHeightsRecord(&chain.FinalHeights{1, 1}), []byte{recordFirstEra, 0, 0, 0, 0, 0, 0, 0, 2},
		encodeOwnStart(startRegistered, 1, logIdentity{}), logIdentity{}.appendEncoding([]byte{recordConfirmedMove})) {
		f.Add(records[0], record)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		config, _ := newConfig(t, blocks, 0)
		testutil.RequireNoError(t, wal.CreateLog(config.FS, signingDirectory, nil))
		log, err := wal.OpenLog(config.FS, signingDirectory, func([]byte) error { return nil })
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Rotate(first, second))
		if opened, err := Open(config, 0); err == nil && (opened.log == nil || opened.isStarted()) {
			t.Fatal("a readable log counts as lost, or skips the start-up query")
		}
	})
}

func TestStartupHeightIsTheHighestClaimOfTheLowestQuorum(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 7, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	for index, height := range []chain.Height{1 << 60, 0, 25, 1 << 60, 0, 0} {
		deliverMessage(t, starting, transport.PeerID(index+1), 2, &wire.StartupResponse{Nonce: starting.startup.nonce, FinalHeight: height})
	}
	if starting.barrier.height != 25 {
		t.Errorf("startupHeight is %d, expected 25", starting.barrier.height)
	}
}

func TestStartupWaitsForTheLastPeerUntilATimeout(t *testing.T) {
	f := newStartupFixture(t, true)
	f.deliverResponses(nil, 1, 2)
	if f.advanceTime(remainingPeersTimeout - 1); f.isStarted() || f.signing.MaySign() {
		t.Fatalf("phase is %d with %+v before the timeout", f.startup.phase, f.GetLeaseStatus())
	}
	if f.advanceTime(1); !f.isStarted() || !f.signing.MaySign() {
		t.Errorf("phase is %d with %+v after the timeout", f.startup.phase, f.GetLeaseStatus())
	}
}

func TestReadBarrierCountsNoValidatorThatHasLostData(t *testing.T) {
	f := newStartupFixture(t, false)
	f.deliverResponses(nil, 1, 2)
	deliverMessage(t, f.Replica, 3, fixtureEra, &wire.StartupResponse{Nonce: f.startup.nonce, HasLostData: true})
	if f.advanceTime(time.Minute); !f.isReadBarrierUnknown() || f.reports.state != StateCatchingUp {
		t.Fatalf("the barrier is %d in state %s, expected none", f.barrier.height, f.reports.state)
	}
	if f.deliverResponses(nil, 3); f.isReadBarrierUnknown() {
		t.Error("the response of a peer that has caught up does not count")
	}
}

// A peer discards the notice if a last unit of the previous process reaches it afterwards.
func TestStalledValidatorRepeatsItsAbstentionNotice(t *testing.T) {
	f := newStartupFixture(t, false)
	f.completeStartup()
	clear(f.getHost().sent)
	f.advanceTime(2 * minStartupQueryInterval)
	_, query, err := wire.Decode(f.config.Network, f.getHost().sent[wire.KindStartupQuery])
	if err != nil || !query.(*wire.StartupQuery).IsAbstaining {
		t.Errorf("the query is %+v with error %v, expected a notice", query, err)
	}
}

func TestRebuildNeedsAResponseAndEveryReportedUnit(t *testing.T) {
	f := newStartupFixture(t, false)
	if err := f.BeginRebuild(); err == nil {
		t.Fatal("a rebuild began without a response")
	}
	f.deliverResponses(f.signOwnHeader(fixtureEra), 1)
	testutil.RequireNoError(t, f.BeginRebuild())
	f.advanceTime(0)
	f.advanceTime(time.Minute)
	if testutil.CheckErrorContains(t, f.FinishRebuild(), "no peer has served it"); f.restartProcess().OwnsLease() {
		t.Error("the home owns the lease after an incomplete rebuild")
	}
}

func TestQuorumOfHoldersEndsTheStartupButNotTheWaitBeforeAResumption(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 7, 20, 1)
	config, host := newConfig(t, blocks, 20)
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	respond := func(holdsLease bool) {
		for peer := range transport.PeerID(5) {
			deliverMessage(t, starting, peer+1, 2, &wire.StartupResponse{Nonce: starting.startup.nonce, HoldsLease: holdsLease})
		}
	}
	if respond(true); !starting.isStarted() || host.sent[wire.KindLeaseRequest] == nil {
		t.Fatalf("phase is %d with %+v, expected a lease request without the last peer", starting.startup.phase, starting.GetLeaseStatus())
	}
	if respond(false); starting.signing.MaySign() {
		t.Fatal("the validator has resumed its lease before the last peer's response or the timeout")
	}
	_, err := starting.Advance(time.Millisecond + remainingPeersTimeout)
	if err != nil || !starting.signing.MaySign() {
		t.Errorf("%+v with error %v after the timeout, expected a resumption", starting.GetLeaseStatus(), err)
	}
}

func TestLeaseIsRequestedOnceAThirdHasRespondedAsHolders(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount                          int
		holdsLease, isImage, expectRequest bool
	}{
		"four holders of ten":  {peerCount: 4, holdsLease: true, expectRequest: true},
		"three holders of ten": {peerCount: 3, holdsLease: true},
		"four starting peers":  {peerCount: 4},
		"a disk image":         {peerCount: 4, holdsLease: true, isImage: true},
	} {
		blocks := blockstoretest.NewChain(t, 10, 20, 1)
		config, host := newConfig(t, blocks, 20)
		createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
		f := startupFixture{openReplica(t, config), t}
		for peer := 1; peer <= test.peerCount; peer++ {
			response := &wire.StartupResponse{Nonce: f.startup.nonce, HoldsLease: test.holdsLease}
			if test.isImage && peer == test.peerCount {
				response.Header = f.signOwnHeader(fixtureEra)
			}
			deliverMessage(t, f.Replica, transport.PeerID(peer), fixtureEra, response)
		}
		if hasRequest := host.sent[wire.KindLeaseRequest] != nil; hasRequest != test.expectRequest || f.isStarted() {
			t.Errorf("%s: hasRequest is %t and isStarted %t, expected %t and false", name, hasRequest, f.isStarted(), test.expectRequest)
		}
	}
}
