package catchup

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// maxOptionalFailures is the number of failed requests after which a validator that holds its target rejoins.
const maxOptionalFailures = 3

// stallTimeout, after a request's timeout, is the time without a new certificate after which the chain may need this validator.
const stallTimeout = time.Second

// longRoundTrip is about ten of the shortest rounds.
const longRoundTrip = 250 * time.Millisecond

// errUnavailable reports a response that is valid but lacks the requested data.
var errUnavailable = errors.New("peer does not hold the data")

// mode says what the client does with certified blocks.
type mode uint8

const (
	// modeIdle only fills gaps.
	modeIdle mode = iota
	// modeExecuting fetches and executes blocks. An observer never leaves it.
	modeExecuting
	// modePrefetching follows modeExecuting while the validator fetches the era's units. The
	// core executes the blocks, with payloads from the queue. If the era ends first, the queue
	// holds all of its blocks, and the validator joins the next era at its start.
	modePrefetching
	// modeMonitoring only polls, to measure whether the core keeps up with the live broadcasts.
	modeMonitoring
)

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
	// HasUpstreams is that of replica.Config.
	HasUpstreams bool
	Logger       *slog.Logger
	// FindHeldBlock, if set, returns the ancestor at height of a certified block with its payload, or nil.
	FindHeldBlock func(certified *chain.Block, height chain.Height) (*chain.Block, []byte)
	// GetReportedHeight, if set, returns the highest block that the node may have reported as final.
	GetReportedHeight func() chain.Height
	// EstimateLiveBytes, if set, returns the size of the live broadcast of a block of blockBytes.
	EstimateLiveBytes func(blockBytes int) int
	// QueryEpoch, if set, is called for a peer whose response needs an unknown epoch, since its notice may be lost.
	QueryEpoch func(peer transport.PeerID)
	// ReplacePeer, if set, may close a follower's connection to peer in favor of one to another validator.
	ReplacePeer func(peer transport.PeerID)
}

// Progress describes a running catch-up.
type Progress struct {
	// Phase is blocks or snapshot.
	Phase string
	// TargetHeight is the highest block that a certificate has proven.
	Height, TargetHeight                chain.Height
	RestoredChunkCount, TotalChunkCount int
	// WindowBytes is the limit on the bytes in transit, and QueuedBytes the size of the blocks that wait for execution.
	WindowBytes, QueuedBytes int
	// IsCurrent is set in a follower that has reached the heights of its peers and keeps up with them.
	IsCurrent bool
}

// Client fetches, checks and executes certified blocks. The replica's goroutine calls all methods.
type Client struct {
	config        ClientConfig
	executor      executor.Executor
	now, deadline time.Duration
	mode          mode
	peers         []peerState
	// fallback is config.Transport.
	fallback *fallbackTransport
	// target is the latest verified checkpoint, or nil.
	target *chain.Checkpoint
	// earlierTarget is nil, or a former target that the store had not reached when a later one replaced it.
	earlierTarget *chain.Checkpoint
	// latestSnapshot is the certified commit that names the highest snapshot.
	latestSnapshot chain.Commit
	// restoreCount is the number of completed restores since the node was last current. Each doubles the distance
	// for the next, or a node whose restores outlast snapshotDistance intervals would repeat them for ever.
	restoreCount int
	// hasPassedProbe outlives a join, until the broadcasts show that the link does not suffice.
	hasPassedProbe bool
	// postponedJoinCount is the number of calls of PostponeJoin.
	postponedJoinCount int
	// provenAt is the time at which the queue last grew.
	provenAt time.Duration
	eras     eraDurationEstimator

	requestState
	blockState
	subscriptionState
	lagState
	peerServiceState
	joinState
	snapshotState
	backfillState
}

// NewClient returns an idle client.
func NewClient(config ClientConfig) *Client {
	fallback := &fallbackTransport{Transport: config.Transport, self: config.Self, observer: noPeer}
	config.Transport = fallback
	c := &Client{
		config: config, fallback: fallback, executor: executor.New(config.Executor, config.Store),
		peers: make([]peerState, config.Network.Validators.Len()),
	}
	c.averageRecordSize, c.source, c.fasterPeer = initialRecordSize, noPeer, noPeer
	c.lastPolledPeer = noPeer
	c.initializeRequests()
	return c
}

