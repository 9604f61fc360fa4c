package proof

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// An export seals every key that its chain has not sealed, and the successor's genesis has the root
// of that last seal. Its file is lastSealMagic, the exported chain's id, the start of the range, and the keys.
const lastSealMagic = "bulrush seal 1\n"

// LastSeal lists the transfers that an exported chain had ordered and not yet sealed. Its range ends at transfer.MaxKey.
type LastSeal struct {
	*transfer.Seal
	ChainID chain.Hash
}

// BuildLastSeal returns the seal of keys, which ascend from start.
func BuildLastSeal(chainID chain.Hash, start transfer.Key, keys []transfer.Key) *LastSeal {
	content := transfer.Segment{KeyRange: transfer.KeyRange{Start: start, End: transfer.MaxKey}, Keys: keys}
	return &LastSeal{Seal: transfer.BuildSeal(chainID, content), ChainID: chainID}
}

// LookupTransfer reports whether the seal's range has the transfer, and if so whether it was ordered.
func (s *LastSeal) LookupTransfer(expiresAt uint64, id chain.Hash) (isCovered, isOrdered bool) {
	key := transfer.Key{ExpiresAt: expiresAt, ID: id}
	return s.Contains(key), slices.Contains(s.Keys, key)
}

// WriteFile writes the contents of a seal file.
func (s *LastSeal) WriteFile(destination io.Writer) error {
	// A bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(destination)
	_, _ = writer.Write(s.Start.Append(append([]byte(lastSealMagic), s.ChainID[:]...)))
	for index := range s.Keys {
		_, _ = writer.Write(s.Keys[index].Append(writer.AvailableBuffer()))
	}
	return writer.Flush()
}

// ReadLastSeal reads a seal file and checks that it has the given root.
func ReadLastSeal(source io.Reader, root chain.Hash) (*LastSeal, error) {
	header := make([]byte, len(lastSealMagic)+len(chain.Hash{})+transfer.KeySize)
	_, err := io.ReadFull(source, header)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	} else if err != nil || !bytes.HasPrefix(header, []byte(lastSealMagic)) {
		return nil, fmt.Errorf("%w: the file is not the seal of an export", chain.ErrInvalid)
	}
	encodedKeys, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(header[len(lastSealMagic):])
	chainID, start := chain.ReadHash(reader), transfer.ReadKey(reader)
	reader = codec.NewReader(encodedKeys)
	keys := make([]transfer.Key, len(encodedKeys)/transfer.KeySize)
	for index := range keys {
		keys[index] = transfer.ReadKey(reader)
	}
	seal := BuildLastSeal(chainID, start, keys)
	if reader.Finish() != nil || seal.GetRoot() != root {
		return nil, fmt.Errorf("%w: the seal does not have the root %s, so it is damaged or belongs to another export", chain.ErrInvalid, root)
	}
	return seal, nil
}
