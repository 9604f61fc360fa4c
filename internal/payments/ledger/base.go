package ledger

import (
	"fmt"
)

// baseState is a state file with its addresses and their index, all mapped.
type baseState struct {
	manifest  *manifest
	addresses []byte
	records   []byte
	// index may be shared with the next baseState.
	index *addressIndex
}

// mapBase maps the state that m describes, with the records in the file
// recordFileName. It extends the index of previous, which may be nil, if there is room.
func (l *Ledger) mapBase(m *manifest, recordFileName string, previous *baseState) (_ *baseState, err error) {
	base := &baseState{manifest: m}
	defer func() {
		if err != nil {
			base.releaseMappings(previous)
		}
	}()
	if base.addresses, err = l.directory.mapFile(addressFileName, m.getAddressBytes()); err != nil {
		return nil, err
	}
	if base.records, err = l.directory.mapFile(recordFileName, m.getRecordBytes()); err != nil {
		return nil, err
	}
	var indexedCount AccountIndex
	if previous != nil && previous.index.canHold(m.accountCount) {
		base.index, indexedCount = previous.index, previous.manifest.accountCount
	} else if base.index, err = newAddressIndex(l.directory, m.accountCount); err != nil {
		return nil, err
	}
	if err := base.index.insertAddresses(base.addresses, indexedCount); err != nil {
		return nil, err
	}
	return base, nil
}

// releaseMappings unmaps what b does not share with survivor. Either may be nil.
func (b *baseState) releaseMappings(survivor *baseState) {
	if b == nil {
		return
	}
	releaseMapping(b.addresses)
	releaseMapping(b.records)
	if b.index != nil && (survivor == nil || survivor.index != b.index) {
		releaseMapping(b.index.mapping)
	}
}

// loadVerifiedBase checks every chunk of the state that m describes, and maps it.
func (l *Ledger) loadVerifiedBase(m *manifest) (*baseState, error) {
	for index := range m.chunkHashes {
		if _, err := readVerifiedChunk(l.directory, m, index); err != nil {
			return nil, err
		}
	}
	return l.mapBase(m, getStateFileName(m.commit.Height), nil)
}

// publishBase turns stateFile, which holds the records of m, into the newest
// durable state. The addresses of m must be synced. The rename is the commit point.
func (l *Ledger) publishBase(stateFile *file, m *manifest, previous *baseState) (*baseState, error) {
	if err := finishStateFile(stateFile, m); err != nil {
		return nil, err
	}
	base, err := l.mapBase(m, stateFile.name, previous)
	if err != nil {
		return nil, err
	}
	if err = l.directory.renameDurably(stateFile.name, getStateFileName(m.commit.Height)); err == nil {
		err = l.catalog.addState(m)
	}
	if err != nil {
		base.releaseMappings(previous)
		return nil, fmt.Errorf("publish the state at height %d: %w", m.commit.Height, err)
	}
	return base, nil
}

// stateFiles is the pair of files that a new state is written to.
type stateFiles struct {
	addresses, records *file
}

func openStateFiles(directory *directory, recordFileName string) (stateFiles, error) {
	addresses, err := directory.openFile(addressFileName)
	if err != nil {
		return stateFiles{}, err
	}
	records, err := directory.openFile(recordFileName)
	if err != nil {
		addresses.closeFile()
		return stateFiles{}, err
	}
	return stateFiles{addresses: addresses, records: records}, nil
}

func (f stateFiles) selectFile(location chunkRange) *file {
	if location.isAddresses {
		return f.addresses
	}
	return f.records
}

func (f stateFiles) closeFiles() {
	f.addresses.closeFile()
	f.records.closeFile()
}
