package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// noDeadline means that only a message can create work.
	noDeadline = time.Duration(math.MaxInt64 / 2)

	// networkBytesPerSecond is divided among the validators, because a client spreads its requests over all of them.
	networkBytesPerSecond = 128 << 20
	minBytesPerSecond     = 2 << 20
	// servingBurst is the time for which unused rate can be saved.
	servingBurst = 250 * time.Millisecond
	// requestCost is charged for any request, beside the bytes of its response.
	requestCost = 8 << 10
	// indexReadCost is charged for each read that rebuilds a segment's index: at most 1 MiB per segment.
	indexReadCost = 256
	// maxQueuedRequests limits one peer's waiting requests. The oldest is dropped.
	maxQueuedRequests = 4
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Network   *chain.Network
	Store     *blockstore.Store
	Executor  application.Executor
	Transport transport.Transport
}

type peerQueue struct {
	peer     transport.PeerID
	requests []request
	// repaidAt is the time at which the peer's charges are paid off.
	repaidAt time.Duration
}

// Server answers catch-up requests at a limited rate, of which one peer gets at
// most half. The peer that was served least recently goes first, so flooding
// peers cannot delay another. One goroutine, which need not be the replica's, calls all methods.
type Server struct {
	config         ServerConfig
	reader         *blockstore.Reader
	bytesPerSecond int64
	repaidAt       time.Duration
	// queues has one entry per peer that ever asked. The transport bounds the number of peer ids.
	queues []*peerQueue
}

// NewServer returns an idle server.
func NewServer(config ServerConfig) *Server {
	return &Server{
		config: config, reader: config.Store.NewReader(),
		bytesPerSecond: max(minBytesPerSecond, networkBytesPerSecond/int64(config.Network.Validators.Len())),
	}
}

// HandleMessage queues one request. Call Advance afterwards.
func (s *Server) HandleMessage(_ time.Duration, peer transport.PeerID, encoded []byte) {
	decoded, err := decodeRequest(encoded)
	if err != nil {
		s.config.Transport.Penalize(peer, err)
		return
	}
	position := slices.IndexFunc(s.queues, func(queue *peerQueue) bool { return queue.peer == peer })
	if position < 0 {
		position, s.queues = len(s.queues), append(s.queues, &peerQueue{peer: peer})
	}
	queue := s.queues[position]
	queue.requests = append(slices.Delete(queue.requests, 0, max(0, len(queue.requests)+1-maxQueuedRequests)), decoded)
}

// Advance answers the requests that the rates allow, and returns the time at which it must be called again.
func (s *Server) Advance(now time.Duration) time.Duration {
	for {
		var next *peerQueue
		for _, queue := range s.queues {
			if len(queue.requests) != 0 && (next == nil || queue.repaidAt < next.repaidAt) {
				next = queue
			}
		}
		if next == nil {
			return noDeadline
		}
		if allowedAt := max(s.repaidAt, next.repaidAt) - servingBurst; allowedAt > now {
			return allowedAt
		}
		s.reader.IndexReadCount = 0
		encoded := s.buildResponse(next.requests[0]).encodeMessage()
		next.requests = slices.Delete(next.requests, 0, 1)
		s.config.Transport.Send(next.peer, transport.LaneBulk, encoded)
		cost := time.Duration(int64(len(encoded)+requestCost+indexReadCost*s.reader.IndexReadCount) * int64(time.Second) / s.bytesPerSecond)
		s.repaidAt, next.repaidAt = max(s.repaidAt, now)+cost, max(next.repaidAt, now)+2*cost
	}
}

// buildResponse treats data that cannot be read as data that is not held, so the client asks another peer.
func (s *Server) buildResponse(asked request) *response {
	store := s.config.Store
	answer := &response{query: asked.query, id: asked.id, earliest: store.GetEarliestHeight(), last: store.GetLastCommit().Height}
	switch asked.query {
	case queryCommits:
		if checkpoint := store.GetLatestCheckpoint(); checkpoint != nil && uint64(checkpoint.Block.Era) >= asked.argument {
			answer.checkpoint = checkpoint
		}
		if asked.height >= answer.earliest {
			answer.certificate, answer.commits = s.readCommits(asked.height)
		}
	case queryBlocks, queryBackfill:
		s.readRecords(asked, answer)
	case queryManifest:
		answer.content, _ = s.config.Executor.ReadSnapshotManifest(asked.height)
	case queryChunk:
		answer.content, _ = s.config.Executor.ReadSnapshotChunk(asked.height, int(min(asked.argument, math.MaxInt32)))
	}
	isPruned := (asked.query == queryCommits || asked.query == queryBlocks) && asked.height < answer.earliest
	isReplaced := (asked.query == queryManifest || asked.query == queryChunk) && len(answer.content) == 0
	if certificate := store.GetLatestCertificate(); certificate != nil && certificate.Commit.SnapshotHeight >= asked.height {
		// A client must learn of a later snapshot while the blocks up to it are still stored.
		if isPruned || isReplaced || (asked.query == queryChunk && certificate.Commit.SnapshotHeight > asked.height) {
			answer.certificate = certificate
		}
	}
	return answer
}

func (s *Server) readCommits(first chain.Height) (*chain.Certificate, []chain.Commit) {
	certificate := s.config.Store.GetLatestCertificate()
	if certificate == nil || certificate.Commit.Height < first {
		return nil, nil
	}
	if certificate.Commit.Height-first > targetCommitCount {
		if certificate, _ = s.reader.FindCertificate(first+targetCommitCount, 1); certificate == nil || certificate.Commit.Height-first >= maxCommitCount {
			return nil, nil
		}
	}
	commits, err := s.reader.ReadCommits(first, certificate.Commit.Height)
	if err != nil {
		return nil, nil
	}
	return certificate, commits
}

func (s *Server) readRecords(asked request, answer *response) {
	height, size := asked.height, 0
	for range min(asked.argument, maxRecordCount) {
		record, err := s.reader.ReadRecord(height)
		if err != nil {
			break
		}
		if asked.query == queryBackfill {
			height--
		} else {
			// The client executes these blocks itself.
			height, record.Outcomes = height+1, nil
		}
		answer.records = append(answer.records, record)
		if size += getRecordSize(record); size >= targetResponseBytes {
			break
		}
	}
	if asked.query == queryBackfill && len(answer.records) != 0 {
		if certificate, err := s.reader.FindCertificate(height+1, 1); err == nil && certificate.Commit.Height <= asked.height {
			answer.certificate = certificate
		}
	}
}
