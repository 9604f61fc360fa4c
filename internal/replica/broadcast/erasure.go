package broadcast

import (
	"github.com/klauspost/reedsolomon"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	maxCachedCoders = 16
	// maxScratchBytes bounds the parity buffer that a decoder keeps between broadcasts.
	maxScratchBytes = 3 << 20
)

// newCoder uses a Cauchy matrix, which is part of the wire format. The library's
// inversion cache is off because it grows with every distinct set of received shards.
func newCoder(dataShards, totalShards int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(dataShards, totalShards-dataShards,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
}

// encodeBodies fills zeroed bodies with data and its parity, or with copies of
// data if dataShards is 1.
func encodeBodies(bodies [][]byte, data []byte, dataShards int) error {
	if dataShards == 1 {
		for _, body := range bodies {
			copy(body, data)
		}
		return nil
	}
	for _, body := range bodies[:dataShards] {
		data = data[copy(body, data):]
	}
	coder, err := newCoder(dataShards, len(bodies))
	if err != nil {
		return err
	}
	return coder.Encode(bodies)
}

// verifiedBody is a shard body whose Merkle proof was checked.
type verifiedBody struct {
	index int
	leaf  chain.Hash
	body  []byte
}

// decoder holds what is reused between broadcasts.
type decoder struct {
	coders  map[[2]int]reedsolomon.Encoder
	scratch []byte
}

// decodeBodies computes the only code word that contains the received bodies, one
// per data shard, and returns its padded data and its Merkle root. If that root is
// the signed one, every other choice of bodies yields the same data.
func (d *decoder) decodeBodies(received []verifiedBody, totalShards int) ([]byte, chain.Hash, error) {
	var leafArray [MaxShards]chain.Hash
	leaves := leafArray[:totalShards]
	dataShards, bodySize := len(received), len(received[0].body)
	if dataShards == 1 {
		for index := range leaves {
			leaves[index] = received[0].leaf
		}
		return received[0].body, buildTree(leaves).getRoot(), nil
	}
	coder, err := d.getCoder(dataShards, totalShards)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	data, parity := make([]byte, dataShards*bodySize), d.getScratch((totalShards-dataShards)*bodySize)
	bodies := make([][]byte, totalShards)
	for index := range bodies {
		// Reconstruct writes a missing body into the capacity of an empty slice.
		if index < dataShards {
			bodies[index] = data[index*bodySize:][:0:bodySize]
		} else {
			bodies[index] = parity[(index-dataShards)*bodySize:][:0:bodySize]
		}
	}
	var isReceived [MaxShards]bool
	for _, shard := range received {
		if shard.index < dataShards {
			copy(data[shard.index*bodySize:], shard.body)
		}
		bodies[shard.index], leaves[shard.index], isReceived[shard.index] = shard.body, shard.leaf, true
	}
	if err := coder.Reconstruct(bodies); err != nil {
		return nil, chain.Hash{}, err
	}
	for index, body := range bodies {
		if !isReceived[index] {
			leaves[index] = hashBody(body)
		}
	}
	return data, buildTree(leaves).getRoot(), nil
}

func (d *decoder) getCoder(dataShards, totalShards int) (reedsolomon.Encoder, error) {
	counts := [2]int{dataShards, totalShards}
	if coder, found := d.coders[counts]; found {
		return coder, nil
	}
	coder, err := newCoder(dataShards, totalShards)
	if err != nil {
		return nil, err
	}
	if d.coders == nil || len(d.coders) == maxCachedCoders {
		d.coders = make(map[[2]int]reedsolomon.Encoder)
	}
	d.coders[counts] = coder
	return coder, nil
}

func (d *decoder) getScratch(size int) []byte {
	if size <= len(d.scratch) {
		return d.scratch
	}
	scratch := make([]byte, size)
	if size <= maxScratchBytes {
		d.scratch = scratch
	}
	return scratch
}
