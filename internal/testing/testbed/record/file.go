package record

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// A record file is the gzip stream of fileMagic, the JSON fields of Host, the submissions and the order.
const (
	fileMagic      = "bulrush record 2\n"
	fileExtension  = ".record"
	maxDecodedSize = 2 << 30
)

// Save writes the record to a new file in directory that is named after the host.
// A further call replaces that file, but never the file of another Recorder, so a
// host that is started again leaves several files.
func (r *Recorder) Save(directory string) error {
	r.lock.Lock()
	defer r.lock.Unlock()
	encoded, err := r.host.Encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for part := 0; r.fileName == ""; part++ {
		name := fmt.Sprintf("host-%03d-%d%s", r.host.HostIndex, part, fileExtension)
		if _, err := os.Stat(filepath.Join(directory, name)); err != nil {
			r.fileName = name
		}
	}
	return fileio.WriteAtomically(filepath.Join(directory, r.fileName), func(output io.Writer) error {
		compressor := gzip.NewWriter(output)
		if _, err := compressor.Write(encoded); err != nil {
			return err
		}
		return compressor.Close()
	})
}

// Encode returns the uncompressed content of a record file.
func (h *Host) Encode() ([]byte, error) {
	fields, err := json.Marshal(h)
	if err != nil {
		return nil, fmt.Errorf("encode the record of host %d: %w", h.HostIndex, err)
	}
	buffer := appendTable(codec.AppendPrefixed([]byte(fileMagic), fields), submissionColumns, h.Submissions)
	buffer = codec.AppendCount(buffer, len(h.Order))
	for index := range h.Order {
		buffer = appendBlock(buffer, &h.Order[index])
	}
	return buffer, nil
}

// Decode is the inverse of Host.Encode. It does not check indexes against a plan.
func Decode(encoded []byte) (*Host, error) {
	reader := codec.NewReader(encoded)
	if magic := reader.ReadBytes(len(fileMagic)); string(magic) != fileMagic {
		return nil, fmt.Errorf("%w: the content starts with %q, expected %q", codec.ErrMalformed, magic, fileMagic)
	}
	host := &Host{}
	if err := json.Unmarshal(reader.ReadPrefixed(math.MaxInt32), host); err != nil {
		reader.Failf("JSON fields: %v", err)
	}
	host.Submissions = readTable(reader, submissionColumns)
	for range reader.ReadCount(math.MaxInt32, chain.MinCommitSize) {
		host.Order = append(host.Order, readBlock(reader))
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return host, nil
}

// LoadAll reads every record file in or below directories.
func LoadAll(directories ...string) ([]*Host, error) {
	var hosts []*Host
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != fileExtension {
				return err
			}
			host, err := loadFile(path)
			if err != nil {
				return fmt.Errorf("read record %s: %w", path, err)
			}
			hosts = append(hosts, host)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("found no *%s file in %v", fileExtension, directories)
	}
	return hosts, nil
}

func loadFile(path string) (*Host, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(decompressor, maxDecodedSize+1))
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxDecodedSize {
		return nil, fmt.Errorf("the content exceeds %d bytes", maxDecodedSize)
	}
	return Decode(encoded)
}
