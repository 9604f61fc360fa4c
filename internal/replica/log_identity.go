package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

const (
	identityFileName    = "identity"
	identityFileContent = "The log records this file's inode number and change time, to detect that it was copied.\n"
)

// logIdentity tells the files of a log from copies. A copy that replaces the batch file changes its inode.
// One that overwrites the directory's files in place changes the time of the identity file.
// It is zero in a log that no process has bound to its files.
type logIdentity struct {
	batchFileInode uint64
	identityFile   storage.FileIdentity
}

func (i logIdentity) appendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, i.batchFileInode), i.identityFile.Inode)
	return binary.BigEndian.AppendUint64(buffer, uint64(i.identityFile.ChangeTime))
}

func readLogIdentity(reader *codec.Reader) logIdentity {
	return logIdentity{reader.ReadUint64(), storage.FileIdentity{Inode: reader.ReadUint64(), ChangeTime: int64(reader.ReadUint64())}}
}

// logFiles are the files of an open log.
type logFiles struct {
	fileSystem storage.FS
	directory  string
	log        *wal.Log
}

func (r *Replica) getLogFiles() logFiles { return logFiles{r.config.FS, r.config.Directory, r.log} }

func (f logFiles) getIdentity() (logIdentity, error) {
	batchFile, err := f.log.GetBatchFileIdentity()
	if err != nil {
		return logIdentity{}, err
	}
	identityFile, err := f.fileSystem.GetIdentity(filepath.Join(f.directory, identityFileName))
	return logIdentity{batchFile.Inode, identityFile}, err
}

// isCopyOf directly follows wal.OpenLog. It reports whether the files differ from those of recorded, or were overwritten.
func (f logFiles) isCopyOf(recorded logIdentity) (bool, error) {
	identity, err := f.getIdentity()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read the identity of the write-ahead log: %w", err)
	}
	return recorded != logIdentity{} && (recorded != identity || f.log.CheckBatchFile() != nil), nil
}

// bindIdentity returns the identity to record. Unless that equals recorded, it first creates the
// identity file, because a copy of that file lacks its reserved blocks.
func (f logFiles) bindIdentity(recorded logIdentity) (logIdentity, error) {
	identity, err := f.getIdentity()
	if errors.Is(err, fs.ErrNotExist) || (err == nil && identity != recorded) {
		if err = f.createIdentityFile(); err == nil {
			identity, err = f.getIdentity()
		}
	}
	if err != nil {
		return logIdentity{}, fmt.Errorf("record the identity of the write-ahead log: %w", err)
	}
	return identity, nil
}

// createIdentityFile writes the file in place, because a rename would change its time after its sync.
func (f logFiles) createIdentityFile() error {
	file, err := f.fileSystem.Create(filepath.Join(f.directory, identityFileName))
	if err != nil {
		return err
	}
	storage.ReserveIdentityBlocks(file, int64(len(identityFileContent)))
	if _, err = file.WriteAt([]byte(identityFileContent), 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = f.fileSystem.SyncDirectory(f.directory)
	}
	return errors.Join(err, file.Close())
}
