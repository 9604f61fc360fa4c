package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
)

// ErrCorrupt reports local files that are damaged or belong to another chain.
var ErrCorrupt = statefile.ErrCorrupt

// detectDamage calls read, which may access mapped files. Once any goroutine has found damage, it
// returns that error instead, so every read fails and the next Execute stops the node.
func (l *Ledger) detectDamage(read func() error) error {
	if damage := l.damage.Load(); damage != nil {
		return *damage
	}
	err := statefile.CatchFaults(read)
	if errors.Is(err, ErrCorrupt) {
		return l.recordDamage(l.store.classifyDamage(err))
	}
	return err
}

// supersededFileError is damage in the data file at path, which only earlier states use.
type supersededFileError struct {
	error
	path string
}

func (e *supersededFileError) Unwrap() error { return e.error }

// FindSupersededFile returns the path of the damaged file that err reports if the newest state does not use it,
// and otherwise "". Once that file is removed, Open drops the states that use it.
func FindSupersededFile(err error) string {
	if superseded, isSuperseded := errors.AsType[*supersededFileError](err); isSuperseded {
		return superseded.path
	}
	return ""
}

// classifyDamage wraps err in a supersededFileError if it is one.
func (s *store) classifyDamage(err error) error {
	mismatch, isMismatch := errors.AsType[*statefile.ChecksumError](err)
	if !isMismatch || !s.catalog.listFileNames()[mismatch.FileName] {
		return err
	}
	if slices.ContainsFunc(s.catalog.getNewest().listDataFiles(), func(f *dataFile) bool { return f.getName() == mismatch.FileName }) {
		return err
	}
	return &supersededFileError{err, s.getPath(mismatch.FileName)}
}

var errOtherChain = errors.New("manifest is for another chain")

// recordDamage returns the first damage that was found, with its repair.
func (l *Ledger) recordDamage(err error) error {
	repair := fmt.Sprintf("remove the directory %s to rebuild the ledger from genesis and peers, "+
		"and keep a copy until that has succeeded", l.config.Directory)
	if errors.Is(err, errOtherChain) {
		repair = "if genesis.json was replaced or edited, restore it, and give a new chain a new home; " +
			"otherwise " + repair
	}
	err = fmt.Errorf("%w; %s", err, repair)
	l.damage.CompareAndSwap(nil, &err)
	return *l.damage.Load()
}

// readTable calls read under the table's read lock.
func (l *Ledger) readTable(read func(table *accountTable) error) error {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	if l.table.isClosed() {
		return ErrClosed
	}
	return l.detectDamage(func() error { return read(&l.table) })
}
