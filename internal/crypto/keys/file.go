package keys

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	fileVersion   = 1
	maxFileBytes  = 4096
	byteOrderMark = "\xef\xbb\xbf"
)

// keyFile is the JSON layout. PublicKey detects a damaged seed.
type keyFile struct {
	Version   int             `json:"version"`
	PublicKey chain.PublicKey `json:"public_key"`
	Seed      string          `json:"seed"`
}

// Load reads a key file. It refuses a file that other users can access, as isPrivateMode decides.
func Load(path string) (*PrivateKey, error) {
	content, err := readPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	key, err := decodeKeyFile(content)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

func readPrivateFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, fmt.Errorf("%s is a directory", path)
	}
	if mode := info.Mode().Perm(); !isPrivateMode(mode, getOwnerID(info), os.Geteuid()) {
		return nil, fmt.Errorf("%s has mode %04o, so other users can access it; run: chmod 600 %s", path, mode, path)
	}
	return io.ReadAll(io.LimitReader(file, maxFileBytes+1))
}

// isPrivateMode permits the group only if root has given the file to another user through it, as container platforms mount a secret.
func isPrivateMode(mode os.FileMode, ownerID, userID int) bool {
	return mode&0o077 == 0 || (mode&0o007 == 0 && ownerID == 0 && userID != 0)
}

func decodeKeyFile(content []byte) (*PrivateKey, error) {
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxFileBytes)
	}
	var fields keyFile
	content = bytes.TrimPrefix(content, []byte(byteOrderMark))
	// A field name may have any letter case, but must not occur twice.
	if err := cmp.Or(json.Unmarshal(content, &fields), fileio.ValidateJSON(bytes.ToLower(content))); err != nil {
		return nil, fmt.Errorf("expected JSON with version, public_key and seed: %w", err)
	}
	if fields.Version != fileVersion {
		return nil, fmt.Errorf("version is %d, expected %d", fields.Version, fileVersion)
	}
	seed, err := hex.DecodeString(fields.Seed)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("seed is not %d hex digits", 2*ed25519.SeedSize)
	}
	key := FromSeed([ed25519.SeedSize]byte(seed))
	if key.GetPublicKey() != fields.PublicKey {
		return nil, fmt.Errorf("public_key is %s, but seed yields %s", fields.PublicKey, key.GetPublicKey())
	}
	return key, nil
}

// Save durably creates a key file with mode 0600. If path exists, it returns an
// error that wraps fs.ErrExist.
func (k *PrivateKey) Save(path string) error {
	content, err := json.MarshalIndent(keyFile{fileVersion, k.GetPublicKey(), hex.EncodeToString(k.getBytes().Seed())}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode key file: %w", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	_, err = file.Write(append(content, '\n'))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write key file: %w", errors.Join(err, os.Remove(path)))
	}
	if err := fileio.SyncDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("sync directory of key file: %w", err)
	}
	return nil
}