// SetNetwork takes a later epoch. The client verifies no certificate beyond the one that it has.
func (c *Client) SetNetwork(network *chain.Network) {
	c.config.Network = network
	c.peers = append(c.peers, make([]peerState, network.Validators.Len()-len(c.peers))...)
	for _, source := range c.listRequesters() {
		source.SetWeights(SelectPeerWeights(network.Validators, c.config.HasUpstreams))
	}
}

// Start makes the client execute blocks until the store holds target, which is verified
// or nil, and has reached the peers' latest certificate. It may be called again with a later target.
func (c *Client) Start(now time.Duration, target *chain.Checkpoint) {
	c.now, c.mode = now, modeExecuting
	c.raiseTarget(c.config.Store.GetLatestCheckpoint())
	c.raiseTarget(target)
	c.dropExecutedBlocks()
	c.pollAt = now
}

// IsChainGrowing reports whether the client has just received a new certificate.
func (c *Client) IsChainGrowing() bool {
	return c.provenAt != 0 && c.now < c.provenAt+stallTimeout+c.polls.GetTimeout()
}

// AssistCore makes a client that does not execute blocks measure the lag of the core. It also fetches the
// payloads unless the core gets them live, since a narrow link cannot carry both. Over a long round trip
// it does so anyway: broadcasts then arrive many rounds out of order, and the core fetches too slowly.
func (c *Client) AssistCore(isSubscribed bool) {
	switch {
	case c.mode == modeExecuting:
	case !isSubscribed || c.roundTrip > longRoundTrip:
		c.mode = modePrefetching
	case c.mode != modeMonitoring:
		c.mode = modeMonitoring
		c.raiseTarget(c.config.Store.GetLatestCheckpoint())
		c.cancelSubscription()
		c.cancelRequests(queryBlocks)
	}
}

// FinishAssistance makes an assisting client idle once a poll after the time since has shown that the core keeps up.
func (c *Client) FinishAssistance(since time.Duration) {
	if c.IsAssisting() && c.IsRecent() && c.reached.learnedAt > since && c.lag < maxLiveLag {
		c.becomeIdle()
	}
}

func (c *Client) becomeIdle() {
	c.mode, c.joinState, c.consecutiveBlockFailureCount = modeIdle, joinState{}, 0
	// The link may differ at the next catch-up.
	c.window.fullResponseTime, c.window.peakRate = 0, 0
	for index := range c.peers {
		c.peers[index].outOfServiceUntil = 0
	}
	c.clearQueue()
}

func (c *Client) raiseTarget(checkpoint *chain.Checkpoint) {
	if checkpoint == nil || checkpoint.Block.Era < c.getTargetEra() {
		return
	}
	if c.earlierTarget == nil && c.getTargetHeight() > c.getHeight() {
		c.earlierTarget = c.target
	}
	c.target = checkpoint
	c.eras.recordCheckpoint(checkpoint.Block)
	if commit := checkpoint.Certificate.Commit; commit.SnapshotHeight > c.latestSnapshot.SnapshotHeight {
		c.latestSnapshot = commit
	}
}

// GetTarget returns the latest verified checkpoint, or nil.
func (c *Client) GetTarget() *chain.Checkpoint { return c.target }

// getTargetEra returns the era after the target.
func (c *Client) getTargetEra() chain.Era {
	if c.target == nil {
		return 0
	}
	return c.target.Block.Era + 1
}

func (c *Client) getTargetHeight() chain.Height {
	if c.target == nil {
		return 0
	}
	return c.target.Block.Height
}

func (c *Client) getHeight() chain.Height { return c.config.Store.GetLastCommit().Height }

// IsActive reports whether the client may append to the store. Nothing else may while it is.
func (c *Client) IsActive() bool { return c.mode == modeExecuting }

// IsAssisting reports whether the client runs beside a core that has not kept up for long.
func (c *Client) IsAssisting() bool { return c.mode == modePrefetching || c.mode == modeMonitoring }

// GetProgress returns the current Progress.
func (c *Client) GetProgress() Progress {
	progress := Progress{
		Phase: "blocks", Height: c.getHeight(), TargetHeight: max(c.GetProvenCommit().Height, c.getTargetHeight()),
		WindowBytes: c.window.bytes, QueuedBytes: c.queuedBytes, IsCurrent: c.isCurrent,
	}
	if c.snapshot != nil {
		progress.Phase = "snapshot"
		progress.TotalChunkCount, progress.RestoredChunkCount = c.chunkCount, c.chunkCount-len(c.missingChunks)
	}
	return progress
}

