package bulkpay

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// journalMagic includes the version of the format.
var journalMagic = [16]byte([]byte("bulrush pay v01\n"))

var (
	headerSize = binary.Size(journalHeader{}) + crc32.Size
	recordSize = binary.Size(record{})
)

// journalIdentity is what a rerun must not change.
type journalIdentity struct {
	ChainID  client.Hash
	Sender   client.Address
	RowsHash client.Hash
	RowCount uint32
}

// journalHeader starts the file, followed by its checksum. It fits one disk sector, so a write replaces it atomically.
type journalHeader struct {
	Magic    [16]byte
	Identity journalIdentity
	// Threshold applies to a run that names none.
	Threshold client.Percent
	// RecordCount records are committed. Bytes after them are from an interrupted commit, whose transfers were never sent.
	RecordCount     uint64
	RecordsChecksum uint32
}

// record is the state of one row. The last record of a row replaces the earlier ones.
type record struct {
	RowIndex uint32
	// These fields are 0 until the transfer is final.
	Outcome    client.Outcome
	Threshold  client.Percent
	Height     client.Height
	TimeMillis int64
	Fee        uint64
	// These fields complete the row to a transfer, whose id does not depend on its signature. ExpiresAt is 0 in a row that has none.
	PaymentID, ExpiresAt, MaxFee uint64
}

// journalFile is the part of os.File that a journal uses.
type journalFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// journal is an append-only file of records. The header counts the committed ones, so that an interrupted
// commit, which is harmless, differs from a truncated or damaged file, which could cause a second payment.
type journal struct {
	path   string
	lock   *flock.Flock
	file   journalFile
	header journalHeader
	// endedChainIDs has the chain of each row that became final on an exported chain, from which the journal has moved to that of header.
	endedChainIDs map[uint32]*client.Hash
	// uncommitted holds the encoded records that the next commit writes.
	uncommitted []byte
	// commitErr fails every commit after a failed one, because a second sync can succeed although the data is lost.
	commitErr error
}

// openJournal locks the journal at path, which it creates if necessary, and returns the last record of each row.
// The journal can also be of one of predecessorIDs. If it has moved from an accepted chain to another that has none of its transfers, that move is reverted.
func openJournal(path string, identity journalIdentity, predecessorIDs ...client.Hash) (*journal, []record, error) {
	lock := flock.New(path)
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, nil, fmt.Errorf("open the journal: %w", err)
	} else if !isLocked {
		return nil, nil, fmt.Errorf("another run has locked the journal %s; wait until it ends", path)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the journal: %w", err), lock.Close())
	}
	opened := &journal{path: path, lock: lock, file: file}
	records, err := opened.readRecords(identity, predecessorIDs...)
	if err == nil {
		// The previous run may have been killed between a write and its sync.
		err = errors.Join(file.Sync(), fileio.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("journal %s: %w", path, err), opened.closeFile())
	}
	return opened, records, nil
}

