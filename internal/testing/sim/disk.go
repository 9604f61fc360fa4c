package sim

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

// injectDiskError arms the disk and returns the function that disarms it.
func (f *activeFault) injectDiskError(target *node) func() {
	target.diskFault = f
	if f.Kind == FaultDiskError {
		target.disk.FailAt(f.Operation, syscall.EIO)
	} else {
		target.disk.CrashAt(f.Operation)
	}
	return func() {
		// The operation may have failed in a job whose result the process has not taken yet.
		if target.diskFault == f && target.isRunning() && target.hasFailedOperation() {
			f.stopAfterDiskError(target)
		}
		if target.diskFault == f {
			target.diskFault = nil
			target.disk.FailAt(0, nil)
		}
	}
}

// fullDiskRestartDelay is the time after which a supervisor restarts a process that a full disk has stopped.
const fullDiskRestartDelay = 200 * time.Millisecond

// fillDisk limits the disk and returns the function that removes the limit.
func (f *activeFault) fillDisk(target *node) func() {
	target.diskFault = f
	target.disk.SetCapacity(target.disk.GetUsage() + 64*int64(f.Operation))
	return func() {
		if target.diskFault == f {
			target.diskFault = nil
			target.disk.SetCapacity(0)
		}
		target.startProcess()
	}
}

// hasFailedOperation reports whether the operation that injectDiskError chose has failed.
func (n *node) hasFailedOperation() bool {
	return n.diskFault != nil && n.diskFault.failsDiskOperation() && !n.disk.HasPendingFault()
}

// handleDiskError stops the process and reports true if a fault caused err.
func (n *node) handleDiskError(err error) bool {
	switch {
	case n.hasFailedOperation():
		n.diskFault.stopAfterDiskError(n)
	case n.diskFault != nil && errors.Is(err, syscall.ENOSPC):
		n.diskFault.fullDiskStopCount++
		n.stopProcess(false)
		n.run.scheduleAction(n.run.now+fullDiskRestartDelay, n.startProcess)
	default:
		return false
	}
	return true
}

// logSaltEnd is the end offset of the salt in the head file of a log.
const logSaltEnd = 14

// damageLog inverts a byte of a log file or truncates it.
func (f *activeFault) damageLog(target *node) {
	path := filepath.Join(logDirectory, "log")
	content, err := storage.ReadFile(target.disk, path)
	first, end := 0, len(content)
	if batches, _ := storage.ReadFile(target.disk, path+".batches"); len(content) >= logSaltEnd && f.run.random.IntN(4) != 0 {
		// Each batch and the sync marker start with the salt. The bytes around them are not in use.
		salt := content[logSaltEnd-8 : logSaltEnd]
		if low, high := bytes.Index(batches, salt), bytes.LastIndex(batches, salt); low < high {
			path, content, first, end = path+".batches", batches, low, high
		}
	}
	if first < end {
		offset := first + f.run.random.IntN(end-first)
		if f.Kind == FaultTruncateLog {
			content = content[:offset]
		} else {
			content[offset] ^= 0xff
		}
		err = storage.WriteFile(target.disk, path, content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.run.recordViolation(CheckFaultEffect, "damage %s: %v", path, err)
	}
	target.forgetDurableState()
}

func (f *activeFault) stopAfterDiskError(target *node) {
	target.diskFault = nil
	f.stopTarget(target, f.Kind != FaultKillAtOperation)
}

func (f *activeFault) wipeDisk(target *node) {
	for kind, directory := range map[FaultKind]string{FaultWipeLog: logDirectory, FaultWipeBlocks: blockDirectory, FaultWipeLedger: ledgerDirectory} {
		if f.Kind == kind {
			if err := storage.RemoveFiles(target.disk, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
				f.run.recordViolation(CheckFaultEffect, "wipe %s: %v", directory, err)
			}
		}
	}
	if f.Kind == FaultWipeDisk {
		target.disk = memfs.New(f.run.random.Uint64())
	}
	target.forgetDurableState()
}

// copyDisk takes a backup and returns the function that restores it with its signing state. It restores
// copies of the files. With an odd seed, it restores a snapshot of the device instead if a quorum has seen
// a later unit, which rule V5 implies after a window of units in one era.
func (f *activeFault) copyDisk(target *node) func() {
	backup, firstPosition := target.disk.Clone(), target.lastPublished
	return func() {
		if target.diskFault != nil {
			// The other fault ends with the disk that it had armed.
			target.diskFault.fullDiskStopCount++
			target.diskFault.stopAfterDiskError(target)
		}
		f.stopTarget(target, false)
		target.disk = backup
		target.disk.SetCapacity(0)
		target.disk.Crash()
		target.forgetDurableState()
		// The two extra units may have been in flight when the backup was taken.
		window := f.run.network.Parameters.Window + 2
		isDetectable := target.lastPublished.era == firstPosition.era && target.lastPublished.sequence > firstPosition.sequence+window
		for position := range target.publishedUnits {
			isDetectable = isDetectable || (position.era > firstPosition.era && position.sequence > window)
		}
		f.run.result.DetectedRollbackCount++
		if !isDetectable || f.run.scenario.Seed%2 == 0 {
			target.disk = target.disk.CopyFiles()
		}
	}
}
