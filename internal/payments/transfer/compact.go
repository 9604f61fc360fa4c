package transfer

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/types"
)

// The compact encoding of a transfer in a payload or a forwarded batch:
//
//	transfer:  sender, recipient, body
//	body:      amount (varint), payment_id (8 bytes), tag (varint), [max_fee (varint)], [reference], signature
//	tag:       4 * zigzag(expires_at - previous expires_at) + 2 if max_fee is present + 1 if reference is present
//	reference: size (1 byte, not 0), UTF-8 text
//
// max_fee is present if it differs from the previous one. Both previous values start at 0.
const (
	hasReferenceFlag = 1 << iota
	hasMaxFeeFlag
	tagFlagBits = iota
)

const (
	// MinBodySize and MaxBodySize bound the compact encoding without its accounts.
	MinBodySize = 1 + 8 + 1 + len(chain.Signature{})
	MaxBodySize = 8 + 8 + 6 + 8 + 1 + types.MaxReferenceSize + len(chain.Signature{})
	// MinCompactSize and MaxCompactSize bound the output of CompactCodec.AppendTransfer.
	MinCompactSize = 2*len(chain.PublicKey{}) + MinBodySize
	MaxCompactSize = 2*len(chain.PublicKey{}) + MaxBodySize
)

// CompactCodec writes or reads one sequence of transfers. The zero value is at its start.
type CompactCodec struct {
	expiresAt, maxFee uint64
}

// AppendTransfer appends t, for which IsExecutable is true, with both addresses.
func (c *CompactCodec) AppendTransfer(buffer []byte, t *Transfer) []byte {
	return c.AppendBody(append(append(buffer, t.Sender[:]...), t.Recipient[:]...), t)
}

// ReadTransfer overwrites t with the output of AppendTransfer. The reader fails unless IsExecutable is true.
func (c *CompactCodec) ReadTransfer(reader *codec.Reader, t *Transfer) {
	reader.ReadInto(t.Sender[:])
	reader.ReadInto(t.Recipient[:])
	c.ReadBody(reader, t)
}

// AppendBody is AppendTransfer without the addresses.
func (c *CompactCodec) AppendBody(buffer []byte, t *Transfer) []byte {
	offset := int64(t.ExpiresAt - c.expiresAt)
	tag := uint64(offset<<1^offset>>63) << tagFlagBits
	if t.MaxFee != c.maxFee {
		tag |= hasMaxFeeFlag
	}
	if t.Reference.Len() != 0 {
		tag |= hasReferenceFlag
	}
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, t.Amount), t.PaymentID), tag)
	if tag&hasMaxFeeFlag != 0 {
		buffer = binary.AppendUvarint(buffer, t.MaxFee)
	}
	if tag&hasReferenceFlag != 0 {
		buffer, _ = t.Reference.AppendText(append(buffer, byte(t.Reference.Len())))
	}
	c.expiresAt, c.maxFee = t.ExpiresAt, t.MaxFee
	return append(buffer, t.Signature[:]...)
}

// ReadBody is ReadTransfer without the addresses, which it leaves unchanged.
func (c *CompactCodec) ReadBody(reader *codec.Reader, t *Transfer) {
	t.Amount, t.PaymentID = reader.ReadUvarint(MaxAmount), reader.ReadUint64()
	tag := reader.ReadUvarint((2*MaxExpiry+1)<<tagFlagBits - 1)
	zigzag := tag >> tagFlagBits
	c.expiresAt += zigzag>>1 ^ -(zigzag & 1)
	if tag&hasMaxFeeFlag != 0 {
		previous := c.maxFee
		if c.maxFee = reader.ReadUvarint(MaxAmount); c.maxFee == previous {
			reader.Failf("transfer repeats the previous max_fee %d, expected its omission", previous)
		}
	}
	t.ExpiresAt, t.MaxFee, t.Nonce, t.Reference = c.expiresAt, c.maxFee, 0, types.Reference{}
	if tag&hasReferenceFlag != 0 {
		if err := t.Reference.UnmarshalText(reader.ReadPrefixed(types.MaxReferenceSize)); err != nil {
			reader.Failf("%w", err)
		} else if t.Reference.Len() == 0 {
			reader.Failf("transfer has an empty reference, expected its omission")
		}
	}
	reader.ReadInto(t.Signature[:])
	if !t.IsExecutable() {
		reader.Failf("transfer has amount %d and expires_at %d, expected at least 1 and 1 to %d", t.Amount, t.ExpiresAt, MaxExpiry)
	}
}
