package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Nothing on a disk distinguishes its image from a crash. So a node also keeps its progress in a marker file in the
// host's memory, which outlives the process and no restore of the disk reverts. A log below its marker is rolled back.
//
// Invariants:
//  1. The marker follows the sync of the log, so it is never above an intact log.
//  2. It precedes the units and heights that it covers, so it has all that have left the process.
//
// A reboot removes the marker, and only peers can then reveal an image.

// MarkerLocation is a directory in memory. Without FS, a node keeps no marker.
type MarkerLocation struct {
	FS        storage.FS
	Directory string
}

// progress is the content of a marker.
type progress struct {
	// unitCount is the number of own units in era, which is the last one in which the home has signed.
	era       chain.Era
	unitCount uint32
	// finalHeight is the highest height that the node has reported at any threshold.
	finalHeight chain.Height
}

const progressSize = 8 + 4 + 8 + 4

func (p progress) encodeMarker() []byte {
	encoded := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(make([]byte, 0, progressSize), uint64(p.era)), p.unitCount)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(p.finalHeight))
	return binary.BigEndian.AppendUint32(encoded, storage.UpdateChecksum(0, encoded))
}

// decodeMarker returns the zero progress unless encoded is intact.
func decodeMarker(encoded []byte) progress {
	reader := codec.NewReader(encoded)
	decoded := progress{chain.Era(reader.ReadUint64()), reader.ReadUint32(), chain.Height(reader.ReadUint64())}
	if checksum := reader.ReadUint32(); reader.Finish() != nil || checksum != storage.UpdateChecksum(0, encoded[:progressSize-4]) {
		return progress{}
	}
	return decoded
}

func (p progress) hasLaterUnitsThan(other progress) bool {
	return cmp.Or(cmp.Compare(p.era, other.era), cmp.Compare(p.unitCount, other.unitCount)) > 0
}

// markerOwner names a marker: a validator's by its home id, and an observer's by the inode of its log.
// An image that was detected draws a new home id, and so leaves the marker to its original.
type markerOwner struct {
	homeID         chain.HomeID
	batchFileInode uint64
}

// progressMarker is the marker that the process writes.
type progressMarker struct {
	owner markerOwner
	// file is nil if it could not be opened.
	file    storage.File
	written progress
}

func (r *Replica) selectMarkerOwner(homeID chain.HomeID, files logIdentity) markerOwner {
	if r.isValidator {
		return markerOwner{homeID: homeID}
	}
	return markerOwner{batchFileInode: files.batchFileInode}
}

func (r *Replica) getMarkerPath(owner markerOwner) string {
	name := fmt.Sprintf("%x-%x-%x-%d", r.config.Network.ChainID[:], r.config.PublicKey[:], owner.homeID[:], owner.batchFileInode)
	return filepath.Join(r.config.Markers.Directory, name)
}

func (r *Replica) readMarker(owner markerOwner) progress {
	if r.config.Markers.FS == nil || owner == (markerOwner{}) {
		return progress{}
	}
	encoded, err := storage.ReadFile(r.config.Markers.FS, r.getMarkerPath(owner))
	if !errors.Is(err, fs.ErrNotExist) {
		r.logMarkerError(err)
	}
	return decodeMarker(encoded)
}

// logMarkerError lets the node run on, as it does after a reboot.
func (r *Replica) logMarkerError(err error) {
	if err != nil {
		r.config.Logger.Warn("cannot use the progress marker, so only peers can reveal a restored disk image", "error", err)
	}
}

// countOwnUnits returns the progress of the DAG, without a height.
func (r *Replica) countOwnUnits() progress {
	return progress{era: r.era, unitCount: uint32(len(r.core.GetDAG().GetChain(r.self)))}
}

// checkMarker follows the replay of a log with home, and returns what remains of that home.
func (r *Replica) checkMarker(home signing.Home) signing.Home {
	if r.log == nil {
		return home
	}
	marked := r.readMarker(r.selectMarkerOwner(home.ID, r.logIdentity))
	lacksUnits := r.isValidator && marked.hasLaterUnitsThan(r.countOwnUnits())
	if lacksUnits || marked.finalHeight > r.finalHeights[1] {
		r.config.Logger.Warn("the disk is older than the one that an earlier process on this host wrote", "final_height", r.finalHeights[1],
			"reported_height", marked.finalHeight, "lacks_own_units", lacksUnits)
		r.noteLostHeights()
	}
	if lacksUnits {
		home = home.ConvertToCopy()
		home.LacksUnits = true
	}
	return home
}

// markOwnUnits follows a sync that covers all own units in the DAG.
func (r *Replica) markOwnUnits() {
	if r.isValidator && r.signing.OwnsLease() {
		if counted := r.countOwnUnits(); counted.unitCount != 0 {
			r.raiseMarker(counted)
		}
	}
}

// raiseMarker raises each part of the marker that is below that of reached.
func (r *Replica) raiseMarker(reached progress) {
	if r.config.Markers.FS == nil || r.log == nil {
		return
	}
	var homeID chain.HomeID
	if r.isValidator {
		homeID = r.signing.GetHome().ID
	}
	if owner := r.selectMarkerOwner(homeID, r.logIdentity); owner != r.marker.owner {
		r.openMarker(owner)
	}
	next := r.marker.written
	if reached.hasLaterUnitsThan(next) {
		next.era, next.unitCount = reached.era, reached.unitCount
	}
	next.finalHeight = max(next.finalHeight, reached.finalHeight)
	if r.marker.file == nil || next == r.marker.written {
		return
	}
	r.marker.written = next
	if _, err := r.marker.file.WriteAt(next.encodeMarker(), 0); err != nil {
		r.logMarkerError(err)
		r.closeMarker()
	}
}

func (r *Replica) openMarker(owner markerOwner) {
	r.closeMarker()
	if r.marker = (progressMarker{owner: owner, written: r.readMarker(owner)}); owner == (markerOwner{}) {
		return
	}
	fileSystem, path := r.config.Markers.FS, r.getMarkerPath(owner)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = fileSystem.Create(path)
	}
	if r.logMarkerError(err); err == nil {
		r.marker.file = file
	}
}

func (r *Replica) closeMarker() {
	if r.marker.file != nil {
		r.logMarkerError(r.marker.file.Close())
		r.marker.file = nil
	}
}