func (c *Client) scheduleAdvance(deadline time.Duration) { c.deadline = min(c.deadline, deadline) }

// HandleConnected records a new connection to peer, which has lost the requests of the old one.
func (c *Client) HandleConnected(peer transport.PeerID) {
	for _, source := range c.listRequesters() {
		source.ResetPeer(peer)
	}
	if peer == c.source {
		c.source = noPeer
	}
	c.claimRequestAt = 0
	if int(peer) < len(c.peers) {
		c.peers[peer].equalClaimCount, c.peers[peer].silentFrom = 0, 0
	}
}

// HandleMessage takes one response or push. Call Advance afterwards. An error is fatal.
func (c *Client) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	c.now = now
	if peer == c.fallback.observer {
		peer = c.config.Self
	}
	if int(peer) >= len(c.peers) {
		return nil
	}
	c.peers[peer].silentFrom = 0
	c.recordAcknowledgments(peer)
	if !c.tryTakeRepeat(peer, readResponseKey(encoded)) && !c.isExpected(peer, encoded) {
		return nil
	}
	received, err := decodeResponse(c.config.Network, encoded)
	if err == nil {
		err = received.checkFields()
	}
	key := received.request
	if errors.Is(err, chain.ErrLaterEpoch) {
		return c.handleUnusableResponse(key, peer, err)
	}
	if err != nil {
		c.penalizePeer(peer, err)
		return nil
	}
	if key.query == queryPadding {
		c.handlePadding(peer, received)
		return nil
	}
	if received.retryAfter != 0 {
		c.recordRefusal(key, peer, received.retryAfter)
		return nil
	}
	c.recordClaim(peer, received)
	if key.query == queryRange {
		return nil
	}
	c.dropExecutedBlocks()
	if err := c.handleResponse(peer, received); err != nil {
		return c.handleUnusableResponse(key, peer, err)
	}
	if c.probe != nil && len(c.probePeers) != 0 {
		c.probe.otherBytes += len(encoded)
	}
	c.recordSuccess(key, peer, len(encoded))
	return nil
}

// handleUnusableResponse returns err if it is fatal, and otherwise counts a failed attempt of the request key.
func (c *Client) handleUnusableResponse(key request, peer transport.PeerID, err error) error {
	if errors.Is(err, chain.ErrLaterEpoch) && c.config.QueryEpoch != nil && peer != c.config.Self {
		c.config.QueryEpoch(peer)
	}
	switch {
	// The replica fetches the later epoch if it exists.
	case errors.Is(err, errUnavailable) || errors.Is(err, chain.ErrLaterEpoch):
		c.recordRefusal(key, peer, unavailableBackoff)
	case errors.Is(err, chain.ErrInvalid):
		c.recordRefusal(key, peer, maxBackoff)
		c.penalizePeer(peer, err)
	default:
		return err
	}
	// A push responds to no request, and its sender chooses how many it sends.
	if key.query == querySubscribe {
		return nil
	}
	// One attempt counts as one failure, however often its peer repeats the response.
	if c.findSentPoll(key, peer) >= 0 {
		c.takeSentPoll(key, peer)
	}
	// Pushes have passed the height of this poll, which all peers may have pruned by now.
	if key.query == queryCommits && key.height <= c.GetProvenCommit().Height {
		c.removeRequest(key)
		return nil
	}
	c.refusalCount++
	if peer == c.holder && c.progressAt != c.now {
		c.holder = noPeer
	}
	c.recordFailure(key)
	return nil
}

// isExpected reports, without decoding its content, whether the client waits for the message encoded.
func (c *Client) isExpected(peer transport.PeerID, encoded []byte) bool {
	switch key := readResponseKey(encoded); key.query {
	case queryRange:
		return c.config.Follow
	case queryPadding:
		return c.isPaddingAwaited(key, peer)
	case querySubscribe:
		if peer == c.source {
			return c.credit > 0
		}
		return peer == c.formerSource && c.formerCredit > 0
	default:
		return c.selectRequester(key).IsAwaited(key, peer) || c.findSentPoll(key, peer) >= 0
	}
}

func (c *Client) penalizePeer(peer transport.PeerID, cause error) {
	if peer == c.source {
		c.cancelSubscription()
	}
	if peer == c.formerSource {
		c.formerCredit = 0
	}
	c.config.Transport.Penalize(peer, fmt.Errorf("catch-up response: %w", cause))
}

