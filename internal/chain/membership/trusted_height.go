package membership

import "github.com/bulrush-network/bulrush/internal/chain"

// FindTrustedHeight returns the height after the last epoch of which over a third of the weight has retired more than a trust period
// before now, or 0. Those keys may have leaked, and together with Byzantine validators they could sign another commit of their epoch.
// A history that begins at its anchor returns 0 in place of a height up to that epoch's first.
func (h *History) FindTrustedHeight(now chain.Timestamp) chain.Height {
	firstEpoch, trusted := h.GetFirstEntry().Network.Epoch, h.FindOldestTrusted(now)
	if trusted.IsHalted {
		trusted = trusted.Previous // A halted epoch has no block.
	}
	for epoch := trusted; epoch.Epoch > firstEpoch; epoch = epoch.Previous {
		if set := epoch.Previous.Validators; set != epoch.Validators && 3*sumRetiredWeight(set, trusted.Validators) > set.TotalWeight {
			return epoch.FirstHeight
		}
	}
	return 0
}

func sumRetiredWeight(earlier, later *chain.ValidatorSet) (weight chain.Weight) {
	for index, key := range earlier.Keys {
		if _, isKept := later.FindIndex(key); !isKept {
			weight += earlier.Weights[index]
		}
	}
	return weight
}
