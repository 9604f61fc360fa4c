package catchup

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// currentDistance is the number of missing blocks up to which a node counts as current.
	currentDistance = 16
	// A follower polls at an interval that doubles while nothing is new.
	minPollInterval = 40 * time.Millisecond
	maxPollInterval = 320 * time.Millisecond
	// probeInterval is the time between a follower's questions for all peers' ranges, until it is current.
	probeInterval = time.Second
)

// errUnavailable reports a response that is valid but lacks the requested data.
var errUnavailable = errors.New("peer does not hold the data")

// ClientConfig configures a Client.
type ClientConfig struct {
	Network   *chain.Network
	Self      transport.PeerID
	Verifier  chain.Verifier
	Store     *blockstore.Store
	Executor  application.Executor
	Transport transport.Transport
	Seed      uint64
	// Follow keeps the client active for ever, as an observer needs.
	Follow bool
	Logger *slog.Logger
	// FindHeldBlock, if set, returns the ancestor at height of a certified block with its payload, or nil.
	FindHeldBlock func(certified *chain.Block, height chain.Height) (*chain.Block, []byte)
}

// Progress describes a running catch-up.
type Progress struct {
	// Phase is blocks or snapshot.
	Phase string
	// TargetHeight is the highest block that a certificate has proven.
	Height, TargetHeight                chain.Height
	RestoredChunkCount, TotalChunkCount int
	// IsCurrent is set in a follower that is at most a few blocks behind most of its peers.
	IsCurrent bool
}

// Client fetches, checks and executes certified blocks. The replica's goroutine calls all methods.
type Client struct {
	config        ClientConfig
	random        *rand.Rand
	now, deadline time.Duration

	peers   []peerState
	pending []pendingRequest
	lastID  uint32
	// expired holds the latest requests that timed out, so that late responses count in their peers' latency.
	expired []pendingRequest
	timeout time.Duration
	// answeredAt is the time of the last useful response, and silentCount the timeouts since.
	answeredAt  time.Duration
	silentCount int
	// refusalCount is the number of responses without valid data since answeredAt.
	refusalCount int
	// fallbackPeer is the last peer that served data, or noPeer if it has failed since.
	fallbackPeer transport.PeerID

	isActive, isCurrent bool
	// target is the latest verified checkpoint, or nil.
	target *chain.Checkpoint
	// latestSnapshot is the certified commit that names the highest snapshot.
	latestSnapshot chain.Commit
	// isNearEnd is set if the last request for commits found few new ones.
	isNearEnd       bool
	pollAt, probeAt time.Duration
	pollInterval    time.Duration

	blockState
	snapshotState
	pacingState
	backfillAt time.Duration
	// restoreCount is the number of completed restores since the node was last current. Each doubles the distance
	// for the next, or a node whose restores outlast snapshotDistance intervals would repeat them for ever.
	restoreCount int
}

// NewClient returns an inactive client.
func NewClient(config ClientConfig) *Client {
	return &Client{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), timeout: minRequestTimeout, fallbackPeer: noPeer,
		peers: make([]peerState, config.Network.Validators.Len()), blockState: blockState{averageRecordSize: initialRecordSize},
	}
}

// Start activates the client until the store holds target, which is verified or
// nil, and most certified blocks after it. It may be called again with a later target.
func (c *Client) Start(now time.Duration, target *chain.Checkpoint) {
	if c.now = now; !c.isActive {
		c.startPacing()
	}
	c.isActive, c.isNearEnd, c.pollAt = true, false, now
	c.raiseTarget(c.config.Store.GetLatestCheckpoint())
	c.raiseTarget(target)
}

func (c *Client) raiseTarget(checkpoint *chain.Checkpoint) {
	if checkpoint != nil && (c.target == nil || checkpoint.Block.Era > c.target.Block.Era) {
		if c.target = checkpoint; checkpoint.Certificate.Commit.SnapshotHeight > c.latestSnapshot.SnapshotHeight {
			c.latestSnapshot = checkpoint.Certificate.Commit
		}
	}
}

// IsActive reports whether the client may append to the store. Nothing else may while it is.
func (c *Client) IsActive() bool { return c.isActive }