// handleResponse returns errUnavailable, an error that wraps chain.ErrInvalid, or a fatal one.
func (c *Client) handleResponse(peer transport.PeerID, received *response) error {
	if checkpoint := received.checkpoint; checkpoint != nil && checkpoint.Block.Era >= c.getTargetEra() {
		if err := c.config.Network.VerifyCheckpoint(checkpoint, c.config.Verifier); err != nil {
			return err
		}
		c.raiseTarget(checkpoint)
	}
	// A peer that lacks the requested data, or has a later snapshot, sends
	// its latest certificate, which names a snapshot that it serves.
	if hint := received.certificate; hint != nil && len(received.commits) == 0 && received.query != queryBackfill {
		if hint.Commit.SnapshotHeight > c.latestSnapshot.SnapshotHeight {
			if err := c.config.Network.VerifyCertificate(hint, c.config.Verifier); err != nil {
				return err
			}
			c.latestSnapshot, c.holder, c.progressAt = hint.Commit, peer, c.now
		}
		if received.query != queryChunk {
			return errUnavailable
		}
	}
	switch received.query {
	case queryCommits:
		return c.handlePoll(peer, received)
	case querySubscribe:
		if peer != c.source {
			return c.handleFormerPush(received)
		}
		return c.handlePush(received)
	case queryBlocks:
		return c.handleBlocks(received)
	case queryBackfill:
		if c.snapshot != nil {
			return c.handleRedoBlocks(received)
		}
		return c.handleBackfill(received)
	case queryManifest:
		return c.handleManifest(received)
	case queryChunk:
		return c.handleChunk(received)
	}
	return nil
}

// Advance executes blocks and sends requests, and returns the time at which it
// must be called again. An error is fatal.
func (c *Client) Advance(now time.Duration) (time.Duration, error) {
	c.now, c.deadline = now, noDeadline
	if wasDue, err := c.config.Store.MergeDueFile(); err != nil {
		return 0, err
	} else if wasDue {
		c.checkedGaps = nil
		c.scheduleAdvance(now)
	}
	if c.mode == modeExecuting {
		if err := c.advanceExecution(); err != nil {
			return 0, err
		}
	}
	if c.mode != modeIdle && c.snapshot == nil {
		c.dropExecutedBlocks()
		c.measureLag()
		if c.mode != modeMonitoring {
			c.requestBlocks()
			c.failUnacknowledgedRanges()
			c.repeatStalledRange()
		}
		c.advanceSubscription()
	}
	// Only the gaps of an archive are long enough to delay the blocks.
	if c.mode != modeExecuting || c.isCurrent || (c.snapshot == nil && !c.config.Store.IsArchive()) {
		c.requestBackfill()
	}
	c.sendDueRequests()
	return c.deadline, nil
}

func (c *Client) advanceExecution() error {
	if c.snapshot == nil {
		if err := c.executeBlocks(); err != nil {
			return err
		}
	}
	if err := c.advanceSnapshot(); err != nil || c.snapshot != nil {
		return err
	}
	hasTarget := c.getTargetHeight() <= c.getHeight()
	if err := c.saveReachedTarget(); err != nil {
		return err
	}
	c.measureLag()
	if c.config.Follow {
		c.updateIsCurrent()
	} else if hasTarget {
		c.advanceJoin()
	}
	return nil
}

// saveReachedTarget saves the target once the store holds it. A validator that stays behind never
// reaches that, but replaces its log only at a saved checkpoint, so it saves earlierTarget instead.
func (c *Client) saveReachedTarget() error {
	store, reached := c.config.Store, c.target
	if c.getTargetHeight() > c.getHeight() {
		if reached = c.earlierTarget; reached == nil || reached.Block.Height > c.getHeight() {
			return nil
		} else if c.config.Follow || !store.HasBlock(reached.Block.Height) {
			reached = nil
		}
	}
	c.earlierTarget = nil
	if held := store.GetLatestCheckpoint(); reached == nil || (held != nil && held.Block.Era >= reached.Block.Era) {
		return nil
	}
	if err := store.SaveCheckpoint(reached); err != nil {
		return fmt.Errorf("save the checkpoint of era %d: %w", reached.Block.Era, err)
	}
	return nil
}

func (c *Client) hasConnectedPeer() bool {
	for index := range c.peers {
		if c.isConnected(transport.PeerID(index)) {
			return true
		}
	}
	return false
}
