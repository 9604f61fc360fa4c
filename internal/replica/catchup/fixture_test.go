package catchup

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// roundTrip is the virtual time from a request to its response.
const roundTrip = 100 * time.Millisecond

const tickInterval = 10 * time.Millisecond

// behavior may modify a correct response. It returns the delay of the response, or noDeadline to drop it.
type behavior func(requested request, sent *response) time.Duration

type delivery struct {
	at      time.Duration
	peer    transport.PeerID
	encoded []byte
}

// fixture connects one client, validator 0, to the other validators in virtual time.
type fixture struct {
	t      *testing.T
	node   *blockstoretest.Node
	client *Client
	// sources and behaviors are indexed by peer. A peer without a source is disconnected.
	sources   []*blockstoretest.Node
	behaviors []behavior
	servers   map[transport.PeerID]*Server
	// sourceExecutor, if set, replaces the application of every source.
	sourceExecutor application.Executor
	// bytesPerSecond, if not 0, limits the client's downlink, which is busy until linkFreeAt.
	bytesPerSecond int
	linkFreeAt     time.Duration

	now           time.Duration
	deliveries    []delivery
	requestCounts [queryCount]int
	receivedBytes int
	penalized     map[transport.PeerID]bool
}

func openNode(t testing.TB, node blockstoretest.Node, height chain.Height) *blockstoretest.Node {
	t.Helper()
	node.FS = memfs.New(1)
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(height))
	return &node
}

// newFixture returns a started client on node whose peers all serve from source.
func newFixture(t *testing.T, node, source *blockstoretest.Node, seed uint64) *fixture {
	count := node.Chain.Network.Validators.Len()
	f := &fixture{t: t, node: node, sources: slices.Repeat([]*blockstoretest.Node{source}, count), behaviors: make([]behavior, count), penalized: map[transport.PeerID]bool{}}
	f.startClient(seed, false, source.Store.GetLatestCheckpoint())
	return f
}

func (f *fixture) startClient(seed uint64, follows bool, target *chain.Checkpoint) {
	f.servers = map[transport.PeerID]*Server{}
	f.deliveries, f.client = nil, NewClient(ClientConfig{
		Network: f.node.Chain.Network, Verifier: testkit.Verifier{}, Store: f.node.Store, Executor: f.node.GetExecutor(),
		Transport: f, Seed: seed, Follow: follows, Logger: slog.New(slog.DiscardHandler),
	})
	f.client.Start(f.now, target)
}

func (f *fixture) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	requested, err := decodeRequest(encoded)
	testutil.RequireNoError(f.t, err)
	f.requestCounts[requested.query]++
	source := f.sources[peer]
	if source == nil {
		return
	}
	if server := f.servers[peer]; server == nil || server.store != source.Store {
		f.servers[peer] = newServer(source, cmp.Or(f.sourceExecutor, application.Executor(source.App)), serverLink{f, peer})
	}
	f.servers[peer].HandleMessage(f.now, 0, encoded)
}

func newServer(source *blockstoretest.Node, snapshots application.Executor, link transport.Transport) *Server {
	return NewServer(ServerConfig{
		CheckFlood:     func(time.Duration, transport.PeerID) bool { return false },
		GetReadBarrier: func() chain.Height { return 0 }, IsInService: func() bool { return true },
		Store: source.Store, Executor: snapshots, Transport: link,
		Scheduler: scheduler.New(source.Chain.Network.Validators.Weights, link),
	})
}

// serverLink is the transport of the server of peer.
type serverLink struct {
	*fixture
	peer transport.PeerID
}

func (serverLink) IsConnected(transport.PeerID) bool { return true }