// GetProgress returns the current Progress.
func (c *Client) GetProgress() Progress {
	progress := Progress{Phase: "blocks", Height: c.config.Store.GetLastCommit().Height, TargetHeight: c.getProvenCommit().Height, IsCurrent: c.isCurrent}
	if c.target != nil {
		progress.TargetHeight = max(progress.TargetHeight, c.target.Block.Height)
	}
	if c.snapshot != nil {
		progress.Phase, progress.TotalChunkCount, progress.RestoredChunkCount = "snapshot", c.chunkCount, c.chunkCount-len(c.missingChunks)
	}
	return progress
}

// hasReached reports whether deadline has passed, and otherwise schedules the next Advance no later than it.
func (c *Client) hasReached(deadline time.Duration) bool {
	if c.now >= deadline {
		return true
	}
	c.deadline = min(c.deadline, deadline)
	return false
}

// HandleMessage takes one response. Call Advance afterwards. An error is fatal.
func (c *Client) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	if c.now = now; int(peer) >= len(c.peers) || (!c.isActive && len(c.pending) == 0) {
		return nil
	}
	answer, err := decodeResponse(c.config.Network, encoded)
	if err != nil {
		c.rejectPeer(peer, err)
		return nil
	}
	state := &c.peers[peer]
	state.hasAdvanced = state.hasAdvanced || (state.hasAnswered && answer.last > state.last)
	state.hasAnswered, state.hasClaim, state.earliest, state.last = true, true, answer.earliest, answer.last
	c.updateClaimedHeight()
	isAnswered := func(pending pendingRequest) bool {
		return pending.id == answer.id && pending.peer == peer && pending.query == answer.query
	}
	position := slices.IndexFunc(c.pending, isAnswered)
	if position < 0 {
		if late := slices.IndexFunc(c.expired, isAnswered); late >= 0 {
			c.recordLatency(c.expired[late])
			c.expired = slices.Delete(c.expired, late, late+1)
		}
		return nil
	}
	asked := c.takeRequest(position)
	switch err := c.handleResponse(asked.request, answer); {
	case err == nil:
		c.recordLatency(asked)
		state.avoidance, c.answeredAt, c.silentCount, c.refusalCount, c.fallbackPeer = 0, now, 0, 0, peer
		return nil
	case errors.Is(err, errUnavailable):
		// This wait does not double, or the peer's snapshot would be replaced before each next request.
		state.avoidUntil = max(state.avoidUntil, now+minAvoidance)
	case errors.Is(err, chain.ErrInvalid):
		c.rejectPeer(peer, err)
	default:
		return err
	}
	c.refusalCount++
	c.dropFallbackPeer(peer)
	c.noteFailure(asked.request)
	return nil
}

func (c *Client) rejectPeer(peer transport.PeerID, cause error) {
	c.avoidPeer(peer, maxAvoidance)
	c.config.Transport.Penalize(peer, fmt.Errorf("catch-up response: %w", cause))
}

// handleResponse returns errUnavailable, an error that wraps chain.ErrInvalid, or a fatal one.
func (c *Client) handleResponse(asked request, answer *response) error {
	if checkpoint := answer.checkpoint; checkpoint != nil && (c.target == nil || checkpoint.Block.Era > c.target.Block.Era) {
		if _, err := checkpoint.Verify(c.config.Network, c.config.Verifier); err != nil {
			return err
		}
		c.raiseTarget(checkpoint)
	}
	// A peer that lacks the requested data, or has a later snapshot, sends its latest certificate, which names a snapshot that it serves.
	if hint := answer.certificate; hint != nil && len(answer.commits) == 0 && asked.query != queryBackfill {
		if hint.Commit.SnapshotHeight > c.latestSnapshot.SnapshotHeight {
			if _, err := hint.Verify(c.config.Network, c.config.Verifier); err != nil {
				return err
			}
			c.latestSnapshot = hint.Commit
		}
		if asked.query != queryChunk {
			return errUnavailable
		}
	}
	switch asked.query {
	case queryCommits:
		return c.handleCommits(asked, answer)
	case queryBlocks:
		return c.handleBlocks(asked, answer)
	case queryBackfill:
		if c.snapshot != nil {
			return c.handleRedoBlocks(asked, answer)
		}
		return c.handleBackfill(asked, answer)
	case queryManifest:
		return c.handleManifest(answer)
	}
	return c.handleChunk(asked, answer)
}

