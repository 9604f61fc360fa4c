package proof

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// SealTransfersSuffix follows the path of a seal in that of its transfer file. That file is lastTransfersMagic and the transfers
	// of ListCountedBlocks, whose ids prove them. It is not a part of the seal, so that earlier releases still read that.
	SealTransfersSuffix = ".transfers"
	lastTransfersMagic  = "bulrush seal transfers 1\n"
)

// ListCountedBlocks returns those of s.Blocks that have rules version 2 or a later one.
func (s *LastSeal) ListCountedBlocks() []SealedBlock {
	return slices.DeleteFunc(slices.Clone(s.Blocks), func(block SealedBlock) bool { return !block.Commit.IsExtended })
}

// WriteTransfers writes the contents of a transfer file. listTransfers returns the ordered transfers of the block at a height.
func (s *LastSeal) WriteTransfers(destination io.Writer, listTransfers func(chain.Height) ([]transfer.Transfer, error)) error {
	// A bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(destination)
	_, _ = writer.WriteString(lastTransfersMagic)
	for _, block := range s.ListCountedBlocks() {
		transfers, err := listTransfers(block.Commit.Height)
		if err != nil {
			return err
		}
		for _, ordered := range transfers {
			ordered.Signature = chain.Signature{} // No id covers it.
			_, _ = writer.Write(ordered.Append(writer.AvailableBuffer()))
		}
	}
	return writer.Flush()
}

// ReadTransfers reads a transfer file, and returns the transfers of each of ListCountedBlocks, without their signatures.
func (s *LastSeal) ReadTransfers(source io.Reader) (transfers [][]transfer.Transfer, _ error) {
	blocks, size := s.ListCountedBlocks(), len(lastTransfersMagic)
	for _, block := range blocks {
		size += len(block.IDs) * transfer.Size
	}
	content, err := io.ReadAll(io.LimitReader(source, int64(size)+1))
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(content)
	if string(reader.ReadBytes(len(lastTransfersMagic))) != lastTransfersMagic {
		reader.Failf("it does not start with %q", lastTransfersMagic)
	}
	for _, block := range blocks {
		ordered := make([]transfer.Transfer, len(block.IDs))
		for index := 0; index < len(ordered) && reader.Err() == nil; index++ {
			if ordered[index] = transfer.Read(reader); ordered[index].ComputeID(s.ChainID) != block.IDs[index] || ordered[index].Signature != (chain.Signature{}) {
				reader.Failf("transfer %d of block %d does not match the seal", index, block.Commit.Height)
			}
		}
		transfers = append(transfers, ordered)
	}
	if err := reader.Finish(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: the file is damaged or belongs to another export", chain.ErrInvalid), err)
	}
	return transfers, nil
}
