package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// The log holds one era: an era record, and then the records below and the
// core's, in the order of events. The first byte of a record is its kind.
const (
	// recordEra holds everything that outlives an era.
	recordEra = 1
	// recordPayload holds a validated payload.
	recordPayload = 3
	// recordHeights raises the final heights. It has a threshold and a height for each step of the table.
	recordHeights = 4
	// recordEvidence holds evidence that no core has recorded, or against a retired key.
	recordEvidence = 5

	// An era record of version 1 also has the content of a recordFirstEra.
	logVersion = 2
)

// logState is the log, and the content of its era record.
//
// Invariant: the validator's own latest unit in the log, or else
// highestHeaders[self], is its high-water mark. It has sent nothing above it.
type logState struct {
	// log is nil from a loss of the log until the node has created another.
	log *wal.Log
	// checkpoint starts the log's era; it is nil in era 0.
	checkpoint *chain.Checkpoint
	era        chain.Era
	// highestHeaders has each validator's highest header of earlier eras, or nil.
	highestHeaders []*chain.Header
	// evidence has one record per equivocator, in the order of recording.
	evidence []*chain.Evidence
	// retiredEvidence has the records against keys that have left the set. It only grows.
	retiredEvidence []*chain.Evidence
	finalHeights    chain.FinalHeights
	// syncedHeights is the part of finalHeights that survives a crash.
	syncedHeights chain.FinalHeights
	// logIdentity is the recorded identity of the files. It is zero from the detection of a copy until bindLog.
	logIdentity logIdentity
	// loggedKey is that of the era record. It is a retired one after a rotation, until bindLog.
	loggedKey chain.PublicKey
	// isLogOutdated is set, until bindLog, if the file is of an earlier epoch or of a retired key.
	isLogOutdated bool
	// observerHome is what the log of an observer states about a later lease of its key.
	observerHome signing.Home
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
	return wal.CreateLog(fileSystem, directory, new(logState).encodeEraRecord(network, publicKey),
		encodeHomeRecord(signing.NewFirstHome(), logIdentity{}))
}

