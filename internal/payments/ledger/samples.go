package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

const (
	// SampleInterval is the number of an account's history entries per block that samples it (journal/decisions/state-samples.md).
	SampleInterval     = 1 << sampleIntervalBits
	sampleIntervalBits = 9
	// maxSamplesPerBlock is twice the mean of a full block. It bounds the work for accounts that were prepared to be sampled together.
	maxSamplesPerBlock = 512
)

// countEntry adds one history entry to the account at position, and returns its record as changeRecord does.
func (c *changeSet) countEntry(position int) *record {
	changed := c.changeRecord(position)
	changed.addEntry()
	// The offset spreads the samples of accounts with equal counts, such as those of a payroll, over the blocks.
	const goldenRatioMultiplier = 0x9E3779B1
	index := c.indexes[position]
	if offset := uint32(index) * goldenRatioMultiplier >> (32 - sampleIntervalBits); (changed.counter+uint64(offset))%SampleInterval == 0 {
		c.sampledIndexes = append(c.sampledIndexes, index)
	}
	return changed
}

// ProveSamples passes each account that the last Execute has sampled to visit, with the result of ProveAccount.
// It belongs to the goroutine of Execute. An error is one of ProveAccount.
func (l *Ledger) ProveSamples(visit func(address chain.PublicKey, encoded []byte)) error {
	recent, _, err := l.getRecentChanges()
	if err != nil {
		return err
	}
	// Only this goroutine writes the field.
	indexes := slices.Compact(slices.Sorted(slices.Values(l.table.sampledIndexes)))
	if len(indexes) == 0 {
		// A restored ledger fails for every block until it has a base, so that these heights form one range.
		_, err := l.findState(recent.BaseHeight)
		return classifyProofError(err)
	}
	_, err = l.buildProof(recent.BaseHeight, func(base *accountproof.State) ([]byte, error) {
		for _, index := range indexes[:min(len(indexes), maxSamplesPerBlock)] {
			var address chain.PublicKey
			if err := l.readTable(func(table *accountTable) error { return table.readAddress(index, &address) }); err != nil {
				return nil, err
			}
			encoded, err := base.ProveCurrent(recent, address)
			if err != nil {
				return nil, err
			}
			visit(address, encoded)
		}
		return nil, nil
	})
	return err
}
