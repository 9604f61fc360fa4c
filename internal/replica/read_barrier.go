package replica

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// readBarrier keeps a starting validator from reporting a state that is older than its start.
//
// The barrier is the lowest height that no response of some quorum exceeds. That quorum shares an
// honest validator with the quorum behind each final block, so low claims cannot lower the barrier.
// High claims raise it only until an honest quorum has responded.
//
// After a loss of data, the validator may have reported a block that no peer has finalized yet. But
// a quorum had voted for that block, so the barrier then uses the heights of the peers' votes. That holds
// in standby mode too, because the connections of the lost process can outlive it.
//
// Only the home that owns a key's lease knows that key's votes, so no other response counts. That may be another home of this key.
//
// An observer's barrier is the height in its log. Without a log it relies on the barriers of its peers.
type readBarrier struct {
	// hasLostData is set if the log may lack heights that were reported.
	hasLostData bool
	// loggedHeight is the log's final height at the start.
	loggedHeight chain.Height
	// height is the barrier. It is the maximum value until a quorum has responded.
	height chain.Height
	// published is the result of GetReadBarrier.
	published atomic.Uint64
	// ownsLease is the result of ownsLatestLease at the last publication.
	ownsLease atomic.Bool
}

// GetReadBarrier returns a height that the chain may have reached before this validator started,
// or 0 once that no longer matters. It is safe for concurrent use.
func (r *Replica) GetReadBarrier() chain.Height { return chain.Height(r.barrier.published.Load()) }

func (r *Replica) publishReadBarrier() {
	height := r.barrier.height
	if r.isStartupObsolete() {
		height = 0
	}
	r.barrier.published.Store(uint64(height))
	r.barrier.ownsLease.Store(r.isValidator && r.ownsLatestLease())
}

// lacksLoggedBlocks reports whether the log records a final block above the executed ones.
func (r *Replica) lacksLoggedBlocks() bool {
	return r.config.Store.GetLastCommit().Height < r.syncedHeights[1]
}

func (r *Replica) beginReadBarrier() {
	r.barrier.hasLostData, r.barrier.loggedHeight = r.recovery.hasLostHeights && !r.signing.GetHome().HasOverride, r.syncedHeights[chain.NetworkThreshold]
	r.updateReadBarrier()
	r.publishReadBarrier()
}

func (r *Replica) updateReadBarrier() {
	type claim struct {
		height chain.Height
		weight chain.Weight
	}
	if network := r.config.Network; network.IsHalted {
		// No process can have reported a later block.
		r.barrier.height = network.FirstHeight - 1
		return
	}
	r.markSupersededResponses()
	claims := make([]claim, 0, len(r.startup.responses))
	// Beside its holder, a standby relies on its log as an observer does.
	if !r.barrier.hasLostData && (r.ownsLatestLease() || r.standby.isActive) {
		claims = append(claims, claim{r.barrier.loggedHeight, r.validators.Weights[r.self]})
	}
	for index, response := range r.listBarrierResponses() {
		if response == nil || response.HasLostData {
			continue
		}
		height := response.FinalHeight
		if r.barrier.hasLostData {
			height = max(height, response.VoteHeight)
		}
		claims = append(claims, claim{height, r.validators.Weights[index]})
	}
	slices.SortFunc(claims, func(first, second claim) int { return cmp.Compare(first.height, second.height) })
	r.barrier.height = math.MaxUint64
	var weight chain.Weight
	for _, claimed := range claims {
		weight += claimed.weight
		if r.validators.IsQuorum(weight) {
			r.barrier.height = max(claimed.height, r.barrier.loggedHeight)
			return
		}
	}
}

// listBarrierResponses is indexed by validator. The own key has one only after a loss of data, when the log does not stand for it.
func (r *Replica) listBarrierResponses() []*startupResponse {
	if !r.barrier.hasLostData || r.startup.ownHolderResponse == nil {
		return r.startup.responses
	}
	responses := slices.Clone(r.startup.responses)
	responses[r.self] = r.startup.ownHolderResponse
	return responses
}

// handleOwnHolderResponse takes a fresh start-up response that another process of this key has signed.
func (r *Replica) handleOwnHolderResponse(encoded []byte) {
	era, message, err := wire.Decode(r.config.Network, encoded)
	response, isResponse := message.(*wire.StartupResponse)
	if held := r.startup.ownHolderResponse; err == nil && isResponse && (held == nil || held.HasLostData) {
		r.startup.ownHolderResponse = &startupResponse{response, era}
		r.updateReadBarrier()
	}
}

// markSupersededResponses makes a validator that has lost data repeat its query to the peers whose leases have changed
// since the eras of their responses. Such a peer may be a former holder that is cut off from its successor.
func (r *Replica) markSupersededResponses() {
	if !r.barrier.hasLostData || r.recovery.hasCaughtUp {
		return
	}
	for index, response := range r.listBarrierResponses() {
		if response != nil && !response.HasLostData && r.hasLaterLease(chain.ValidatorIndex(index), response.era) {
			response.MarkAsStandby()
			r.startup.repeatAt = min(r.startup.repeatAt, r.now+r.getStartupQueryInterval())
		}
	}
}

// isReadBarrierUnknown reports whether a validator lacks the responses for its barrier.
func (r *Replica) isReadBarrierUnknown() bool {
	return r.barrier.height == math.MaxUint64 && !r.isStartupObsolete()
}

func (r *Replica) isBelowStartupHeight() bool {
	isBelow := r.getDurableHeight(chain.NetworkThreshold) < r.barrier.height
	switch {
	case r.barrier.height == 0 || r.isStartupObsolete():
		return false
	case r.barrier.hasLostData:
		certificate := r.config.Store.GetLatestCertificate()
		return isBelow || certificate == nil || certificate.Commit.Height < r.barrier.height
	case r.isFollower():
		return false
	}
	// Equivocators of this weight prevent the node from ever reaching the barrier.
	return isBelow && r.getFaultyPercent() < chain.NetworkThreshold
}

func (r *Replica) getLatestCertifiedHeight() chain.Height {
	if certificate := r.config.Store.GetLatestCertificate(); certificate != nil {
		return certificate.Commit.Height
	}
	return 0
}
