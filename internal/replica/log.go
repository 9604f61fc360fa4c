package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// The log holds one era: an era record, and then the records below and the
// core's, in the order of events. The first byte of a record is its kind.
const (
	// recordEra holds everything that outlives an era.
	recordEra = 1
	// recordFirstEra sets the first era in which the validator may sign. Only a rebuild lowers it.
	recordFirstEra = 2
	// recordPayload holds a validated payload.
	recordPayload = 3
	// recordHeights raises the final heights. It has a threshold and a height for each step of the table.
	recordHeights = 4
	// recordEvidence holds evidence that no core has recorded.
	recordEvidence = 5

	logVersion = 1
)

// signingState is the content of the era record.
//
// Invariant: the validator's own latest unit in the log, or else
// highestHeaders[self], is its high-water mark. It has sent nothing above it.
type signingState struct {
	// log is nil while the signing state is lost.
	log *wal.Log
	// checkpoint starts the log's era; it is nil in era 0.
	checkpoint *chain.Checkpoint
	era        chain.Era
	firstEra   chain.Era
	// highestHeaders has each validator's highest header of earlier eras, or nil.
	highestHeaders []*chain.Header
	// evidence has one record per equivocator, in the order of recording.
	evidence     []*chain.Evidence
	finalHeights chain.FinalHeights
	// syncedHeights is the part of finalHeights that survives a crash.
	syncedHeights chain.FinalHeights
	// observerIdentity is the content of recordObserverIdentity, or zero.
	observerIdentity logIdentity
	// ownStart and peerStarts have records of their own. peerStarts has the highest registered id of each peer.
	ownStart   ownStart
	peerStarts map[chain.ValidatorIndex]startID
	// takeover is the last recordTakeover, or zero.
	takeover takeoverRecord
}

// Initialize creates the signing state of a key that has never signed on this chain.
func Initialize(fileSystem storage.FS, directory string, network *chain.Network, publicKey chain.PublicKey) error {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(names) != 0 {
		return fmt.Errorf("signing state already exists in %s", directory)
	}
	return wal.CreateLog(fileSystem, directory, new(signingState).encodeEraRecord(network, publicKey))
}

// DiscardSigningState deletes the signing state, as a restore from a backup
// requires. At its next start the validator signs nothing until the era after next.
func DiscardSigningState(fileSystem storage.FS, directory string) error {
	if err := storage.RemoveFiles(fileSystem, directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *signingState) encodeEraRecord(network *chain.Network, publicKey chain.PublicKey) []byte {
	record := append(append([]byte{recordEra, logVersion}, network.ChainID[:]...), publicKey[:]...)
	record = codec.AppendBool(binary.BigEndian.AppendUint64(record, uint64(s.firstEra)), s.checkpoint != nil)
	if s.checkpoint != nil {
		record = s.checkpoint.Append(record)
	}
	var headers []*chain.Header
	for _, header := range s.highestHeaders {
		if header != nil {
			headers = append(headers, header)
		}
	}
	record = wire.AppendEvidenceList(chain.AppendHeaders(record, headers), s.evidence)
	for _, height := range s.finalHeights {
		record = binary.AppendUvarint(record, uint64(height))
	}
	return record
}

func (r *Replica) readEraRecord(reader *codec.Reader) error {
	network := r.config.Network
	if version := reader.ReadUint8(); version != logVersion {
		return fmt.Errorf("log has format version %d, expected %d", version, logVersion)
	}
	chainID, publicKey := chain.ReadHash(reader), chain.PublicKey(chain.ReadHash(reader))
	if chainID != network.ChainID || publicKey != r.config.PublicKey {
		return fmt.Errorf("signing state belongs to key %s on chain %s, expected key %s on chain %s", publicKey, chainID, r.config.PublicKey, network.ChainID)
	}
	r.firstEra = chain.Era(reader.ReadUint64())
	if reader.ReadBool() {
		r.checkpoint = chain.ReadCheckpoint(reader, network)
	}
	for _, header := range chain.ReadHeaders(reader, network) {
		r.highestHeaders[header.Creator] = header
	}
	r.evidence = wire.ReadEvidenceList(reader, network)
	for index := range r.finalHeights {
		r.finalHeights[index] = chain.Height(reader.ReadUvarint(1<<64 - 1))
	}
	return reader.Finish()
}

// encodePayloadPrefix returns the part of a payload record that precedes the payload.
func encodePayloadPrefix(entry *payloadEntry) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{recordPayload}, uint64(entry.height)), entry.header.ID[:]...)
}

func encodeHeightsRecord(heights *chain.FinalHeights) []byte {
	record, last := []byte{recordHeights}, chain.Height(0)
	for threshold := chain.MaxThreshold; threshold > 0; threshold-- {
		if heights[threshold] > last {
			last = heights[threshold]
			record = binary.AppendUvarint(append(record, byte(threshold)), uint64(last))
		}
	}
	return record
}

