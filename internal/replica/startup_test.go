package replica

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const signingDirectory = "signing"

// testHost is the transport and listener of validator 0. It keeps the last message of each kind.
type testHost struct {
	sent         map[wire.Kind][]byte
	penaltyCount int
}

func (h *testHost) Send(_ transport.PeerID, _ transport.Lane, encoded []byte) {
	h.sent[encoded[0]] = encoded
}
func (h *testHost) Penalize(transport.PeerID, error)           { h.penaltyCount++ }
func (*testHost) PauseReading(transport.PeerID, time.Duration) {}
func (*testHost) GetUnsentBytes(transport.PeerID) int          { return 0 }

func (*testHost) IsConnected(transport.PeerID) bool { return true }
func (*testHost) BanPeer(transport.PeerID)          {}
func (*testHost) OnFinality(*chain.FinalHeights)    {}
func (*testHost) OnCertificate(*chain.Certificate)  {}
func (*testHost) OnSummitProof(*chain.SummitProof)  {}
func (*testHost) OnEvidence(*chain.Evidence)        {}
func (*testHost) OnContinuity(Continuity)           {}
func (*testHost) OnState(State)                     {}

// newConfig returns the configuration of validator 0, with a store up to height and no signing state.
func newConfig(t testing.TB, blocks *blockstoretest.Chain, height chain.Height) (Config, *testHost) {
	node, host, signer := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}, &testHost{sent: map[wire.Kind][]byte{}}, testkit.NewSigner(0)
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(height))
	return Config{
		GetWallTime: func() chain.Timestamp { return testkit.StartTime },
		Network:     blocks.Network, PublicKey: signer.PublicKey, Signer: signer, Verifier: testkit.Verifier{}, FS: node.FS, Directory: signingDirectory,
		Store: node.Store, Application: node.App, Transport: host, Listener: host,
		Threshold: chain.NetworkThreshold, Timing: consensus.GetDefaultTiming(), Logger: slog.New(slog.DiscardHandler),
	}, host
}

func createLog(t testing.TB, config Config, state signingState) {
	testutil.RequireNoError(t, wal.CreateLog(config.FS, signingDirectory, state.encodeEraRecord(config.Network, config.PublicKey)))
}

func openReplica(t testing.TB, config Config) *Replica {
	opened, err := Open(config, 0)
	testutil.RequireNoError(t, err)
	return opened
}

func deliverMessage(t testing.TB, receiver *Replica, peer transport.PeerID, era chain.Era, message wire.Message) {
	testutil.RequireNoError(t, receiver.HandleMessage(time.Millisecond, peer, wire.Encode(era, message)))
	_, err := receiver.Advance(time.Millisecond)
	testutil.RequireNoError(t, err)
}

// A peer that lost its signing state derives its first era from these responses, so they must not understate the era.
func TestValidatorWithAWipedStoreRespondsWithTheEraOfItsLog(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 50, 1)
	config, host := newConfig(t, blocks, 0)
	createLog(t, config, signingState{checkpoint: blocks.BuildCheckpoint(50)})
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
	createLog(t, config, signingState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	forged := testkit.NewCertificate(blocks.Network, 9, chain.Commit{}, 1).Headers[0]
	forged.Signature[20]++
	deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.nonce})
	deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.nonce})
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.nonce + 1})
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.nonce, Header: forged})
	deliverMessage(t, starting, 3, 9, &wire.StartupResponse{Nonce: starting.nonce})
	if starting.isStarted() || host.sent[wire.KindUnits] != nil || host.penaltyCount != 1 {
		t.Fatalf("started is %t with %d penalties, expected no start and one penalty", starting.isStarted(), host.penaltyCount)
	}
	deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.nonce})
	if !starting.isStarted() || starting.firstEra != 0 {
		t.Fatalf("started is %t with first era %d, expected a normal start", starting.isStarted(), starting.firstEra)
	}
}

func TestLostOrRolledBackSigningStateDurablySitsOutTwoEras(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	intact := signingState{checkpoint: blocks.BuildCheckpoint(20)}
	signOwnHeader := func(era chain.Era) *chain.Header {
		return testkit.NewCertificate(blocks.Network, era, chain.Commit{}, 1).Headers[0]
	}
	for name, testCase := range map[string]struct {
		prepare          func(Config)
		header           *chain.Header
		expectedFirstEra chain.Era
	}{
		"missing log": {func(Config) {}, nil, 4},
		"damaged log": {func(config Config) {
			createLog(t, config, intact)
			testutil.RequireNoError(t, storage.WriteFile(config.FS, signingDirectory+"/log", []byte("damaged")))
		}, nil, 4},
		"unit of this era is missing":       {func(config Config) { createLog(t, config, intact) }, signOwnHeader(2), 4},
		"unit of a later era is missing":    {func(config Config) { createLog(t, config, intact) }, signOwnHeader(7), 9},
		"unit before first_era is replayed": {func(config Config) { createLog(t, config, signingState{checkpoint: intact.checkpoint, firstEra: 3}) }, signOwnHeader(2), 3},
	} {
		t.Run(name, func(t *testing.T) {
			config, host := newConfig(t, blocks, 20)
			testCase.prepare(config)
			starting := openReplica(t, config)
			deliverMessage(t, starting, 1, 2, &wire.StartupResponse{Nonce: starting.nonce, Header: testCase.header})
			deliverMessage(t, starting, 2, 2, &wire.StartupResponse{Nonce: starting.nonce})
			deliverMessage(t, starting, 3, 2, &wire.StartupResponse{Nonce: starting.nonce})
			for now := time.Second; now < time.Minute; now += time.Second {
				_, err := starting.Advance(now)
				testutil.RequireNoError(t, err)
			}
			config.FS.(*memfs.FS).Crash()
			restarted, _ := newConfig(t, blocks, 20)
			restarted.FS = config.FS
			if firstEra := openReplica(t, restarted).firstEra; firstEra != testCase.expectedFirstEra || !starting.isRunning || host.sent[wire.KindUnits] != nil {
				t.Fatalf("first era is %d after a power loss, expected %d and a running validator that sent no unit", firstEra, testCase.expectedFirstEra)
			}
		})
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
	createLog(f, config, signingState{})
	signing := openReplica(f, config)
	for peer := range transport.PeerID(3) {
		deliverMessage(f, signing, peer+1, 0, &wire.StartupResponse{Nonce: signing.nonce})
	}
	_, err := signing.Advance(time.Minute)
	testutil.RequireNoError(f, err)
	var records [][]byte
	_, err = wal.OpenLog(config.FS, signingDirectory, func(record []byte) error {
		records = append(records, record)
		return nil
	})
	if err != nil || len(records) < 2 {
		f.Fatalf("log has %d records with error %v, expected an era record and a unit", len(records), err)
	}
	for _, record := range append(records, encodeHeightsRecord(&chain.FinalHeights{1, 1}), []byte{recordFirstEra, 0, 0, 0, 0, 0, 0, 0, 2}) {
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
	createLog(t, config, signingState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	for index, height := range []chain.Height{1 << 60, 0, 25, 1 << 60, 0, 0} {
		deliverMessage(t, starting, transport.PeerID(index+1), 2, &wire.StartupResponse{Nonce: starting.nonce, FinalHeight: height})
	}
	if starting.startupHeight != 25 {
		t.Errorf("startupHeight is %d, expected 25", starting.startupHeight)
	}
}
