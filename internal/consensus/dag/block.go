package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// Block is a node of the era's block tree.
type Block struct {
	ID     chain.Hash
	Height chain.Height
	// Index numbers the blocks of the DAG densely from 0.
	Index int
	// Parent and Header are nil in the era's genesis block.
	Parent *Block
	Header *chain.Block
	// Time is that of Header, or of the last era's last block.
	Time chain.Timestamp
	// Leases has the requests of this block and its ancestors in the era.
	Leases *leases.Tally
	// NextEpoch is set in a block with membership changes.
	NextEpoch *membership.State

	// jump is a skew-binary ancestor pointer, which makes GetAncestor logarithmic.
	jump *Block
}

func newBlock(header *chain.Block, parent *Block, index int) *Block {
	block := &Block{
		ID: header.ID, Index: index, Height: header.Height, Parent: parent, Header: header, jump: parent,
		Time: header.Time, Leases: parent.Leases.AddRequests(header.LeaseRequests),
	}
	if parent.Height-parent.jump.Height == parent.jump.Height-parent.jump.jump.Height {
		block.jump = parent.jump.jump
	}
	return block
}

// GetAncestor returns the ancestor at height. It returns b if height is not
// below b, and the era's genesis if height is below that.
func (b *Block) GetAncestor(height chain.Height) *Block {
	for b.Height > height && b.Parent != nil {
		if b.jump.Height >= height {
			b = b.jump
		} else {
			b = b.Parent
		}
	}
	return b
}

// Supports reports whether b is other or one of its descendants.
func (b *Block) Supports(other *Block) bool { return b.GetAncestor(other.Height) == other }

// FindCommonAncestor returns the highest block that both b and other support.
func (b *Block) FindCommonAncestor(other *Block) *Block {
	b, other = b.GetAncestor(other.Height), other.GetAncestor(b.Height)
	for b != other {
		b, other = b.Parent, other.Parent
	}
	return b
}

// IsLastOfEra reports whether the block ends the DAG's era.
func (b *Block) IsLastOfEra() bool { return b.Header != nil && b.Header.IsLastOfEra() }

// ListAbove returns the blocks of b's chain above height, oldest first, without the era's genesis.
func (b *Block) ListAbove(height chain.Height) []*Block {
	var blocks []*Block
	for ; b.Height > height && b.Parent != nil; b = b.Parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

// blockSupport is the weight that votes for block or for a descendant that was already merged into it.
type blockSupport struct {
	block  *Block
	weight chain.Weight
}

func addSupport(supports []blockSupport, block *Block, weight chain.Weight) []blockSupport {
	for index := range supports {
		if supports[index].block == block {
			supports[index].weight += weight
			return supports
		}
	}
	return append(supports, blockSupport{block, weight})
}

// removeSupport undoes addSupport, and drops block once no weight votes for it.
func removeSupport(supports []blockSupport, block *Block, weight chain.Weight) []blockSupport {
	index := slices.IndexFunc(supports, func(support blockSupport) bool { return support.block == block })
	supports[index].weight -= weight
	if supports[index].weight == 0 {
		return slices.Delete(supports, index, index+1)
	}
	return supports
}

// findMajorityBlock returns the highest block whose support s has 2s > total, or the era's genesis.
func (d *DAG) findMajorityBlock(supports []blockSupport, total chain.Weight) *Block {
	var sum chain.Weight
	for _, support := range supports {
		sum += support.weight
	}
	if 2*sum <= total {
		return d.Genesis
	}
	for {
		highest := 0
		for index, support := range supports {
			if support.block.Height > supports[highest].block.Height {
				highest = index
			}
		}
		top := supports[highest]
		if 2*top.weight > total {
			return top.block
		}
		supports = addSupport(slices.Delete(supports, highest, highest+1), top.block.Parent, top.weight)
	}
}
