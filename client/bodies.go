package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

const (
	// progressBytes is the part of a response that counts as progress.
	progressBytes = 64 << 10
)

type progressKey struct{}

// withProgressCallback returns a context whose calls invoke onProgress for each progressBytes of their responses.
func withProgressCallback(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

type progressReader struct {
	io.ReadCloser
	onProgress     func()
	unreportedSize int
}

func (r *progressReader) Read(destination []byte) (int, error) {
	size, err := r.ReadCloser.Read(destination)
	if r.unreportedSize += size; r.unreportedSize >= progressBytes {
		r.unreportedSize = 0
		r.onProgress()
	}
	return size, err
}

// envelopeReader applies convert.MaxErrorBytes to the envelope that ends a stream, which is the only one with flags.
type envelopeReader struct {
	io.ReadCloser
	// unreadPrefix and unreadSize are the remainders of the current envelope's prefix and body.
	unreadPrefix []byte
	unreadSize   int64
}

func (r *envelopeReader) Read(destination []byte) (int, error) {
	if len(r.unreadPrefix) == 0 && r.unreadSize == 0 {
		prefix := make([]byte, envelopePrefixSize)
		if _, err := io.ReadFull(r.ReadCloser, prefix); err != nil {
			return 0, err
		}
		size := int64(binary.BigEndian.Uint32(prefix[1:]))
		if prefix[0] != 0 && size > convert.MaxErrorBytes {
			return 0, fmt.Errorf("%w response: the end of the stream has %d bytes, expected at most %d", ErrInvalid, size, convert.MaxErrorBytes)
		}
		r.unreadPrefix, r.unreadSize = prefix, size
	}
	if len(r.unreadPrefix) > 0 {
		size := copy(destination, r.unreadPrefix)
		r.unreadPrefix = r.unreadPrefix[size:]
		return size, nil
	}
	size, err := r.ReadCloser.Read(destination[:min(int64(len(destination)), r.unreadSize)])
	r.unreadSize -= int64(size)
	return size, err
}
