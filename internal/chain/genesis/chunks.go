package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ChunkAccountCount is the number of records in each chunk of an accounts file but the last.
const ChunkAccountCount = 8192

// ReadAccountChunk returns the records of a chunk of the accounts file at path. An index beyond the file wraps io.EOF.
func ReadAccountChunk(path string, index uint32) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, ChunkAccountCount*accountRecordSize)
	size, err := file.ReadAt(chunk, int64(len(accountsHeader))+int64(index)*int64(len(chunk)))
	if err != nil && (size == 0 || !errors.Is(err, io.EOF)) {
		return nil, fmt.Errorf("chunk %d of the genesis accounts: %w", index, err)
	}
	return chunk[:size], nil
}

// DecodeAccountChunk returns the accounts of a chunk, which must have expectedCount.
func DecodeAccountChunk(chunk []byte, expectedCount int) (accounts []Account, _ error) {
	if len(chunk) != expectedCount*accountRecordSize {
		return nil, fmt.Errorf("a chunk of the genesis accounts has %d bytes, expected %d", len(chunk), expectedCount*accountRecordSize)
	}
	for record := range slices.Chunk(chunk, accountRecordSize) {
		accounts = append(accounts, decodeAccount(record))
	}
	return accounts, nil
}

func decodeAccount(record []byte) Account {
	return Account{Address: chain.PublicKey(record), Balance: binary.BigEndian.Uint64(record[32:])}
}