func (j *journal) readRecords(identity journalIdentity, predecessorIDs ...client.Hash) ([]record, error) {
	const damageAdvice = "restore it, or find the paid rows with `bulrush history` once the expiry window has passed"
	encoded := make([]byte, headerSize+1)
	readCount, err := j.file.ReadAt(encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A power loss during the first write can leave a header of zeros.
	isEmpty := readCount <= headerSize && len(bytes.Trim(encoded, "\x00")) == 0
	_, _ = binary.Decode(encoded, binary.BigEndian, &j.header) // The buffer is large enough.
	if !isEmpty && (j.header.Magic != journalMagic || !bytes.Equal(encoded[:headerSize], j.encodeHeader())) {
		return nil, errors.New("its header is damaged or of another format; " + damageAdvice)
	}
	records := make([]record, identity.RowCount)
	if j.isEmpty() {
		j.header = journalHeader{Magic: journalMagic, Identity: identity}
		return records, nil
	}
	revertedEnd := j.findRevertibleEnd(append([]client.Hash{identity.ChainID}, predecessorIDs...))
	if revertedEnd != nil {
		j.header.Identity.ChainID = revertedEnd.ChainID
	}
	if slices.Contains(predecessorIDs, j.header.Identity.ChainID) {
		identity.ChainID = j.header.Identity.ChainID
	}
	if err := j.header.Identity.checkRerun(identity); err != nil {
		return nil, err
	}
	checksum := crc32.NewIEEE()
	body := bufio.NewReader(io.TeeReader(io.NewSectionReader(j.file, int64(headerSize), int64(j.header.RecordCount)*int64(recordSize)), checksum))
	encoded = make([]byte, recordSize)
	for range j.header.RecordCount {
		if _, err = io.ReadFull(body, encoded); err != nil {
			break
		}
		var decoded record
		if _, _ = binary.Decode(encoded, binary.BigEndian, &decoded); decoded.RowIndex == chainEndIndex { // The buffer is large enough.
			j.endChain(client.Hash(encoded[binary.Size(decoded.RowIndex):]), records)
			continue
		}
		if decoded.RowIndex >= identity.RowCount {
			return nil, errors.New("a record is damaged; " + damageAdvice)
		}
		j.replaceRecord(records, &decoded)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || (err == nil && checksum.Sum32() != j.header.RecordsChecksum) {
		return nil, errors.New("it is truncated or damaged; " + damageAdvice)
	}
	if err == nil && revertedEnd != nil {
		err = j.restorePendingRecords(revertedEnd, records)
	}
	return records, err
}

// replaceRecord makes latest the state of its row, which is then on no ended chain.
func (j *journal) replaceRecord(records []record, latest *record) {
	records[latest.RowIndex] = *latest
	delete(j.endedChainIDs, latest.RowIndex)
}

// readRecordsAt decodes committed records into destination, starting at firstIndex.
func (j *journal) readRecordsAt(firstIndex uint64, destination any) error {
	return binary.Read(io.NewSectionReader(j.file, int64(headerSize)+int64(firstIndex)*int64(recordSize), int64(binary.Size(destination))), binary.BigEndian, destination)
}

func (i journalIdentity) checkRerun(rerun journalIdentity) error {
	const advice = "to complete those payments. Another --out with another file pays every row again"
	switch {
	case i.ChainID != rerun.ChainID:
		return fmt.Errorf("it has transfers for chain %s, but this is chain %s; use the first chain, or pass the --seal of its export at its successor, %s", i.ChainID, rerun.ChainID, advice)
	case i.Sender != rerun.Sender:
		return fmt.Errorf("it has transfers from the key %s, but --key is %s; use the first key %s", i.Sender, rerun.Sender, advice)
	case i != rerun:
		return fmt.Errorf("the CSV file has changed since its %d rows were first sent; use the first file %s", i.RowCount, advice)
	default:
		return nil
	}
}

// computeChecksum returns the checksum of the first recordCount records, which must be committed.
func (j *journal) computeChecksum(recordCount uint64) (uint32, error) {
	checksum := crc32.NewIEEE()
	_, err := io.Copy(checksum, io.NewSectionReader(j.file, int64(headerSize), int64(recordCount)*int64(recordSize)))
	return checksum.Sum32(), err
}

// readID returns the random payment id of the first record, which all copies of the journal share, or 0 if the journal is empty.
func (j *journal) readID() (uint64, error) {
	var first record
	if j.isEmpty() {
		return 0, nil
	}
	err := j.readRecordsAt(0, &first)
	return first.PaymentID, err
}

// isEmpty reports whether no transfer can have been sent.
func (j *journal) isEmpty() bool { return j.header.RecordCount == 0 }

func (j *journal) encodeHeader() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, &j.header) // Every field has a fixed size.
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// appendRecord adds a record to the next commit.
func (j *journal) appendRecord(added *record) {
	j.uncommitted, _ = binary.Append(j.uncommitted, binary.BigEndian, added) // Every field has a fixed size.
}

// commitRecords makes the appended records durable.
func (j *journal) commitRecords() error {
	if len(j.uncommitted) == 0 {
		return j.commitErr
	}
	if j.isEmpty() {
		j.writeDurably(j.encodeHeader(), 0)
	}
	j.writeDurably(j.uncommitted, int64(headerSize)+int64(j.header.RecordCount)*int64(recordSize))
	if j.commitErr == nil {
		j.header.RecordCount += uint64(len(j.uncommitted) / recordSize)
		j.header.RecordsChecksum = crc32.Update(j.header.RecordsChecksum, crc32.IEEETable, j.uncommitted)
		j.writeDurably(j.encodeHeader(), 0)
	}
	j.uncommitted = j.uncommitted[:0]
	return j.commitErr
}

// writeDurably does nothing after a failure, which it records in commitErr.
func (j *journal) writeDurably(data []byte, offset int64) {
	if j.commitErr == nil {
		_, j.commitErr = j.file.WriteAt(data, offset)
	}
	if j.commitErr == nil {
		j.commitErr = j.file.Sync()
	}
}

func (j *journal) closeFile() error { return errors.Join(j.file.Close(), j.lock.Close()) }
