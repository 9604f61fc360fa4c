package transfer

import "encoding/binary"

// GetSignaturePrefix returns the first 8 bytes of Signature, which distinguish two signatures of one id.
func (t *Transfer) GetSignaturePrefix() uint64 { return binary.BigEndian.Uint64(t.Signature[:]) }
