package cli

import (
	"cmp"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// addSealFlag lets a command read the last blocks of an export, which no node may be able to prove.
func (i *invocation) addSealFlag(exclusiveFlags ...string) (path *string) {
	path = i.command.Flags().String("seal", "", "the .seal file of an export: read the exported chain's last blocks against its successor's --genesis, without a node")
	for _, name := range append(exclusiveFlags, "node", "chain-id") {
		i.command.MarkFlagsMutuallyExclusive("seal", name)
	}
	return path
}

// loadSealedBlocks returns the blocks of the seal at path from one height to another, and the network for their addresses. 0 selects 1, or the last block.
func (i *invocation) loadSealedBlocks(path string, from, to client.Height) (blocks []*client.Block, _ *client.Network, _ error) {
	seal, err := i.loadLastSeal(path)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.Open(path + proof.SealTransfersSuffix)
	if err != nil {
		return nil, nil, fmt.Errorf("--seal: %w; a repeated export of that home writes this file", err)
	}
	defer file.Close()
	transfers, err := seal.ReadTransfers(file)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	sealed := seal.ListCountedBlocks()
	if len(sealed) == 0 {
		return nil, nil, fmt.Errorf("--seal %s has no blocks", path)
	}
	first, last := sealed[0].Commit.Height, sealed[len(sealed)-1].Commit.Height
	if from, to = max(from, 1), cmp.Or(to, last); from < first || to > last {
		return nil, nil, fmt.Errorf("the range is from height %d to %d, but the seal has blocks %d to %d, where the chain ends; "+
			"read the earlier ones from an archive of the exported chain, and pass the next height as --from", from, to, first, last)
	}
	for height := from; height <= to; height++ {
		source := &sealed[height-first]
		block := &client.Block{Commit: client.Commit(source.Commit), Time: source.Commit.Time.ToTime(), Fee: seal.Fees[source.Commit.Epoch]}
		for index, id := range source.IDs {
			block.Entries = append(block.Entries, client.Entry{ID: id, Outcome: source.Outcomes[index], Transfer: (*client.Transfer)(&transfers[height-first][index])})
		}
		blocks = append(blocks, block)
	}
	return blocks, &client.Network{ChainID: seal.ChainID}, nil
}

// iterateElements yields each of elements without an error.
func iterateElements[Element any](elements []Element) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		for index := 0; index < len(elements) && yield(elements[index], nil); index++ {
		}
	}
}

func (i *invocation) printSealedBlocks(path string, selected client.BlockRange) error {
	blocks, network, err := i.loadSealedBlocks(path, selected.From, selected.To)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		for index := 0; index < len(block.Entries) && !selected.WithTransfers; index++ {
			block.Entries[index].Transfer = nil
		}
	}
	return i.printBlocks(network, iterateElements(blocks))
}

func (q *historyQuery) printSealedHistory(path, addressText string) error {
	blocks, network, err := q.loadSealedBlocks(path, q.selected.From, q.selected.To)
	if err != nil {
		return err
	}
	if q.selected.Address, err = parseAddressArgument(network, addressText); err != nil {
		return err
	}
	var entries []client.HistoryEntry
	for _, block := range blocks {
		position := client.Position{Height: block.Commit.Height}
		for _, entry := range block.Entries {
			if proof.IsInHistory(&api.Entry{Outcome: entry.Outcome, Transfer: (*transfer.Transfer)(entry.Transfer)}, q.selected.Address) {
				entries = append(entries, client.HistoryEntry{Entry: entry, Position: position, Time: block.Time, Fee: block.Fee})
			}
			position.Index++
		}
		if fees := block.Fee * uint64(len(block.Entries)); fees != 0 && q.selected.Address == transfer.TreasuryAddress {
			entries = append(entries, client.HistoryEntry{Position: position, Time: block.Time, CollectedFees: fees})
		}
	}
	if q.selected.NewestFirst {
		slices.Reverse(entries)
	}
	return q.printEntries(network, iterateElements(entries))
}
