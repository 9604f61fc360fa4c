package bulkpay

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// memoryFile records each content that a power loss could leave.
type memoryFile struct {
	journalFile
	synced, written []byte
	crashImages     [][]byte
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	applyWrite := func(content, data []byte) []byte {
		content = append(slices.Clone(content), make([]byte, max(0, int(offset)+len(data)-len(content)))...)
		copy(content[offset:], data)
		return content
	}
	// Unsynced writes reach the disk in any order. Only that of the header, which is within a sector, is atomic.
	f.crashImages = append(f.crashImages, applyWrite(f.synced, data))
	if int(offset) >= len(f.synced) {
		f.crashImages = append(f.crashImages, applyWrite(f.synced, make([]byte, len(data))), applyWrite(f.synced, make([]byte, len(data)/2)))
	}
	f.written = applyWrite(f.written, data)
	return len(data), nil
}

func (f *memoryFile) Sync() error {
	f.synced = f.written
	return nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.synced).ReadAt(buffer, offset)
}

var testIdentity = journalIdentity{RowCount: 3}

func readImage(content []byte) (*journal, []record, error) {
	opened := &journal{file: &memoryFile{synced: content, written: content}}
	records, err := opened.readRecords(testIdentity)
	return opened, records, err
}

// commitRows returns a file with one commit per row, after checking every crash during each.
func commitRows(t testing.TB) []byte {
	current, committed, _ := readImage(nil)
	file := current.file.(*memoryFile)
	for index := range testIdentity.RowCount {
		previous := slices.Clone(committed)
		committed[index], file.crashImages = record{RowIndex: index, ExpiresAt: 7, PaymentID: 9}, nil
		current.appendRecord(&committed[index])
		testutil.RequireNoError(t, current.commitRecords())
		for _, image := range file.crashImages {
			if _, records, err := readImage(image); err != nil || !slices.Equal(records, previous) && !slices.Equal(records, committed) {
				t.Fatalf("a crash in commit %d leaves the records %v with error %v", index, records, err)
			}
		}
		if _, records, err := readImage(file.synced); err != nil || !slices.Equal(records, committed) {
			t.Fatalf("the synced records after commit %d are %v with error %v", index, records, err)
		}
	}
	return file.synced
}

func TestJournalSurvivesPowerLossAndRefusesDamage(t *testing.T) {
	content := commitRows(t)
	for index := range content {
		damaged := slices.Clone(content)
		damaged[index] ^= 1
		for _, image := range [][]byte{damaged, content[:min(index+1, len(content)-1)]} {
			_, _, err := readImage(image)
			testutil.CheckErrorContains(t, err, "damaged")
		}
	}
}

func TestJournalIsLockedAndBoundToItsPayments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	testutil.RequireNoError(t, os.WriteFile(path, commitRows(t), 0o600))
	for expected, identity := range map[string]journalIdentity{
		"first chain": {RowCount: 3, ChainID: [32]byte{1}}, "first key": {RowCount: 3, Sender: payee}, "has changed": {RowCount: 3, RowsHash: [32]byte{1}},
	} {
		_, _, err := openJournal(path, identity)
		testutil.CheckErrorContains(t, err, expected)
	}
	first, _, err := openJournal(path, testIdentity)
	testutil.RequireNoError(t, err)
	_, _, err = openJournal(path, testIdentity)
	testutil.CheckErrorContains(t, err, "another run")
	testutil.RequireNoError(t, first.closeFile())
}

func FuzzReadRecords(f *testing.F) {
	f.Add(commitRows(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, records, err := readImage(content); err == nil && len(records) != int(testIdentity.RowCount) {
			t.Errorf("there are %d records, expected %d", len(records), testIdentity.RowCount)
		}
	})
}
