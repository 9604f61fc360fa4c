package ledger

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// OpenCopy flushes l, and returns a ledger with the same state whose blocks leave no trace in l.
// Its files are in directory, which must not exist. They are hard links where that is possible.
func (l *Ledger) OpenCopy(directory string) (*Ledger, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(l.config.Directory)
	if err == nil {
		err = os.Mkdir(directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() || isRestoreFile(name) || isSetAside(name) {
			continue
		}
		source, destination := l.store.getPath(name), filepath.Join(directory, name)
		// Only the address table changes in place.
		if name == addressFileName || os.Link(source, destination) != nil {
			if err := copyFile(source, destination); err != nil {
				return nil, err
			}
		}
	}
	config := l.config
	config.Directory, config.BeforeFlush = directory, nil
	return openLedger(config, l.limits)
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
