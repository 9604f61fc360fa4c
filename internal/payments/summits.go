package payments

import (
	"cmp"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// maxSummitDepth is the number of recent heights whose summit proofs are kept. An older
	// one is kept until another proof of its threshold covers it.
	maxSummitDepth = 16
	// maxTrimmedProofs is the number of thresholds at which one proof stays encoded.
	maxTrimmedProofs = 3
	// maxEarlySummits is the number of early proofs that are kept while their blocks are not reported.
	maxEarlySummits = 8
)

// heldSummit is the heaviest summit proof of one height.
type heldSummit struct {
	proof     *chain.SummitProof
	threshold chain.Percent
	// isCloned is set if proof does not retain the DAG of its era.
	isCloned bool

	mutex sync.Mutex
	// trimmed has the proof with the fewest signers, and its encoding, by requested threshold.
	trimmed map[chain.Percent]api.CommitChain
}

// getTrimmed returns a commit chain without commits.
func (h *heldSummit) getTrimmed(network *chain.Network, threshold chain.Percent) api.CommitChain {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	trimmed, found := h.trimmed[threshold]
	if found {
		return trimmed
	}
	validators := network.GetValidatorsAt(h.proof.Commit.Height)
	trimmed.Summit = h.proof.TrimSigners(validators, threshold)
	trimmed.EncodedSummit = trimmed.Summit.Append(make([]byte, 0, 1024+validators.Len()*(chain.MinHeaderFieldsSize+6)))
	if h.trimmed == nil {
		h.trimmed = map[chain.Percent]api.CommitChain{}
	}
	if len(h.trimmed) < maxTrimmedProofs || threshold == chain.NetworkThreshold {
		h.trimmed[threshold] = trimmed
	}
	return trimmed
}

// OnSummitProof implements a part of replica.Listener.
func (s *Service) OnSummitProof(proof *chain.SummitProof) {
	added := &heldSummit{proof: proof, threshold: proof.GetThreshold(s.config.Network.GetValidatorsAt(proof.Commit.Height))}
	s.updateReport(func(next *report) {
		next.summits = slices.Clone(next.summits)
		index, found := slices.BinarySearchFunc(next.summits, added, func(a, b *heldSummit) int {
			return cmp.Compare(a.proof.Commit.Height, b.proof.Commit.Height)
		})
		switch {
		case !found:
			next.summits = slices.Insert(next.summits, index, added)
		case next.summits[index].threshold < added.threshold:
			next.summits[index] = added
		}
		next.dropOldSummits(s.store, proof.Commit.Height)
	})
}

// OnEarlyProof implements a part of replica.Listener.
func (s *Service) OnEarlyProof(proof *chain.SummitProof, isCollected bool) {
	added := &heldSummit{proof: proof, threshold: proof.GetThreshold(s.config.Network.GetValidatorsAt(proof.Commit.Height))}
	if isCollected && s.report.Load().getUnavailableReason() == "" {
		s.proofSubscribers.publishProof(added)
	}
	s.updateReport(func(next *report) {
		next.earlySummits = append(slices.Clone(next.earlySummits[max(0, len(next.earlySummits)+1-maxEarlySummits):]), added)
	})
}

// findEarlySummit returns a commit chain without commits for a height that this node has not reported, or nil.
func (s *Service) findEarlySummit(current *report, height chain.Height, threshold chain.Percent) *api.CommitChain {
	if height <= current.heights[1] || current.getUnavailableReason() != "" {
		return nil
	}
	for _, held := range current.earlySummits {
		if held.proof.Commit.Height == height && held.threshold >= threshold {
			return new(held.getTrimmed(s.config.Network, threshold))
		}
	}
	return nil
}

// dropOldSummits replaces r.summits by a copy without the proofs far below height that other proofs cover.
func (r *report) dropOldSummits(store *blockstore.Store, height chain.Height) {
	kept := make([]*heldSummit, 0, len(r.summits))
	var laterThreshold chain.Percent
	for _, held := range slices.Backward(r.summits) {
		certificate := r.certificates[min(held.threshold, chain.MaxThreshold)]
		provedHeight := held.proof.Commit.Height
		hasLaterProof := held.threshold <= laterThreshold || (certificate != nil && certificate.Commit.Height >= provedHeight)
		switch {
		case provedHeight+maxSummitDepth > height:
		case hasLaterProof && !store.HasGapAfter(provedHeight, height):
			continue
		case !held.isCloned:
			held = &heldSummit{proof: held.proof.Clone(), threshold: held.threshold, isCloned: true}
		}
		kept, laterThreshold = append(kept, held), max(laterThreshold, held.threshold)
	}
	slices.Reverse(kept)
	r.summits = kept
}

// FindSummitChain implements api.DataBackend.
func (s *Service) FindSummitChain(height chain.Height, threshold chain.Percent) *api.CommitChain {
	current := s.report.Load()
	for _, held := range current.summits {
		proved := &held.proof.Commit
		if proved.Height < height || proved.Height > current.heights[1] || held.threshold < threshold {
			continue
		}
		var commits []chain.Commit
		for next := height; next <= proved.Height; next++ {
			block := s.recentBlocks.getBlock(next)
			if block == nil {
				return nil
			}
			commits = append(commits, block.header.Commit)
		}
		// A transition may limit a proof of a later epoch, so the nearest certificate takes precedence.
		if threshold > chain.NetworkThreshold && commits[0].Epoch != proved.Epoch {
			return nil
		}
		// A proof below the node's own threshold may be for a block that lost.
		if last := len(commits) - 1; commits[last] == *proved {
			commitChain := held.getTrimmed(s.config.Network, threshold)
			commitChain.Commits = commits[:last]
			return &commitChain
		}
	}
	return nil
}

// findLaterSummit returns a commit chain without commits, whose proof is at or above height.
// Unlike FindSummitChain, it does not depend on the cache of recent blocks.
func (s *Service) findLaterSummit(current *report, height chain.Height, threshold chain.Percent) *api.CommitChain {
	lastHeight := current.heights[1]
	if gap, found := s.store.ListGaps().FindNext(height); found {
		lastHeight = min(lastHeight, gap.First-1)
	}
	for _, held := range current.summits {
		proved := &held.proof.Commit
		if proved.Height < height || proved.Height > lastHeight || held.threshold < threshold {
			continue
		}
		var stored [1]chain.Commit
		if s.readCommits(proved.Height, stored[:]) == nil && stored[0] == *proved {
			return new(held.getTrimmed(s.config.Network, threshold))
		}
	}
	return nil
}
