package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

const (
	identityFileName    = "identity"
	identityFileContent = "The log records this file's inode number and change time, to detect that it was copied.\n"
)

// logIdentity tells the files of a log from copies. A copy that replaces the batch file changes its
// inode. One that overwrites the directory's files in place changes the time of the identity file.
type logIdentity struct {
	batchFileInode uint64
	identityFile   storage.FileIdentity
}

// copiedLogState handles a log that was copied from a process that had not stopped cleanly. That
// process may have signed more, so the validator abstains until one of these happens:
//
//   - The chain passes two eras without it.
//   - The chain stalls, and every other validator states that it holds no further unit of this key.
//     It then registers its start, and each must state that again with that start, because the original may have reconnected.
//     A validator without signing state may have lost one, so its statement counts only if those with it are no quorum.
//   - The operator confirms that the original signed nothing after the copy.
type copiedLogState struct {
	isUnverifiedCopy bool
	// isMovedHome is set if the files are not those of the last start, and the validator may sign nevertheless.
	isMovedHome bool
	// copyFirstEra is the end of those two eras. It is 0 until a quorum of other validators has responded.
	copyFirstEra chain.Era
	// lacksInventories is set while the validator requests those statements.
	lacksInventories bool
	// signingBeginsAt lets other copies get their statements before this one's unit ends the stall.
	signingBeginsAt time.Duration
}

func (i logIdentity) appendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, i.batchFileInode), i.identityFile.Inode)
	return binary.BigEndian.AppendUint64(buffer, uint64(i.identityFile.ChangeTime))
}

func readLogIdentity(reader *codec.Reader) logIdentity {
	return logIdentity{reader.ReadUint64(), storage.FileIdentity{Inode: reader.ReadUint64(), ChangeTime: int64(reader.ReadUint64())}}
}

func (r *Replica) getIdentityPath() string {
	return filepath.Join(r.config.Directory, identityFileName)
}

func (r *Replica) getLogIdentity() (logIdentity, error) {
	batchFile, err := r.log.GetBatchFileIdentity()
	if err != nil {
		return logIdentity{}, err
	}
	identityFile, err := r.config.FS.GetIdentity(r.getIdentityPath())
	return logIdentity{batchFile.Inode, identityFile}, err
}

// createIdentityFile writes the file in place, because a rename would change its time after its sync.
func (r *Replica) createIdentityFile() error {
	file, err := r.config.FS.Create(r.getIdentityPath())
	if err != nil {
		return err
	}
	storage.ReserveIdentityBlocks(file, int64(len(identityFileContent)))
	if _, err = file.WriteAt([]byte(identityFileContent), 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = r.config.FS.SyncDirectory(r.config.Directory)
	}
	return errors.Join(err, file.Close())
}

// updateLogIdentity binds the start of this process, if it has begun one, to the current files.
// An unverified copy stays unbound, so that a restart verifies it again.
// So does a canceled start, unless its takeover record tells a restart of the move.
func (r *Replica) updateLogIdentity() {
	isCanceled := r.ownStart.status == startCanceled
	if r.registration == nil || r.isUnverifiedCopy || (isCanceled && !r.hasUnfinishedTakeover()) {
		return
	}
	identity, err := r.getLogIdentity()
	// A moved identity file lacks its reserved blocks. Between two starts, a crash during its creation is harmless.
	if errors.Is(err, fs.ErrNotExist) || ((r.ownStart.status == startEnded || isCanceled) && identity != r.ownStart.files) {
		if err = r.createIdentityFile(); err == nil {
			identity, err = r.getLogIdentity()
		}
	}
	if err != nil {
		r.recordFailure(fmt.Errorf("record the identity of the write-ahead log: %w", err))
		return
	}
	r.ownStart.files = identity
}

// detectCopiedLog follows the replay of the log.
func (r *Replica) detectCopiedLog() error {
	identity, err := r.getLogIdentity()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the identity of the write-ahead log: %w", err)
	}
	if r.ownStart.status == startEnded || r.ownStart.status == startCanceled {
		r.isMovedHome = (r.ownStart.id.count != 0 && identity != r.ownStart.files) || r.hasUnfinishedTakeover()
		return r.detectRestoredLog(r.ownStart.files)
	}
	if identity != r.ownStart.files || r.log.WasOverwritten() || r.log.CheckBatchFile() != nil {
		r.markCopyUnverified()
		r.config.Logger.Warn(r.describeCopiedLog())
	}
	return nil
}

func (r *Replica) markCopyUnverified() {
	// The next sync writes a marker, so it must also record that the files are not those of the start.
	r.isUnverifiedCopy, r.ownStart.files = true, logIdentity{}
	r.logStartStatus(r.ownStart.status)
	r.core.SetSigner(nil)
	r.noteLostHeights()
}

