package broadcast

import "math/bits"

// countGroupBits returns the size of one receiver's group in a header, at most 8.
func countGroupBits(groupCount int, isPacked bool) int {
	if !isPacked {
		return 8
	}
	return bits.Len8(uint8(groupCount - 1))
}

func countGroupBytes(entryCount, groupBits int) int { return (entryCount*groupBits + 7) / 8 }

// PackGroups encodes a result of Topology.AssignReceivers for groupCount groups in the fewest bits.
// A node without chain.RulesVersion3 disconnects the sender of such a shard.
func PackGroups(receiverGroups []byte, groupCount int) []byte {
	groupBits := countGroupBits(groupCount, true)
	packed := make([]byte, countGroupBytes(len(receiverGroups), groupBits))
	for position, group := range receiverGroups {
		for bit := range groupBits {
			offset := position*groupBits + bit
			packed[offset/8] |= group >> bit & 1 << (offset % 8)
		}
	}
	return packed
}

func readGroup(encoded []byte, position, groupBits int) int {
	offset := position * groupBits
	value := int(encoded[offset/8])
	if offset%8+groupBits > 8 {
		value |= int(encoded[offset/8+1]) << 8
	}
	return value >> (offset % 8) & (1<<groupBits - 1)
}
