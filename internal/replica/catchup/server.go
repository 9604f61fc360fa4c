package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// noDeadline means that only a message can create work.
	noDeadline = time.Duration(math.MaxInt64 / 2)
	// indexReadCost is charged for each read that rebuilds a segment's index or gets one commit.
	indexReadCost = scheduler.DiskReadCost
	// readBytesPerCost is the number of bytes that are read and not sent for the cost of one that is sent.
	readBytesPerCost = 8
	// minChunkCost is the least that a chunk is charged, because a short difference takes a scan of the whole chunk.
	minChunkCost = 64 << 10
	// recentBlockCount is the number of blocks at the end of the chain that are no backlog.
	recentBlockCount = 128
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Store     *blockstore.Store
	Executor  application.Executor
	Transport transport.Transport
	Scheduler *scheduler.Scheduler
	// GetReadBarrier returns the least height that a response to queryRange claims. The latest
	// certificate of a restarted validator can be below what a follower has already reported.
	GetReadBarrier func() chain.Height
	// IsInService reports whether the node takes transfers, which a response to queryCommits states.
	IsInService func() bool
	// CheckFlood counts a request of peer, and reports whether it must be dropped.
	CheckFlood func(now time.Duration, peer transport.PeerID) bool
}

// subscriber is a peer that gets each new certificate with its blocks.
type subscriber struct {
	peer transport.PeerID
	// next has the first height and the first checkpoint era that the peer lacks.
	next request
	// credit is the number of bytes that the peer accepts. The last push may exceed it.
	credit int
	// isQueued is set while a push waits in the scheduler.
	isQueued bool
}

// Server responds to catch-up requests and pushes blocks to subscribers, when the
// scheduler allows. One goroutine, which need not be the replica's, calls all methods.
type Server struct {
	config ServerConfig
	responder
	// subscribers has at most one entry per peer.
	subscribers []*subscriber
	chainRate   chainRateMeter
}

// NewServer returns an idle server.
func NewServer(config ServerConfig) *Server {
	chainRate := chainRateMeter{appendedBytes: config.Store.GetAppendedBytes()}
	return &Server{config: config, responder: newResponder(config.Store, config.Executor), chainRate: chainRate}
}

// HandleMessage takes one request. Call Advance afterwards.
func (s *Server) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) {
	if s.config.CheckFlood(now, peer) {
		return
	}
	received, err := decodeRequest(encoded)
	if err != nil {
		s.config.Transport.Penalize(peer, err)
		return
	}
	isSender := func(other *subscriber) bool { return other.peer == peer }
	switch received.query {
	case querySubscribe:
		s.subscribers = slices.DeleteFunc(s.subscribers, isSender)
		if received.height != 0 {
			s.subscribers = append(s.subscribers, &subscriber{peer: peer, next: received})
		}
	case queryCredit:
		if index := slices.IndexFunc(s.subscribers, isSender); index >= 0 {
			credited := s.subscribers[index]
			credited.credit = min(credited.credit+int(min(received.argument, math.MaxInt32)), maxWindowBytes)
		}
	default:
		class := s.selectClass(received)
		retryAfter := s.config.Scheduler.EnqueueResponse(now, peer, class,
			func(maxBytes int) ([]byte, int) { return s.encodeResponse(s.buildResponse(received, maxBytes)) })
		if retryAfter != 0 && s.config.Scheduler.AllowsRefusal(peer, class) {
			s.sendMessage(peer, (&response{request: received, retryAfter: retryAfter}).encodeMessage())
		}
	}
}

func (s *Server) buildResponse(received request, maxBytes int) *response {
	built := s.responder.buildResponse(received, maxBytes)
	if received.query == queryRange {
		built.last = max(built.last, s.config.GetReadBarrier())
	}
	if received.query == queryCommits && !s.config.IsInService() {
		built.content = outOfServiceContent
	}
	return built
}

func (s *Server) selectClass(received request) scheduler.Class {
	lastOldHeight := max(getCertifiedHeight(s.store), recentBlockCount) - recentBlockCount
	if received.query == queryBlocks && received.height <= lastOldHeight {
		return scheduler.ClassBacklog
	}
	return scheduler.ClassCatchUp
}

func (s *Server) sendMessage(peer transport.PeerID, message []byte) {
	s.config.Transport.Send(peer, transport.LaneBulk, message)
}

// encodeResponse also returns the cost of the reads since its last call that the size does not show.
func (s *Server) encodeResponse(built *response) (message []byte, extraCost int) {
	extraCost = indexReadCost*(s.reader.IndexReadCount+len(built.commits)) + s.reader.CommitReadBytes/readBytesPerCost
	s.reader.IndexReadCount, s.reader.CommitReadBytes = 0, 0
	if built.query == queryChunk && len(built.content) != 0 {
		extraCost += max(0, minChunkCost-len(built.content))
	}
	return built.encodeMessage(), extraCost
}

// Advance sends what the scheduler allows, and returns the time at which it
// must be called again. It must also be called after each new certificate, and
// after the replica has queued a response of scheduler.ClassStoredPayload.
func (s *Server) Advance(now time.Duration) time.Duration {
	s.subscribers = slices.DeleteFunc(s.subscribers, func(old *subscriber) bool {
		return !s.config.Transport.IsConnected(old.peer)
	})
	if s.chainRate.addSample(now, s.store.GetLastCommit().Time, s.store.GetAppendedBytes()) {
		s.config.Scheduler.SetChainRate(now, s.chainRate.peakBytesPerSecond)
	}
	deadline := noDeadline
	for _, target := range s.subscribers {
		if target.isQueued || target.credit <= 0 || target.next.height > getCertifiedHeight(s.store) {
			continue
		}
		retryAfter := s.config.Scheduler.EnqueueResponse(now, target.peer, scheduler.ClassCatchUp,
			func(maxBytes int) ([]byte, int) { return s.buildPush(target, maxBytes) })
		target.isQueued = retryAfter == 0
		// One push may not reach the latest certificate.
		deadline = min(deadline, now+retryAfter)
	}
	for _, class := range [...]scheduler.Class{scheduler.ClassStoredPayload, scheduler.ClassCatchUp, scheduler.ClassBacklog} {
		deadline = min(deadline, s.config.Scheduler.SendResponses(now, class, s.sendMessage))
	}
	return deadline
}

func (s *Server) buildPush(target *subscriber, maxBytes int) (message []byte, extraCost int) {
	target.isQueued = false
	if !slices.Contains(s.subscribers, target) {
		return nil, 0
	}
	push := s.buildResponse(target.next, min(maxBytes, target.credit))
	message, extraCost = s.encodeResponse(push)
	target.credit -= len(message)
	if push.checkpoint != nil {
		target.next.argument = uint64(push.checkpoint.Block.Era) + 1
	}
	// A push without commits ends the subscription.
	target.next.height = math.MaxUint64
	if len(push.commits) != 0 {
		target.next.height = push.certificate.Commit.Height + 1
	}
	return message, extraCost
}
