package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	signingDirectory = "signing"
	fixtureEra       = 2
)

// testHost is the transport and listener of validator 0. It keeps the last message of each kind.
type testHost struct {
	NoListener
	sent         map[wire.Kind][]byte
	penaltyCount int
	identity     transport.Identity
	generation   uint64
	// standbys maps the PeerID of each connected standby to its validator.
	standbys map[transport.PeerID]transport.PeerID
}

func (h *testHost) Send(_ transport.PeerID, _ transport.Lane, encoded []byte) {
	h.sent[encoded[0]] = encoded
}
func (h *testHost) Penalize(transport.PeerID, error)           { h.penaltyCount++ }
func (*testHost) PauseReading(transport.PeerID, time.Duration) {}
func (*testHost) GetUnsentBytes(transport.PeerID) int          { return 0 }

func (*testHost) IsConnected(transport.PeerID) bool { return true }
func (*testHost) BanPeer(transport.PeerID)          {}

func (h *testHost) SetIdentity(own transport.Identity)       { h.identity = own }
func (*testHost) SetNetwork(*chain.Network)                  {}
func (*testHost) SetLeaseHolders([]transport.Identity)       {}
func (*testHost) IsStandbyAt(transport.PeerID) bool          { return false }
func (*testHost) ReachesOnlyStandby(transport.PeerID) bool   { return false }
func (*testHost) ReplacePeer(transport.PeerID)               {}
func (*testHost) GetInitialWindowBytes(transport.PeerID) int { return 0 }

func (*testHost) MeasureRoundTrip(transport.PeerID) (time.Duration, bool) { return 0, false }
func (*testHost) GetDatagramLossRate() float64                            { return 0 }
func (h *testHost) GetConnectionGeneration(transport.PeerID) uint64       { return h.generation }
func (*testHost) GetConnectionKey(transport.PeerID) []byte                { return nil }

func (h *testHost) FindStandbyValidator(peer transport.PeerID) (transport.PeerID, bool) {
	validator, isStandby := h.standbys[peer]
	return validator, isStandby
}

// newConfig returns the configuration of validator 0, with a store up to height and no signing state.
func newConfig(t testing.TB, blocks *blockstoretest.Chain, height chain.Height) (Config, *testHost) {
	node, host, signer := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}, &testHost{sent: map[wire.Kind][]byte{}}, testkit.NewSigner(0)
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(height))
	epochs, err := epochstore.Open(node.FS, "epochs", blocks.Network, testkit.Verifier{})
	testutil.RequireNoError(t, err)
	return Config{
		HasNextKey:  func(*chain.Network) bool { return false },
		Epochs:      epochs,
		GetWallTime: func() chain.Timestamp { return testkit.StartTime },
		Network:     blocks.Network, PublicKey: signer.PublicKey, Signer: signer, Verifier: testkit.Verifier{}, FS: node.FS, Directory: signingDirectory,
		Store: node.Store, Application: node.App, Transport: host, Connections: host, Listener: host,
		Reads: freshness.NoReads{}, NewWorker: NewInlineWorker, Profiler: NoProfiler{}, QueueObserverWork: RunWorkInline,
		Threshold: chain.NetworkThreshold, Timing: consensus.GetDefaultTiming(), Logger: slog.New(slog.DiscardHandler),
	}, host
}

// createLog writes the log of a key's first home, which owns the wildcard lease.
func createLog(t testing.TB, config Config, state logState) {
	testutil.RequireNoError(t, wal.CreateLog(config.FS, signingDirectory,
		state.encodeEraRecord(config.Network, config.PublicKey), encodeHomeRecord(signing.NewFirstHome(), logIdentity{})))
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

// startupFixture is validator 0 of four, which starts in fixtureEra.
type startupFixture struct {
	*Replica
	t *testing.T
}

func newStartupFixture(t *testing.T, hasLog bool) startupFixture {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	if hasLog {
		createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	}
	return startupFixture{openReplica(t, config), t}
}

// newSigningFixture returns a validator that has resumed the wildcard lease and has signed a unit.
func newSigningFixture(t *testing.T) startupFixture {
	f := newStartupFixture(t, true)
	if f.completeStartup(); !f.signing.HasSigned() {
		t.Fatalf("the validator has not signed: %+v", f.GetLeaseStatus())
	}
	return f
}

// completeStartup delivers the responses of peers that hold no lease, and lets the core run.
func (f startupFixture) completeStartup() {
	f.deliverResponses(nil, 1, 2, 3)
	f.advanceTime(time.Minute)
	f.advanceTime(time.Minute)
}

// restartProcess opens the log again after a power loss, with an intact block store.
func (f startupFixture) restartProcess() startupFixture {
	config, _ := newConfig(f.t, blockstoretest.NewChain(f.t, 4, 20, 1), 20)
	f.config.FS.(*memfs.FS).Crash()
	config.FS, config.Seed = f.config.FS, f.config.Seed+1
	return startupFixture{openReplica(f.t, config), f.t}
}

func (f startupFixture) getHost() *testHost { return f.config.Connections.(*testHost) }

func (f startupFixture) deliverResponses(header *chain.Header, peers ...transport.PeerID) {
	for _, peer := range peers {
		encoded := wire.Encode(fixtureEra, &wire.StartupResponse{Nonce: f.startup.nonce, Header: header})
		testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, encoded))
		f.advanceTime(0)
	}
}

func (f startupFixture) advanceTime(duration time.Duration) {
	_, err := f.Advance(f.now + duration)
	testutil.RequireNoError(f.t, err)
}

func (f startupFixture) signOwnHeader(era chain.Era) *chain.Header {
	return testkit.NewCertificate(f.config.Network, era, chain.Commit{}, 1).Headers[0]
}