func (c *Client) noteFailure(failed request) {
	switch failed.query {
	case queryCommits, queryBlocks:
		if c.isForNextBlock(failed) {
			c.blockFailureCount++
		}
	case queryManifest, queryChunk:
		c.snapshotFailureCount++
	case queryBackfill:
		if c.snapshot != nil {
			c.snapshotFailureCount++
		} else {
			c.backfillAt = c.now + backfillRetryInterval
		}
	}
}

// Advance executes blocks and sends requests, and returns the time at which it
// must be called again. An inactive client only fills an archive's gaps. An error is fatal.
func (c *Client) Advance(now time.Duration) (time.Duration, error) {
	c.now, c.deadline = now, noDeadline
	c.expireRequests()
	if c.isActive {
		if err := c.advanceActive(); err != nil {
			return 0, err
		}
	}
	if !c.isActive || c.isCurrent {
		c.requestBackfill()
	}
	return c.deadline, nil
}

func (c *Client) advanceActive() error {
	if err := c.executeBlocks(); err != nil {
		return err
	}
	if err := c.executeLocalBlocks(); err != nil {
		return err
	}
	if err := c.advanceSnapshot(); err != nil || c.snapshot != nil {
		return err
	}
	store := c.config.Store
	if held := store.GetLatestCheckpoint(); c.target != nil && c.target.Block.Height <= store.GetLastCommit().Height && (held == nil || held.Block.Era < c.target.Block.Era) {
		if err := store.SaveCheckpoint(c.target); err != nil {
			return fmt.Errorf("save the checkpoint of era %d: %w", c.target.Block.Era, err)
		}
	}
	hasTarget := c.target == nil || c.target.Block.Height <= store.GetLastCommit().Height
	if c.config.Follow {
		c.updateIsCurrent(hasTarget)
	} else if hasTarget && ((c.isNearEnd && len(c.queue) == 0) || c.blockFailureCount >= maxOptionalFailures) {
		// The blocks after the target are optional, since the core fetches whatever is left.
		c.cancelRequests(queryCommits, queryBlocks)
		c.isActive, c.queue, c.blockFailureCount, c.restoreCount = false, nil, 0, 0
		return nil
	}
	c.requestBlocks()
	// After a short chain, its blocks come first. Otherwise a validator would follow for ever.
	if len(c.queue) < targetCommitCount && (!c.isNearEnd || len(c.queue) == 0) && !c.isPending(queryCommits) && c.hasReached(c.pollAt) {
		asked := request{query: queryCommits, height: c.getProvenCommit().Height + 1}
		if c.target != nil {
			asked.argument = uint64(c.target.Block.Era) + 1
		}
		c.sendRequest(asked)
	}
	return nil
}

// updateIsCurrent requires that most connected weight claims a height near the follower's. A follower has few
// peers, which may all have old disks or be cut off. So their heights must also rise, unless more than
// a third of the total weight agrees, which includes a signer of every certificate.
func (c *Client) updateIsCurrent(hasTarget bool) {
	progress := c.GetProgress()
	if progress.TargetHeight > progress.Height+4*currentDistance {
		c.isCurrent = false
	}
	if c.isCurrent || !hasTarget || !c.isNearEnd {
		return
	}
	mustProbe := c.hasReached(c.probeAt)
	validators := c.config.Network.Validators
	// totalAgreeingWeight includes the peers that are no longer connected.
	var connectedWeight, agreeingWeight, advancingWeight, totalAgreeingWeight chain.Weight
	for index, weight := range validators.Weights {
		peer, state := transport.PeerID(index), &c.peers[index]
		isConnected := c.isConnected(peer)
		if isConnected {
			if connectedWeight += weight; mustProbe {
				state.hasClaim = false
				c.config.Transport.Send(peer, transport.LaneBulk, request{query: queryRange}.encodeMessage())
			}
		}
		if !state.hasClaim || state.last > progress.Height+currentDistance {
			continue
		}
		if totalAgreeingWeight += weight; isConnected {
			if agreeingWeight += weight; state.hasAdvanced {
				advancingWeight += weight
			}
		}
	}
	c.isCurrent = 2*advancingWeight > connectedWeight || (2*agreeingWeight > connectedWeight && validators.ExceedsOneThird(totalAgreeingWeight))
	if c.isCurrent {
		c.restoreCount = 0
	}
	if mustProbe {
		c.probeAt = c.now + probeInterval
		c.hasReached(c.probeAt)
	}
}
