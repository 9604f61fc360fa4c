package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

// defaultRangeTimeout is the default --timeout of account, blocks and history. It must exceed the 12 s for which one false height delays a query.
const defaultRangeTimeout = 30 * time.Second

// blockOutput has only fields that are equal on every node.
type blockOutput struct {
	Height client.Height `json:"height"`
	Hash   client.Hash   `json:"hash"`
	blockFields
	Transfers []entryOutput `json:"transfers"`
}

func (b blockOutput) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "block %d %s%s, %s\n", b.Height, b.Hash, b.formatSuffix(), formatCount(len(b.Transfers), "transfer"))
	for _, entry := range b.Transfers {
		fmt.Fprintf(&text, "  %s\n", entry)
	}
	return text.String()
}

func newBlocksCommand() *cobra.Command {
	command, current := newNodeCommand("blocks --node URL [--from H] [--to H]", "Print the finalized order, checked against certificates", defaultRangeTimeout)
	current.addThresholdFlag()
	current.addTrustFlags()
	current.addBlockAgeFlag()
	current.trust.isPinOptional = true
	var blocks client.BlockRange
	flags := command.Flags()
	flags.Var(decimalFlag{(*uint64)(&blocks.From)}, "from", "the first height (default 1)")
	flags.Var(decimalFlag{(*uint64)(&blocks.To)}, "to", "the last height; it must become final within --timeout (default: the latest final block)")
	flags.BoolVar(&blocks.WithTransfers, "details", false, "also print each transfer's sender, recipient, amount and reference")
	isFollowing := flags.Bool("follow", false, "wait for new blocks without a timeout")
	sealPath := current.addSealFlag("follow", "threshold")
	command.RunE = func(*cobra.Command, []string) error {
		if blocks.To != 0 && blocks.From > blocks.To {
			return fmt.Errorf("--from %d is above --to %d", blocks.From, blocks.To)
		}
		if flags.Changed("seal") {
			return current.printSealedBlocks(*sealPath, blocks)
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			blocks.Threshold = current.getThreshold()
			if *isFollowing {
				return current.printBlocks(network, connected.StreamBlocks(command.Context(), blocks))
			}
			return current.printFinalBlocks(ctx, connected, network, blocks)
		})
	}
	return command
}

// printFinalBlocks succeeds only if it has printed the whole range, whose default end is the network's latest final block.
func (i *invocation) printFinalBlocks(ctx context.Context, connected *client.Client, network *client.Network, blocks client.BlockRange) error {
	var endErr error
	if blocks.To == 0 {
		if blocks.To, endErr = i.findLastHeight(ctx, connected); blocks.To < max(blocks.From, 1) {
			return endErr
		}
	}
	streamContext, cancel := context.WithCancelCause(i.command.Context())
	defer cancel(nil)
	go func() {
		if !i.waitUntilFinal(streamContext, connected, blocks.To) {
			cancel(fmt.Errorf("block %d was not final at any responding node within the --timeout of %s; pass --follow to wait", blocks.To, i.timeout))
		}
	}()
	// The timer runs only while the command waits for a block, and not while its output is blocked.
	timer := time.AfterFunc(i.timeout, func() {
		cancel(fmt.Errorf("the next block up to %d was not final or not received within the --timeout of %s; pass --follow to wait", blocks.To, i.timeout))
	})
	defer timer.Stop()
	return errors.Join(i.printBlocks(network, func(yield func(*client.Block, error) bool) {
		for block, err := range connected.StreamBlocks(streamContext, blocks) {
			if timer.Stop(); !yield(block, err) {
				return
			}
			timer.Reset(i.timeout)
		}
	}), endErr)
}

// findLastHeight returns the default of --to. If no node follows the chain, it returns
// an error together with a final height, up to which the output is still of use.
func (i *invocation) findLastHeight(ctx context.Context, connected *client.Client) (client.Height, error) {
	// The stream waits for a higher --threshold, and prints each block that reaches it.
	height, err := connected.GetFinalHeight(ctx, client.DefaultThreshold)
	if err == nil {
		return height, nil
	}
	if !errors.Is(err, client.ErrStale) {
		// A node that is catching up serves only its status and blocks. GetFinalHeight may have exhausted ctx.
		ctx, cancel := context.WithTimeout(i.command.Context(), min(i.timeout, defaultQueryTimeout))
		defer cancel()
		status, _ := connected.GetStatus(ctx) // After a failure, the height is 0.
		height = status.FinalizedHeight
	}
	return height, fmt.Errorf("blocks after height %d may be final; pass --to for a fixed range: %w", height, err)
}

// waitUntilFinal returns false if --timeout expires while height is not known to be final.
func (i *invocation) waitUntilFinal(ctx context.Context, connected *client.Client, height client.Height) bool {
	ctx, cancel := context.WithTimeout(ctx, i.timeout)
	defer cancel()
	for _, err := range connected.StreamBlocks(ctx, client.BlockRange{From: height, To: height, Threshold: i.getThreshold(), HeadersOnly: true}) {
		if err != nil && ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (i *invocation) printBlocks(network *client.Network, blocks iter.Seq2[*client.Block, error]) error {
	for block, err := range blocks {
		if err != nil {
			return err
		}
		output := blockOutput{Height: block.Commit.Height, Hash: block.Commit.BlockID, blockFields: blockFields{formatBlockTime(block.Time), block.Fee}}
		output.Transfers = make([]entryOutput, len(block.Entries))
		for index, entry := range block.Entries {
			output.Transfers[index] = buildEntryOutput(network, entry)
		}
		if err := i.printOutput(output, "%s", output); err != nil {
			return err
		}
	}
	return nil
}