func (l serverLink) Send(_ transport.PeerID, _ transport.Lane, encoded []byte) {
	f, peer, arrival := l.fixture, l.peer, l.now+roundTrip
	sent, err := decodeResponse(f.node.Chain.Network, encoded)
	testutil.RequireNoError(f.t, err)
	if f.behaviors[peer] != nil {
		arrival += f.behaviors[peer](sent.request, sent)
	}
	if arrival >= noDeadline {
		return
	}
	encoded = sent.encodeMessage()
	if f.bytesPerSecond != 0 {
		arrival = max(arrival, f.linkFreeAt) + time.Duration(len(encoded))*time.Second/time.Duration(f.bytesPerSecond)
		f.linkFreeAt = arrival
	}
	f.deliveries = append(f.deliveries, delivery{arrival, peer, encoded})
	slices.SortStableFunc(f.deliveries, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
}

func (f *fixture) PauseReading(transport.PeerID, time.Duration) {}
func (f *fixture) GetUnsentBytes(transport.PeerID) int          { return 0 }
func (f *fixture) IsConnected(peer transport.PeerID) bool       { return f.sources[peer] != nil }
func (f *fixture) Penalize(peer transport.PeerID, _ error)      { f.penalized[peer] = true }
func (f *fixture) BanPeer(peer transport.PeerID)                { f.t.Errorf("peer %d was blocked", peer) }

// runUntil calls the client only at its deadlines and after messages. It returns the
// client's fatal error, and fails if isDone is still false after timeout of virtual time.
func (f *fixture) runUntil(timeout time.Duration, isDone func() bool) error {
	f.t.Helper()
	for end, clientDeadline := f.now+timeout, f.now; ; {
		var err error
		if f.now >= clientDeadline {
			clientDeadline, err = f.client.Advance(f.now)
		}
		deadline := clientDeadline
		if err != nil || isDone() {
			return err
		}
		for _, peer := range slices.Sorted(maps.Keys(f.servers)) {
			deadline = min(deadline, f.servers[peer].Advance(f.now))
		}
		// isDone may depend on the time, and may extend the chain.
		deadline = min(deadline, f.now+tickInterval)
		if len(f.deliveries) != 0 {
			deadline = min(deadline, f.deliveries[0].at)
		}
		if f.now = max(deadline, f.now+time.Microsecond); f.now > end {
			f.t.Fatalf("not done after %v: progress %+v, requests by query %v", timeout, f.client.GetProgress(), f.requestCounts)
		}
		for ; len(f.deliveries) != 0 && f.deliveries[0].at <= f.now; f.deliveries = f.deliveries[1:] {
			clientDeadline = f.now
			f.receivedBytes += len(f.deliveries[0].encoded)
			if err := f.client.HandleMessage(f.now, f.deliveries[0].peer, f.deliveries[0].encoded); err != nil {
				return err
			}
		}
	}
}

// isFinished reports whether the client is inactive and an archive has no gap.
func (f *fixture) isFinished() bool {
	return !f.client.IsActive() && (!f.node.Archive || f.node.Store.GetEarliestHeight() == 1)
}

// requireCaughtUp runs until isFinished, and checks the store and that no correct peer was penalized.
func (f *fixture) requireCaughtUp(timeout time.Duration) {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.runUntil(timeout, f.isFinished))
	f.node.RequireConsistent(f.t)
	expected := chain.Height(len(f.node.Chain.Records)-1) / blockstoretest.EraLength * blockstoretest.EraLength
	if checkpoint := f.node.Store.GetLatestCheckpoint(); checkpoint == nil || checkpoint.Block.Height != expected {
		f.t.Fatalf("store at height %d lacks the checkpoint at height %d", f.node.GetHeight(), expected)
	}
	for peer := range f.penalized {
		if f.behaviors[peer] == nil {
			f.t.Fatalf("correct peer %d was penalized", peer)
		}
	}
}

// setHostileThird gives behavior to every third peer.
func (f *fixture) setHostileThird(hostile behavior) {
	for peer := 1; peer < len(f.behaviors); peer += 3 {
		f.behaviors[peer] = hostile
	}
}
