package mempool

import (
	"math/rand/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/prefixfilter"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// partSampleCount is the number of entries of a part that IsPartUsable checks.
	partSampleCount = 32
	// One in usableDivisor of them must pay a fee. An honest part repeats the transfers that clients have sent to several validators.
	usableDivisor = 4
)

// IsPartUsable implements application.Pool. It checks one entry at a random position in each
// of partSampleCount equal ranges, so the part's sender cannot predict which.
func (p *Pool) IsPartUsable(part application.Payload, unexecuted []application.Payload) bool {
	entries := part.(*ledger.Payload).GetEntries()
	samples := make([]*candidate, min(partSampleCount, len(entries)))
	var positions [partSampleCount]int
	for index := range samples {
		first, end := index*len(entries)/len(samples), (index+1)*len(entries)/len(samples)
		positions[index] = first + rand.IntN(end-first) //nolint:gosec // The runtime's generator is ChaCha8 with a secret seed.
		samples[index] = &candidate{Transfer: entries[positions[index]].Transfer}
	}
	statuses := p.identifyCandidates(samples)
	earlier := newEarlierEntries(samples, p.fee.Load())
	visitUnexecuted(unexecuted, earlier.addEntry)
	assembly, blockTime := blockAssembly{pool: p}, p.clock.predictTime(len(unexecuted))
	usableCount, position := 0, 0
	for index, sample := range samples {
		for ; position < positions[index]; position++ {
			earlier.addEntry(&entries[position])
		}
		if statuses[index] == replay.Unordered && assembly.isExecutable(sample, blockTime) && earlier.leavesFee(sample) {
			usableCount++
		}
	}
	return usableDivisor*usableCount >= len(samples)
}

// earlierEntries holds the effects on some candidates of the entries that precede them.
type earlierEntries struct {
	fee uint64
	// senderFilter has the keys of spendable, and idFilter the ids of the candidates.
	senderFilter, idFilter prefixfilter.Filter
	spendable              map[chain.PublicKey]*uint64
	isOrdered              map[chain.Hash]bool
}

func newEarlierEntries(candidates []*candidate, fee uint64) *earlierEntries {
	earlier := &earlierEntries{fee: fee, spendable: make(map[chain.PublicKey]*uint64, len(candidates)), isOrdered: map[chain.Hash]bool{}}
	for _, offered := range candidates {
		earlier.senderFilter.AddKey(offered.Sender[:])
		earlier.idFilter.AddKey(offered.id[:])
		earlier.spendable[offered.Sender] = new(offered.accounts.SenderSpendable)
	}
	return earlier
}

// addEntry lets an overdraft take everything, since an incoming payment may let it apply.
func (e *earlierEntries) addEntry(ordered *ledger.Entry) {
	if !e.senderFilter.MayContain(ordered.Sender[:]) {
		return
	}
	if spendable := e.spendable[ordered.Sender]; spendable != nil {
		*spendable -= min(ordered.Amount+e.fee, *spendable)
		if e.idFilter.MayContain(ordered.ID[:]) {
			e.isOrdered[ordered.ID] = true
		}
	}
}

// leavesFee reports whether offered is no repetition, and its sender can pay the fee.
func (e *earlierEntries) leavesFee(offered *candidate) bool {
	return *e.spendable[offered.Sender] >= e.fee && !e.isOrdered[offered.id]
}
