// Package fileio reads and replaces the files that operators handle directly:
// genesis documents, registrations, account lists and configuration.
package fileio

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewTextReader returns source as UTF-8 without a byte order mark. It converts
// UTF-16 that starts with a byte order mark.
func NewTextReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// DecodeText applies NewTextReader to encoded. It returns encoded itself if that starts with ASCII, and so has no byte order mark.
func DecodeText(encoded []byte) ([]byte, error) {
	if len(encoded) > 0 && encoded[0] < utf8.RuneSelf {
		return encoded, nil
	}
	return io.ReadAll(NewTextReader(bytes.NewReader(encoded)))
}

// ReadText reads a text file of at most maxSize bytes through NewTextReader.
func ReadText(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// The size of a pipe is unknown, so the buffer can still grow.
	encoded := bytes.NewBuffer(make([]byte, 0, min(info.Size(), maxSize)+bytes.MinRead+1))
	if size, err := encoded.ReadFrom(io.LimitReader(file, maxSize+1)); err != nil {
		return nil, err
	} else if size > maxSize {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, maxSize)
	}
	return DecodeText(encoded.Bytes())
}

// WriteAtomically durably replaces path with what writeContent writes. After a
// failure or a crash, path has either its old or its new content.
func WriteAtomically(path string, writeContent func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		// The cause alone, without the name of the temporary file.
		return fmt.Errorf("write %s: %w", path, cmp.Or(errors.Unwrap(err), err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	writer := bufio.NewWriterSize(file, 64<<10)
	if err := writeContent(writer); err != nil {
		return err
	}
	if err := errors.Join(writer.Flush(), file.Chmod(0o644), file.Sync()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// CreateDirectory is os.MkdirAll, but makes each new directory durable by a sync of its parent.
func CreateDirectory(path string, mode os.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := CreateDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteJSON atomically replaces path with the indented JSON encoding of value.
func WriteJSON(path string, value any) error {
	return WriteAtomically(path, func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}
