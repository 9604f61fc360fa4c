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

const identityFileContent = "The log records this file's inode number and change time, to detect that it was copied.\n"

// identityFileNames alternate at each start of a validator. Both files exist until the log has recorded the new one.
var identityFileNames = [2]string{"identity", "identity-2"}

// logIdentity tells the files of a log from copies. A copy that replaces the batch file changes its inode.
// One that overwrites the directory's files in place changes the time of the identity file.
// A program can restore that time, or skip the file, so each start also replaces it.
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

func (f logFiles) getIdentityPath(nameIndex int) string {
	return filepath.Join(f.directory, identityFileNames[nameIndex])
}

func (f logFiles) getIdentity(nameIndex int) (logIdentity, error) {
	batchFile, err := f.log.GetBatchFileIdentity()
	if err != nil {
		return logIdentity{}, err
	}
	identityFile, err := f.fileSystem.GetIdentity(f.getIdentityPath(nameIndex))
	return logIdentity{batchFile.Inode, identityFile}, err
}

// findIdentityFile returns the index of the name with which the files have the identity recorded.
func (f logFiles) findIdentityFile(recorded logIdentity) (nameIndex int, found bool, err error) {
	for nameIndex := range identityFileNames {
		if identity, err := f.getIdentity(nameIndex); err == nil && identity == recorded {
			return nameIndex, true, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, false, fmt.Errorf("read the identity of the write-ahead log: %w", err)
		}
	}
	return 0, false, nil
}

// isCopyOf directly follows wal.OpenLog. It reports whether the files differ from those of recorded, or were overwritten.
func (f logFiles) isCopyOf(recorded logIdentity) (bool, error) {
	_, found, err := f.findIdentityFile(recorded)
	return err == nil && recorded != logIdentity{} && (!found || f.log.CheckBatchFile() != nil), err
}

// bindIdentity returns the identity to record. Unless that equals recorded, it first creates the
// identity file, because a copy of that file lacks its reserved blocks.
func (f logFiles) bindIdentity(recorded logIdentity) (logIdentity, error) {
	if _, found, err := f.findIdentityFile(recorded); found || err != nil {
		return recorded, err
	}
	if err := f.removeIdentityFile(1); err != nil {
		return logIdentity{}, err
	}
	return f.createIdentityFile(0)
}

// replaceIdentity creates another identity file, lets record make its identity durable, and removes the file of recorded.
// A backup from before then matches no file, however it is restored.
func (f logFiles) replaceIdentity(recorded logIdentity, record func(logIdentity) error) error {
	nameIndex, _, err := f.findIdentityFile(recorded)
	if err != nil {
		return err
	}
	identity, err := f.createIdentityFile(1 - nameIndex)
	if err == nil {
		err = record(identity)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.removeIdentityFile(nameIndex), f.fileSystem.SyncDirectory(f.directory))
}

func (f logFiles) removeIdentityFile(nameIndex int) error {
	if err := f.fileSystem.Remove(f.getIdentityPath(nameIndex)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f logFiles) createIdentityFile(nameIndex int) (logIdentity, error) {
	err := f.removeIdentityFile(nameIndex)
	if err == nil {
		err = storage.CreateIdentityFile(f.fileSystem, f.getIdentityPath(nameIndex), []byte(identityFileContent))
	}
	if err != nil {
		return logIdentity{}, fmt.Errorf("record the identity of the write-ahead log: %w", err)
	}
	return f.getIdentity(nameIndex)
}