func (r *Replica) describeCopiedLog() string {
	return "the signing state is a copy from a process that did not stop cleanly and may be rolled back, so the validator " +
		"signs nothing for two eras, or in a stall until every validator has responded; " +
		"if the home was only moved or given another owner, stop the node and run `bulrush confirm-moved-home`"
}

func (r *Replica) verifyCopiedLog() {
	r.lacksInventories = false
	if !r.isUnverifiedCopy || !r.isStarted() || r.config.Signer == nil {
		return
	}
	if r.copyFirstEra == 0 && r.validators.IsQuorum(r.GetStartupReport().RespondedWeight) {
		r.copyFirstEra = r.getProvenEra() + abstentionEras
	}
	if r.isTakeoverInterrupted() && r.isDAGStalled() {
		// The original's units must precede the record of acceptCopiedLog.
		r.logAcceptedUnits()
	}
	switch {
	case r.copyFirstEra != 0 && r.era >= r.copyFirstEra:
		r.firstEra, r.registration = max(r.firstEra, r.copyFirstEra), nil
		r.acceptCopiedLog()
		r.logFirstEra(r.firstEra)
	case !r.isRunning || !r.isDAGStalled() || (r.registration != nil && !r.hasRegistrationQuorum()):
		clear(r.inventories)
	case slices.ContainsFunc(r.listUnbannedPeers(), r.mayHoldOwnUnit) || r.hasAvoidableUnreliableInventory() || r.mayLackUnitOfOriginal():
		if r.lacksInventories = true; r.requestInventories() {
			r.repeatMissingRegistrations()
			r.requestUnitsOfOriginal()
		}
	case r.registration == nil && r.needsRegistration() && r.era >= r.firstEra && r.haltReason == "":
		r.isMovedHome, r.ownStart.status, r.inventoryRequestAt = true, startEnded, r.now
		r.beginRegistration()
	default:
		if slices.ContainsFunc(r.listUnbannedPeers(), r.lacksPeerSigningState) {
			r.signingBeginsAt = r.now + 2*inventoryRequestInterval
		}
		r.acceptCopiedLog()
		r.hasLostData = r.isAbstaining()
		r.updateReadBarrier()
	}
}

// mayHoldOwnUnit reports whether peer has not excluded that it holds a unit of this key that the DAG lacks.
func (r *Replica) mayHoldOwnUnit(peer chain.ValidatorIndex) bool {
	stated := r.inventories[peer]
	return stated == nil || !stated.isStalled || r.lacksUnitsOf(stated, r.self) || r.isStartMissingFromInventory(peer)
}

func (r *Replica) isStartMissingFromInventory(peer chain.ValidatorIndex) bool {
	stated := r.inventories[peer]
	return r.registration != nil && stated != nil && stated.registeredID.comparePosition(r.ownStart.id) < 0
}

// repeatMissingRegistrations covers a peer that has lost its signing state since it accepted the start.
func (r *Replica) repeatMissingRegistrations() {
	for _, peer := range r.listUnbannedPeers() {
		if r.isStartMissingFromInventory(peer) && r.isConnected(peer) {
			r.requestRegistration(peer)
		}
	}
}

// hasAvoidableUnreliableInventory reports whether a peer lacks its signing state while those that have it are a quorum,
// which ends the stall without this validator. Every unbanned peer must have an inventory.
func (r *Replica) hasAvoidableUnreliableInventory() bool {
	peers := r.listUnbannedPeers()
	intactPeers := slices.DeleteFunc(slices.Clone(peers), r.lacksPeerSigningState)
	return len(intactPeers) < len(peers) && r.validators.IsQuorum(r.validators.SumWeights(intactPeers))
}

// lacksPeerSigningState requires an inventory of peer.
func (r *Replica) lacksPeerSigningState(peer chain.ValidatorIndex) bool {
	return !r.inventories[peer].hasSigningState
}

func (r *Replica) acceptCopiedLog() {
	r.isUnverifiedCopy, r.isMovedHome, r.ownStart.status = false, true, startEnded
	if r.registration != nil {
		r.updateLogIdentity()
		r.ownStart.status = startRequested
	}
	r.logStartStatus(r.ownStart.status)
}

// ConfirmMove durably records the operator's statement that the key has signed nothing since the
// log in directory was copied.
func ConfirmMove(fileSystem storage.FS, directory string) error {
	var lastStart ownStart
	log, err := wal.OpenLog(fileSystem, directory, func(record []byte) error {
		reader := codec.NewReader(record)
		if reader.ReadUint8() != recordOwnStart {
			return nil
		}
		lastStart = readOwnStart(reader)
		return reader.Finish()
	})
	if err != nil {
		return err
	}
	lastStart.status = startEnded
	log.Append(lastStart.encodeRecord())
	return errors.Join(log.Sync(), log.Close())
}
