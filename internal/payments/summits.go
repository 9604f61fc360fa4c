package payments

import (
	"cmp"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// maxSummitDepth is the number of recent heights whose summit proofs are kept. Certificates
	// cover the older ones.
	maxSummitDepth = 16
	// maxTrimmedProofs is the number of thresholds at which one proof stays encoded.
	maxTrimmedProofs = 3
)

// heldSummit is the heaviest summit proof of one height.
type heldSummit struct {
	proof     *chain.SummitProof
	threshold chain.Percent

	mutex sync.Mutex
	// trimmed has the proof with the fewest signers, and its encoding, by requested threshold.
	trimmed map[chain.Percent]api.CommitChain
}

// getTrimmed returns a commit chain without commits.
func (h *heldSummit) getTrimmed(validators *chain.ValidatorSet, threshold chain.Percent) api.CommitChain {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	trimmed, found := h.trimmed[threshold]
	if found {
		return trimmed
	}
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
	added := &heldSummit{proof: proof, threshold: proof.GetThreshold(s.config.Network.Validators)}
	s.updateReport(func(next *report) {
		next.dropOldSummits(proof.Commit.Height)
		index, found := slices.BinarySearchFunc(next.summits, added, func(a, b *heldSummit) int {
			return cmp.Compare(a.proof.Commit.Height, b.proof.Commit.Height)
		})
		switch {
		case !found:
			next.summits = slices.Insert(next.summits, index, added)
		case next.summits[index].threshold < added.threshold:
			next.summits[index] = added
		}
	})
}

// dropOldSummits replaces r.summits by a copy without the proofs far below height. Each proof
// retains the DAG of its era.
func (r *report) dropOldSummits(height chain.Height) {
	r.summits = slices.DeleteFunc(slices.Clone(r.summits), func(held *heldSummit) bool {
		return held.proof.Commit.Height+maxSummitDepth <= height
	})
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
		// A proof below the node's own threshold may be for a block that lost.
		if last := len(commits) - 1; commits[last] == *proved {
			commitChain := held.getTrimmed(s.config.Network.Validators, threshold)
			commitChain.Commits = commits[:last]
			return &commitChain
		}
	}
	return nil
}

// findLaterSummit returns a commit chain without commits. Its proof is at most
// api.MaxCommitChainLength blocks above height, which may have left the cache of recent blocks.
func (s *Service) findLaterSummit(current *report, height chain.Height, threshold chain.Percent) *api.CommitChain {
	for _, held := range current.summits {
		if proved := held.proof.Commit.Height; proved > height && proved-height <= api.MaxCommitChainLength {
			if found := s.FindSummitChain(proved, threshold); found != nil {
				return found
			}
		}
	}
	return nil
}
