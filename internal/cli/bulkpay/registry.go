package bulkpay

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	registryVersion  = 1
	maxRegistryBytes = 64 << 20
)

// registry lists the journals that have paid one list of rows from one key. It is outside their directories,
// so that it outlives their loss and is not restored with them. It is written after a journal's commit, and before the transfers are sent.
type registry struct {
	path    string
	lock    *flock.Flock
	journal *journal
	// current is the entry of journal, whose ID is 0 while that is empty.
	current registryEntry
	content registryFile
}

type registryFile struct {
	Version  int             `json:"version"`
	Journals []registryEntry `json:"journals"`
}

type registryEntry struct {
	// ID is the result of journal.readID.
	ID          uint64      `json:"id,string"`
	ChainID     client.Hash `json:"chain_id"`
	JournalPath string      `json:"journal"`
	CSVPath     string      `json:"csv"`
	// RecordCount and RecordsChecksum are those of the journal's last commit with a new transfer.
	RecordCount     uint64 `json:"record_count"`
	RecordsChecksum uint32 `json:"records_checksum"`
	IsFinished      bool   `json:"is_finished"`
}

// openRegistry locks and reads the registry for the key and the rows of opened.
func openRegistry(config *Config, opened *journal) (_ *registry, err error) {
	identity := &opened.header.Identity
	directory := filepath.Join(config.StateDirectory, "payrolls", identity.Sender.String())
	r := &registry{path: filepath.Join(directory, identity.RowsHash.String()+".json"), journal: opened, content: registryFile{Version: registryVersion}}
	r.current.ChainID, r.lock = identity.ChainID, flock.New(r.path+".lock")
	var idErr, journalErr, csvErr error
	r.current.ID, idErr = opened.readID()
	r.current.JournalPath, journalErr = filepath.Abs(config.JournalPath)
	r.current.CSVPath, csvErr = resolveCSVPath(config.CSVPath)
	if err := errors.Join(idErr, journalErr, csvErr); err != nil {
		return nil, err
	}
	isLocked := false
	if err = fileio.CreateDirectory(directory, 0o700); err == nil {
		isLocked, err = r.lock.TryLock()
	}
	if err != nil {
		return nil, fmt.Errorf("%w; pass a persistent, writable --state-dir", err)
	} else if !isLocked {
		return nil, errors.New("another run is paying the same rows from this key; wait until it ends")
	}
	if err := r.readFile(); err != nil {
		return nil, errors.Join(fmt.Errorf("the record of these payments, %s: %w", r.path, err), r.lock.Close())
	}
	return r, nil
}

// resolveCSVPath returns the absolute path of a regular file without symbolic links. A pipe has no identity, so it gives the empty string.
func resolveCSVPath(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(resolved)
}

// getPointerPath returns the file that names the registry of the last payments from the CSV file.
func (r *registry) getPointerPath() string {
	return filepath.Join(filepath.Dir(r.path), fmt.Sprintf("%x.csv-path", sha256.Sum256([]byte(r.current.CSVPath))))
}

// checkEarlierContent fails if the CSV file had other rows whose payments are unfinished.
func (r *registry) checkEarlierContent() error {
	name, err := fileio.ReadText(r.getPointerPath(), maxRegistryBytes)
	if errors.Is(err, fs.ErrNotExist) || r.current.CSVPath == "" {
		return nil
	} else if err != nil {
		return err
	}
	earlier := registry{path: filepath.Join(filepath.Dir(r.path), filepath.Base(string(name))), content: registryFile{Version: registryVersion}}
	if err := earlier.readFile(); err != nil {
		return fmt.Errorf("the record of earlier payments, %s: %w", earlier.path, err)
	}
	for _, entry := range earlier.content.Journals {
		if !entry.IsFinished && entry.CSVPath == r.current.CSVPath {
			return fmt.Errorf("%s has changed since the journal %s began to pay it; restore the file, and repeat the command with that --out. %s",
				entry.CSVPath, entry.JournalPath, earlier.describeLossAdvice())
		}
	}
	return nil
}

func (r *registry) readFile() error {
	encoded, err := fileio.ReadText(r.path, maxRegistryBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := fileio.DecodeJSON(encoded, &r.content); err != nil {
		return err
	}
	if r.content.Version != registryVersion {
		return fmt.Errorf("it has version %d, expected %d", r.content.Version, registryVersion)
	}
	return nil
}

func (r *registry) findCurrentIndex() int {
	return slices.IndexFunc(r.content.Journals, func(entry registryEntry) bool { return entry.ID == r.current.ID })
}

// admitJournal fails unless the journal may send transfers. isRepeated is Config.IsRepeated.
func (r *registry) admitJournal(isRepeated bool) (err error) {
	if index := r.findCurrentIndex(); index >= 0 {
		err = r.checkPrefix(&r.content.Journals[index])
	} else {
		err = r.checkOtherJournals(isRepeated)
	}
	if err != nil || r.journal.isEmpty() {
		return err
	}
	// The journal may be of an earlier release or another machine, or ahead after a kill.
	return r.recordJournal()
}

func (r *registry) describeLossAdvice() string {
	return "If that journal is lost, find the paid rows with `bulrush history` once the expiry window has passed, and pay the others from a new file; " +
		"if there is none, delete " + r.path
}

// checkPrefix fails unless the journal starts with the records that entry describes.
func (r *registry) checkPrefix(entry *registryEntry) error {
	if entry.RecordCount <= r.journal.header.RecordCount {
		if checksum, err := r.journal.computeChecksum(entry.RecordCount); err != nil || checksum == entry.RecordsChecksum {
			return err
		}
	}
	return fmt.Errorf("the journal %s is an outdated copy, which lacks transfers that were sent; use the one that was last written as %s. %s",
		r.current.JournalPath, entry.JournalPath, r.describeLossAdvice())
}

func (r *registry) checkOtherJournals(isRepeated bool) error {
	for _, entry := range slices.Backward(r.content.Journals) {
		if !entry.IsFinished {
			return fmt.Errorf("the journal %s has begun to pay the same rows on chain %s; repeat the command with its --out to finish them. %s",
				entry.JournalPath, entry.ChainID, r.describeLossAdvice())
		}
		// Any other chain can be an ancestor of this one, since a genesis names only its direct predecessor.
		if !isRepeated && entry.CSVPath == r.current.CSVPath {
			return fmt.Errorf("the journal %s has already paid the same rows of %s on chain %s; pass --repeat to pay them again",
				entry.JournalPath, cmp.Or(entry.CSVPath, "a pipe"), entry.ChainID)
		}
	}
	return r.checkEarlierContent()
}

// recordJournal durably stores the committed state of the journal, which is not empty.
func (r *registry) recordJournal() (err error) {
	if r.current.ID, err = r.journal.readID(); err != nil {
		return err
	}
	r.current.ChainID = r.journal.header.Identity.ChainID
	r.current.RecordCount, r.current.RecordsChecksum = r.journal.header.RecordCount, r.journal.header.RecordsChecksum
	if index := r.findCurrentIndex(); index >= 0 {
		r.content.Journals[index] = r.current
	} else {
		r.content.Journals = append(r.content.Journals, r.current)
		if err := fileio.WriteAtomically(r.getPointerPath(), func(writer io.Writer) error {
			_, err := io.WriteString(writer, filepath.Base(r.path))
			return err
		}); err != nil {
			return err
		}
	}
	return fileio.WriteJSON(r.path, r.content)
}

func (r *registry) markFinished() error {
	r.current.IsFinished = true
	return r.recordJournal()
}