// DiscardSigningState deletes the signing state, as the restore of a disk image requires.
// The home then signs nothing until the chain has granted it a new lease.
func DiscardSigningState(fileSystem storage.FS, directory string) error {
	if err := storage.RemoveFiles(fileSystem, directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *logState) encodeEraRecord(network *chain.Network, publicKey chain.PublicKey) []byte {
	record := append(append([]byte{recordEra, logVersion}, network.ChainID[:]...), publicKey[:]...)
	record = codec.AppendBool(record, s.checkpoint != nil)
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

func (r *Replica) readEraRecord(reader *codec.Reader, home *loggedHome) error {
	network := r.config.Network
	version := reader.ReadUint8()
	if version < 1 || version > logVersion {
		return fmt.Errorf("log has format version %d, expected 1 to %d", version, logVersion)
	}
	chainID, publicKey := chain.ReadHash(reader), chain.PublicKey(chain.ReadHash(reader))
	r.loggedKey = publicKey
	if chainID != network.ChainID || (r.isValidator && r.hasForeignLog()) {
		return r.describeForeignLog(chainID)
	}
	if version == 1 {
		home.starts.replayRecord(recordFirstEra, reader)
	}
	if reader.ReadBool() {
		r.checkpoint = chain.ReadCheckpoint(reader, network)
		if _, err := network.FindSigners(&r.checkpoint.Certificate.Commit, r.checkpoint.Block.Era); errors.Is(err, chain.ErrLaterEpoch) {
			return fmt.Errorf("%w; %s", err, epochstore.Repair)
		}
	}
	if version == 1 && reader.Err() == nil {
		home.Home = home.starts.convertToHome(getEraAfter(r.checkpoint))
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

// hasForeignLog reports whether the log is of another key, which no known epoch has retired.
func (r *Replica) hasForeignLog() bool {
	return r.loggedKey != r.config.PublicKey && !membership.GetState(r.config.Network).IsRetired(r.loggedKey)
}

func (r *Replica) describeForeignLog(loggedChainID chain.Hash) error {
	return fmt.Errorf("signing state belongs to key %s on chain %s, expected key %s on chain %s; restore the right key or data, or, if the "+
		"data is from before a rotation of the key, run `bulrush discard-signing-state`", r.loggedKey, loggedChainID, r.config.PublicKey, r.config.Network.ChainID)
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

func (r *Replica) replayRecord(record []byte, home *loggedHome) error {
	reader := codec.NewReader(record)
	switch kind := reader.ReadUint8(); {
	case kind == recordEra && r.core == nil:
		if err := r.readEraRecord(reader, home); err != nil {
			return err
		}
		r.removeFalseBan()
		r.createCore(nil)
		return nil
	case r.core == nil:
		reader.Failf("log has a record of kind %d before its era record", kind)
	case kind >= consensus.FirstRecordKind:
		return r.core.Replay(record)
	case kind == recordRebuild:
		r.core.RequireCitationOfDAG()
	case home.replayRecord(kind, reader, r.era):
		if home.starts.hasRebuilt {
			r.core.RequireCitationOfDAG()
		}
	case kind == recordHeights:
		for reader.Len() != 0 && reader.Err() == nil {
			threshold := chain.Percent(reader.ReadUint8())
			r.finalHeights.RaiseHeight(chain.Height(reader.ReadUvarint(1<<64-1)), threshold)
		}
	case kind == recordCertificate || kind == recordSummitProof:
		r.replayProof(kind, reader)
	case kind == recordCompactProof:
		r.replayCompactProof(reader)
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

// openLog replays the log, and derives the signing state from it.
func (r *Replica) openLog() error {
	home, err := r.replayLog()
	if err != nil {
		return fmt.Errorf("open the write-ahead log in %s: %w", r.config.Directory, err)
	}
	hasNewKey := r.log != nil && r.loggedKey != r.config.PublicKey
	if hasNewKey || (r.log != nil && membership.GetState(r.config.Network).IsRetired(r.loggedKey)) {
		home = r.convertAfterRotation(home)
	}
	if !r.isValidator {
		r.core, r.observerHome = nil, home
		r.forgetRetiredKeys()
		return nil
	}
	if r.log == nil {
		r.checkpoint = selectLaterCheckpoint(r.config.Store.GetLatestCheckpoint(), r.config.Epochs.GetCheckpoint())
		r.createCore(nil)
	} else if hasNewKey || r.era < r.config.Network.FirstEra {
		r.skipEarlierEpochs()
	}
	r.openSigning(home, r.core.GetDAG().Start)
	return nil
}

// replayLog returns the home of the log. A log that is missing, damaged or copied yields a home without an id.
func (r *Replica) replayLog() (signing.Home, error) {
	var home loggedHome
	r.logState = logState{highestHeaders: make([]*chain.Header, r.validators.Len())}
	log, err := wal.OpenLog(r.config.FS, r.config.Directory, func(record []byte) error { return r.replayRecord(record, &home) })
	if errors.Is(err, wal.ErrLogMissing) || errors.Is(err, wal.ErrLogDamaged) {
		r.logState, r.core = logState{highestHeaders: make([]*chain.Header, r.validators.Len())}, nil
		r.proofs, r.recovery.hasLostHeights = proofState{}, true
		if r.isValidator {
			r.config.Logger.Warn("signing state is lost; the validator signs nothing until the chain has granted it a new lease", "cause", err)
		}
		return signing.Home{LacksUnits: true}, nil
	} else if err != nil {
		return signing.Home{}, err
	}
	r.log, r.syncedHeights, r.logIdentity = log, r.finalHeights, home.files
	r.logBytes.Store(log.GetSize())
	r.evidence = append(r.evidence, r.core.ListEvidence()...)
	r.bindLoggedEvidence()
	isCopy, err := r.getLogFiles().isCopyOf(home.files)
	// A backup can be older than the rotation to the node's key, which then fetches that epoch as an observer.
	// Files that are no copy may be the only signing state of the other key.
	if err == nil && !isCopy && r.hasForeignLog() {
		return signing.Home{}, errors.Join(r.describeForeignLog(r.config.Network.ChainID), log.Close())
	}
	if isCopy = isCopy || (r.isValidator && home.files != logIdentity{} && log.WasOverwritten()); isCopy || home.hasMoved {
		r.noteLostHeights()
	}
	if !isCopy {
		return home.Home, err
	}
	if r.logIdentity = (logIdentity{}); r.isValidator {
		r.config.Logger.Warn("the signing state is a copy; the validator signs nothing until the chain has granted it a new lease")
	}
	return home.ConvertToCopy(), nil
}

// reloadCore replaces a running core by the one that a restart would yield, because a core begins only once.
func (r *Replica) reloadCore() {
	r.drainStages()
	r.noteHalt()
	r.logAcceptedUnits()
	if r.syncLog(); r.err != nil {
		return
	}
	r.recordFailure(r.log.Close())
	r.createCore(nil)
	var home loggedHome
	log, err := wal.OpenLog(r.config.FS, r.config.Directory, func(record []byte) error {
		if kind := record[0]; kind >= consensus.FirstRecordKind || kind == recordPayload || kind == recordRebuild {
			return r.replayRecord(record, &home)
		}
		return nil
	})
	if err != nil {
		r.recordFailure(fmt.Errorf("read the write-ahead log again: %w", err))
	}
	r.log = log
}

func (r *Replica) logAcceptedUnits() {
	for _, record := range r.core.TakeRecords() {
		r.log.Append(record)
	}
}

// bindLog creates the log of a validator that has none, and makes its home id durable.
func (r *Replica) bindLog() {
	if r.log == nil || r.isLogOutdated {
		r.rewriteLog()
	}
	wasUnbound := r.logIdentity == logIdentity{}
	if r.err == nil {
		identity, err := r.getLogFiles().bindIdentity(r.logIdentity)
		r.logIdentity = identity
		r.recordFailure(err)
	}
	// An overwritten batch file would otherwise turn the log into that of a key that has never signed.
	if r.advanceSigning(); r.err == nil && wasUnbound && len(r.core.GetDAG().GetUnits()) == 0 {
		r.rewriteLog()
	}
	if r.err == nil && !wasUnbound {
		r.recordFailure(r.getLogFiles().replaceIdentity(r.logIdentity, func(identity logIdentity) error {
			r.logIdentity = identity
			r.log.Append(encodeHomeRecord(r.signing.GetHome(), identity))
			r.syncLog()
			return r.err
		}))
	}
}

// listIdentityRecords binds the log to its current files. A log that does not exist yet has none.
func (r *Replica) listIdentityRecords() (records [][]byte, err error) {
	if r.log != nil {
		r.logIdentity, err = r.getLogFiles().bindIdentity(r.logIdentity)
	}
	if r.isValidator {
		home := r.signing.GetHome()
		if r.log == nil {
			// An id without the identity of its files would be valid in every copy.
			home.ID = chain.HomeID{}
		}
		return [][]byte{encodeHomeRecord(home, r.logIdentity)}, err
	}
	if r.observerHome.HasOverride && r.log != nil {
		// The key, or the validator's next one, may join the set later, and this is its first home.
		return [][]byte{encodeHomeRecord(r.observerHome, r.logIdentity)}, err
	}
	return [][]byte{r.logIdentity.appendEncoding([]byte{recordObserverIdentity})}, err
}

// rewriteLog durably replaces the log by an era record of the current state.
func (r *Replica) rewriteLog() { r.replaceLogRecords((*wal.Log).Rotate) }

// replaceLogRecords is rewriteLog with another method for a log that exists.
func (r *Replica) replaceLogRecords(replace func(*wal.Log, ...[]byte) error) {
	identityRecords, err := r.listIdentityRecords()
	records := slices.Concat([][]byte{r.encodeEraRecord(r.config.Network, r.config.PublicKey)}, r.listFinalityRecords(), identityRecords)
	for _, evidence := range r.retiredEvidence {
		records = append(records, evidence.Append([]byte{recordEvidence}))
	}
	if err == nil && r.log != nil {
		err = replace(r.log, records...)
	} else if err == nil {
		if err = wal.CreateLog(r.config.FS, r.config.Directory, records...); err == nil {
			r.log, err = wal.OpenLog(r.config.FS, r.config.Directory, func([]byte) error { return nil })
		}
	}
	if err != nil {
		r.recordFailure(fmt.Errorf("write the era record: %w", err))
		return
	}
	r.loggedKey, r.isLogOutdated = r.config.PublicKey, false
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
	if err != nil {
		r.recordFailure(fmt.Errorf("sync the write-ahead log: %w", err))
		return
	}
	r.markFinalitySynced()
	r.logBytes.Store(r.log.GetSize())
}

// GetLogBytes returns the size of the write-ahead log. It is safe for concurrent use.
func (r *Replica) GetLogBytes() int64 { return r.logBytes.Load() }
