package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	// maxResponseBytes fits a page of blocks that ends with the largest block.
	maxResponseBytes = 32 << 20

	// A node is avoided for one of these periods, multiplied by 4 for each earlier fault, up to maxAvoidance.
	unreachableAvoidance = time.Second
	lateAvoidance        = 8 * time.Second
	maxAvoidance         = 5 * time.Minute
	maxFaultCount        = 5
	// A client that lacks nodes tries an unreachable one again after minUnreachableAvoidance, whatever its earlier faults.
	minUnreachableAvoidance = 2 * unreachableAvoidance
	// faultDecayInterval is the time in use without a fault that cancels one fault.
	faultDecayInterval = 10 * time.Second
	// candidateCount limits the search for a usable node, so that the few nodes
	// that are not avoided during a general overload do not receive all traffic.
	candidateCount = 8
)

type service = bulrushv1connect.BulrushServiceClient

// node is one API endpoint and its record of faults.
type node struct {
	url string
	// index is the index in Config.Nodes.
	index      int
	getService func() service
	entryRecord
	nodeWindow
	// expiredWindow replaces nodeWindow for the submissions with wasExpired.
	expiredWindow nodeWindow
	// expiryCalls holds one element per open GetExpiryProofs call of the submitter.
	expiryCalls chan struct{}
	// isSubscribed is set during a StreamCollectedProofs call, and the pause after it.
	isSubscribed atomic.Bool
	// comparisonGap has the heights for which compareCommit skips the node.
	comparisonGap atomic.Pointer[comparisonGap]

	mutex      sync.Mutex
	faultCount int
	// The node is avoided until faultedUntil, from which faultCount decays, and until pausedUntil.
	faultedUntil, pausedUntil time.Time
	// unreachableAt is the time of the last fault if that was a failed connection, or else zero.
	unreachableAt time.Time
	// isOnlyLate is set if the last cause was a late result, which a stall of the network also has.
	isOnlyLate atomic.Bool
}

func (n *node) getAvoidedUntil() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pausedUntil.After(n.faultedUntil) {
		return n.pausedUntil
	}
	return n.faultedUntil
}

func (n *node) isAvoided(now time.Time) bool { return n.getAvoidedUntil().After(now) }

// recordFault avoids the node for a period that grows with each fault. Faults within one period count once.
func (n *node) recordFault(basePeriod time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isOnlyLate.Store(basePeriod == lateAvoidance)
	now := time.Now()
	if n.unreachableAt = now; basePeriod != unreachableAvoidance {
		n.unreachableAt = time.Time{}
	}
	if !n.faultedUntil.After(now) {
		decayedCount := int(min(now.Sub(n.faultedUntil)/faultDecayInterval, maxFaultCount))
		n.faultCount = min(max(n.faultCount-decayedCount, 0)+1, maxFaultCount)
	}
	if n.faultedUntil.Sub(now) <= basePeriod/2 {
		n.faultedUntil = now.Add(min(basePeriod<<(2*(n.faultCount-1)), maxAvoidance))
	}
}

// shortenAvoidance limits the avoidance that a failed connection has caused.
func (n *node) shortenAvoidance() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if end := n.unreachableAt.Add(minUnreachableAvoidance); !n.unreachableAt.IsZero() && end.Before(n.faultedUntil) {
		n.faultedUntil = end
	}
}

// pauseRequests avoids the node for period without counting a fault.
func (n *node) pauseRequests(period time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isOnlyLate.Store(false)
	n.pausedUntil = time.Now().Add(max(period, time.Until(n.pausedUntil)))
}

// nodeSet holds the nodes in a random cyclic order, so that different clients prefer different nodes.
type nodeSet struct {
	nodes []*node
	// preferred holds the quick nodes, if the client has submitted transfers. The slice is immutable.
	preferred            atomic.Pointer[[]*node]
	invalidResponseCount atomic.Uint64
}

func newNodeSet(urls []string, httpClient connect.HTTPClient) (*nodeSet, error) {
	if len(urls) == 0 {
		return nil, errors.New("client configuration has no node URL")
	}
	set := new(nodeSet)
	for index, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
			return nil, fmt.Errorf("node URL is %q, expected http://HOST:PORT or https://HOST:PORT", text)
		}
		baseURL := strings.TrimRight(parsed.String(), "/")
		name := strings.TrimRight(parsed.Redacted(), "/")
		if slices.ContainsFunc(set.nodes, func(other *node) bool { return other.url == name }) {
			continue
		}
		set.nodes = append(set.nodes, &node{url: name, index: index, nodeWindow: nodeWindow{size: minWindow}, expiryCalls: make(chan struct{}, maxExpiryCallCount), getService: sync.OnceValue(func() service {
			return bulrushv1connect.NewBulrushServiceClient(httpClient, baseURL, connect.WithCodec(convert.ResponseCodec{}),
				connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
		})})
	}
	rand.Shuffle(len(set.nodes), func(first, second int) { set.nodes[first], set.nodes[second] = set.nodes[second], set.nodes[first] })
	return set, nil
}

// selectNode returns the first node from start on that is neither excluded nor
// avoided, or else the candidate whose avoidance ends first, or nil if all are excluded.
// A node that was only late goes before one that refused or was unreachable.
func (s *nodeSet) selectNode(start uint64, excluded ...*node) *node {
	var best *node
	var bestUntil time.Time
	now, count, examinedCount := time.Now(), uint64(len(s.nodes)), 0
	for offset := uint64(0); offset < count && examinedCount < candidateCount; offset++ {
		candidate := s.nodes[(start%count+offset)%count]
		if slices.Contains(excluded, candidate) {
			continue
		}
		until := candidate.getAvoidedUntil()
		if !until.After(now) {
			return candidate
		}
		if candidate.isOnlyLate.Load() {
			until = until.Add(-maxAvoidance)
		}
		examinedCount++
		if best == nil || until.Before(bestUntil) {
			best, bestUntil = candidate, until
		}
	}
	return best
}

// selectQueryNode is selectNode from the first node or, with isRandom, from a random one after a try of a preferred node.
func (s *nodeSet) selectQueryNode(isRandom bool, excluded []*node) *node {
	if !isRandom {
		return s.selectNode(0, excluded...)
	}
	if preferred := s.preferred.Load(); preferred != nil && len(*preferred) > 0 {
		candidate := (*preferred)[rand.N(len(*preferred))]
		if !slices.Contains(excluded, candidate) && !candidate.isAvoided(time.Now()) {
			return candidate
		}
	}
	return s.selectNode(rand.Uint64(), excluded...)
}

// recordInvalidResponse avoids a node whose response failed verification for the longest period.
func (s *nodeSet) recordInvalidResponse(faulty *node) {
	s.invalidResponseCount.Add(1)
	faulty.pauseRequests(maxAvoidance)
}

func (s *nodeSet) countAvoided() (count int) {
	now := time.Now()
	for _, member := range s.nodes {
		if member.isAvoided(now) {
			count++
		}
	}
	return count
}