func (r *Replica) replayRecord(record []byte) error {
	reader := codec.NewReader(record)
	switch kind := reader.ReadUint8(); {
	case kind == recordEra && r.core == nil:
		if err := r.readEraRecord(reader); err != nil {
			return err
		}
		r.createCore(nil)
		return nil
	case r.core == nil:
		reader.Failf("log has a record of kind %d before its era record", kind)
	case kind >= consensus.FirstRecordKind:
		return r.core.Replay(record)
	case kind == recordFirstEra:
		r.replayFirstEra(chain.Era(reader.ReadUint64()))
	case kind == recordOwnStart:
		r.ownStart = readOwnStart(reader)
	case kind == recordTakeover:
		r.takeover = takeoverRecord{readStartID(reader), readLogIdentity(reader)}
	case kind == recordPeerStarts:
		r.replayPeerStarts(reader)
	case kind == recordHeights:
		for reader.Len() != 0 && reader.Err() == nil {
			threshold := chain.Percent(reader.ReadUint8())
			r.finalHeights.RaiseHeight(chain.Height(reader.ReadUvarint(1<<64-1)), threshold)
		}
	case kind == recordCertificate || kind == recordSummitProof:
		r.replayProof(record, reader)
	case kind == recordObserverIdentity:
		r.observerIdentity = readLogIdentity(reader)
	case kind == recordLostHeights:
		r.replayLostHeights(reader)
	case kind == recordEvidence:
		r.evidence = append(r.evidence, chain.ReadEvidence(reader, r.config.Network))
	case kind == recordPayload:
		height, blockID, encoded := chain.Height(reader.ReadUint64()), chain.ReadHash(reader), reader.ReadBytes(reader.Len())
		r.replayPayload(height, blockID, encoded)
	default:
		reader.Failf("unknown log record kind %d", kind)
	}
	return reader.Finish()
}

// openLog replays the log. If it is missing or damaged, the signing state is lost.
func (r *Replica) openLog() error {
	r.signingState = signingState{highestHeaders: make([]*chain.Header, r.validators.Len())}
	log, err := wal.OpenLog(r.config.FS, r.config.Directory, r.replayRecord)
	if errors.Is(err, wal.ErrLogMissing) || errors.Is(err, wal.ErrLogDamaged) {
		r.signingState, r.core = signingState{highestHeaders: make([]*chain.Header, r.validators.Len())}, nil
		r.proofState = proofState{}
		if r.isValidator {
			r.config.Logger.Warn("signing state is lost; the validator signs nothing until the era after next", "cause", err)
		}
		return nil
	}
	if err != nil {
		return fmt.Errorf("open the write-ahead log in %s: %w", r.config.Directory, err)
	}
	r.log, r.syncedHeights = log, r.finalHeights
	r.logBytes.Store(log.GetSize())
	for _, evidence := range r.core.ListEvidence() {
		if r.findEvidence(evidence.GetValidator()) == nil {
			r.evidence = append(r.evidence, evidence)
		}
	}
	if !r.isValidator {
		r.core = nil
		return r.detectRestoredLog(r.observerIdentity)
	}
	return r.detectCopiedLog()
}

// rewriteLog durably replaces the log by an era record of the current state.
func (r *Replica) rewriteLog() {
	records := append([][]byte{r.encodeEraRecord(r.config.Network, r.config.PublicKey)}, r.listFinalityRecords()...)
	records, err := r.appendObserverIdentity(records)
	if err != nil {
		r.recordFailure(fmt.Errorf("record the identity of the write-ahead log: %w", err))
		return
	}
	r.updateLogIdentity()
	records = append(records, r.encodeStartRecords()...)
	if r.log != nil {
		err = r.log.Rotate(records...)
	} else if err = wal.CreateLog(r.config.FS, r.config.Directory, records...); err == nil {
		r.log, err = wal.OpenLog(r.config.FS, r.config.Directory, func([]byte) error { return nil })
	}
	if err != nil {
		r.recordFailure(fmt.Errorf("write the era record: %w", err))
		return
	}
	r.markFinalitySynced()
	r.logBytes.Store(r.log.GetSize())
}

// syncLog syncs the log on the replica's goroutine.
func (r *Replica) syncLog() {
	defer r.endStage(StageSync, r.beginStage())
	r.appendHeights()
	r.completeSync(r.log.Sync())
}

// startSync syncs the log as a job, and then calls complete, also after a failure.
func (r *Replica) startSync(complete func()) {
	r.appendHeights()
	var err error
	r.startJob(StageSync, func() { err = r.log.Sync() }, func() {
		r.completeSync(err)
		complete()
	})
}

func (r *Replica) appendHeights() {
	if r.finalHeights != r.syncedHeights {
		r.log.Append(encodeHeightsRecord(&r.finalHeights))
	}
}

func (r *Replica) completeSync(err error) {
	r.counters.LogSyncs++
	r.detectPause()
	if err != nil {
		r.recordFailure(fmt.Errorf("sync the write-ahead log: %w", err))
		return
	}
	r.markFinalitySynced()
	r.logBytes.Store(r.log.GetSize())
}

// GetLogBytes returns the size of the write-ahead log. It is safe for concurrent use.
func (r *Replica) GetLogBytes() int64 { return r.logBytes.Load() }
