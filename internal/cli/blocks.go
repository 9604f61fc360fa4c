package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type entryOutput struct {
	ID      client.Hash    `json:"id"`
	Outcome client.Outcome `json:"outcome"`
	*transferOutput
}

type transferOutput struct {
	Sender    client.Address `json:"sender"`
	Recipient client.Address `json:"recipient"`
	Amount    uint64         `json:"amount"`
	Nonce     uint64         `json:"nonce"`
}

func buildEntryOutput(entry client.Entry) entryOutput {
	output := entryOutput{ID: entry.ID, Outcome: entry.Outcome}
	if signed := entry.Transfer; signed != nil {
		output.transferOutput = &transferOutput{signed.Sender, signed.Recipient, signed.Amount, signed.Nonce}
	}
	return output
}

func (e entryOutput) String() string {
	if e.transferOutput == nil {
		return fmt.Sprintf("%s %s", e.ID, e.Outcome)
	}
	return fmt.Sprintf("%s %s: %d from %s to %s, nonce %d", e.ID, e.Outcome, e.Amount, e.Sender, e.Recipient, e.Nonce)
}

// blockOutput has only fields that are equal on every node.
type blockOutput struct {
	Height    client.Height `json:"height"`
	Hash      client.Hash   `json:"hash"`
	Transfers []entryOutput `json:"transfers"`
}

func (b blockOutput) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "block %d %s, %s\n", b.Height, b.Hash, formatCount(len(b.Transfers), "transfer"))
	for _, entry := range b.Transfers {
		fmt.Fprintf(&text, "  %s\n", entry)
	}
	return text.String()
}

func newBlocksCommand() *cobra.Command {
	command, current := newNodeCommand("blocks --node URL [--from H] [--to H]", "Print the finalized order, checked against certificates", defaultQueryTimeout)
	current.addThresholdFlag()
	current.addTrustFlags()
	current.trust.isPinOptional = true
	var blocks client.BlockRange
	flags := command.Flags()
	flags.Var(decimalFlag{(*uint64)(&blocks.From)}, "from", "the first height (default 1)")
	flags.Var(decimalFlag{(*uint64)(&blocks.To)}, "to", "the last height; it must become final within --timeout (default: the latest final block)")
	flags.BoolVar(&blocks.WithTransfers, "details", false, "also print each transfer's sender, recipient, amount and nonce")
	isFollowing := flags.Bool("follow", false, "wait for new blocks without a timeout")
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			blocks.Threshold = current.getThreshold()
			if blocks.To != 0 && blocks.From > blocks.To {
				return fmt.Errorf("--from %d is above --to %d", blocks.From, blocks.To)
			}
			if *isFollowing {
				return current.printBlocks(command.Context(), connected, blocks, func(client.Height) {})
			}
			return current.printFinalBlocks(ctx, connected, blocks)
		})
	}
	return command
}

// printFinalBlocks applies --timeout to each block that is already final, and once to all later ones.
func (i *invocation) printFinalBlocks(ctx context.Context, connected *client.Client, blocks client.BlockRange) error {
	status, err := connected.GetStatus(ctx)
	if err != nil {
		return err
	}
	if blocks.To == 0 {
		blocks.To = status.FinalizedHeight
		if blocks.To < max(blocks.From, 1) {
			return nil
		}
	}
	streamContext, cancel := context.WithCancelCause(i.command.Context())
	defer cancel(nil)
	timer := time.AfterFunc(i.timeout, func() {
		cancel(fmt.Errorf("block %d was not final within the --timeout of %s; pass --follow to wait", blocks.To, i.timeout))
	})
	defer timer.Stop()
	return i.printBlocks(streamContext, connected, blocks, func(height client.Height) {
		if height <= status.FinalizedHeight {
			timer.Reset(i.timeout)
		}
	})
}

func (i *invocation) printBlocks(ctx context.Context, connected *client.Client, blocks client.BlockRange, onPrinted func(client.Height)) error {
	for block, err := range connected.StreamBlocks(ctx, blocks) {
		if err != nil {
			return err
		}
		output := blockOutput{Height: block.Commit.Height, Hash: block.Commit.BlockID, Transfers: make([]entryOutput, len(block.Entries))}
		for index, entry := range block.Entries {
			output.Transfers[index] = buildEntryOutput(entry)
		}
		if err := i.printOutput(output, "%s", output); err != nil {
			return err
		}
		onPrinted(block.Commit.Height)
	}
	return nil
}
