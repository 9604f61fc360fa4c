package replica

import (
	"encoding/binary"
	"errors"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

const (
	// recordHome holds a validator's signing.Home and the logIdentity to which it is bound. The last one applies.
	recordHome = 6
	// recordConfirmedMove holds the logIdentity of the files in which ConfirmMove ran.
	// Both kinds end with Home.ConfirmedAt, unless it is zero.
	recordConfirmedMove = 7
	// recordRebuild marks the end of the units that a rebuild has fetched.
	recordRebuild = 11
	// recordObserverIdentity holds the logIdentity of an observer. Peers know nothing of
	// an observer's earlier processes, so only its files can show that it was restored.
	recordObserverIdentity = 15
)

// ErrLogLacksUnits is the refusal of ConfirmMove.
var ErrLogLacksUnits = errors.New("the signing state is lost, or lacks units that this key has signed, so the home was not only moved; " +
	"start the node, and if a stalled chain needs it, run `bulrush rebuild-signing-state`")

// loggedHome is what the records of a log state about its home.
type loggedHome struct {
	signing.Home
	files logIdentity
	// hasMoved is set if a confirmed move follows the last recordHome.
	hasMoved bool
	// starts holds the records that precede the first recordHome in a log of version 1.
	starts version1Starts
}

func encodeHomeRecord(home signing.Home, files logIdentity) []byte {
	return appendConfirmationTime(files.appendEncoding(home.Append([]byte{recordHome})), home.ConfirmedAt)
}

func appendConfirmationTime(record []byte, confirmedAt chain.Timestamp) []byte {
	if confirmedAt == 0 {
		return record
	}
	return binary.BigEndian.AppendUint64(record, uint64(confirmedAt))
}

func readConfirmationTime(reader *codec.Reader) chain.Timestamp {
	if reader.Len() == 0 {
		return 0
	}
	return chain.Timestamp(reader.ReadUint64())
}

// replayRecord restores a record of kind in the log of era. It returns false if that kind states nothing about the home.
func (h *loggedHome) replayRecord(kind byte, reader *codec.Reader, era chain.Era) bool {
	switch kind {
	case recordHome:
		*h = loggedHome{Home: signing.ReadHome(reader), files: readLogIdentity(reader)}
		h.ConfirmedAt = readConfirmationTime(reader)
	case recordConfirmedMove:
		if files := readLogIdentity(reader); files != h.files {
			h.Home, h.files, h.hasMoved = h.ConvertToCopy(), files, true
		}
		if confirmedAt := readConfirmationTime(reader); !h.LacksUnits {
			h.ConfirmedAt = confirmedAt
			h.SetOverride(era)
		}
	case recordObserverIdentity:
		h.files = readLogIdentity(reader)
	default:
		if !h.starts.replayRecord(kind, reader) {
			return false
		}
		h.Home, h.files = h.starts.convertToHome(era), h.starts.files
	}
	return true
}

// convertAfterRotation returns what home, whose log is of a retired key, becomes for the validator's next key.
// Only the home that owned the old key's lease and had its units is the first home of that one. It keeps its override while it observes.
// A log from before the old key's last era cannot show that, because the lease may have moved since.
// The operator can, by a confirmation that is later than the rotation.
func (r *Replica) convertAfterRotation(home signing.Home) signing.Home {
	graph, network := r.core.GetDAG(), r.config.Network
	isOwner := home.HasOverride
	if index, wasValidator := graph.Validators.FindIndex(r.loggedKey); wasValidator {
		isOwner = home.OwnsLease(&graph.Start.Leases[index])
	}
	// The home of a key between the logged and the current one has the same claim.
	isNextKey := r.loggedKey == r.config.PublicKey || (r.isValidator && membership.FindPreviousKey(network, r.self) == r.loggedKey)
	hasLastEra := membership.GetState(network.FindByEra(r.era + 1)).IsRetired(r.loggedKey)
	checkpoint := r.config.Epochs.GetCheckpoint()
	isConfirmed := checkpoint != nil && home.ConfirmedAt > checkpoint.Block.Time
	// An override for an earlier lease would match the wildcard of the new key.
	home.HasOverride = false
	// An observer keeps the checkpoint of its log, so the next start needs the confirmation again.
	if r.isValidator {
		home.ConfirmedAt = 0
	}
	if !home.LacksUnits && (isConfirmed || (isOwner && hasLastEra && isNextKey)) {
		home.SetOverride(0)
	}
	return home
}

// ConfirmMove durably records the operator's statement that the key has signed nothing since the log in
// directory was copied, and that the original never runs again. The home may then resume the lease of the log's era,
// or the wildcard of a key to which the validator was rotated before wallTime.
func ConfirmMove(fileSystem storage.FS, directory string, wallTime chain.Timestamp) error {
	var home loggedHome
	log, err := wal.OpenLog(fileSystem, directory, func(record []byte) error {
		// The records of version 1 need the era. If they show a lack of units, Open ignores the confirmation.
		reader := codec.NewReader(record)
		if kind := reader.ReadUint8(); kind == recordHome || kind == recordConfirmedMove {
			home.replayRecord(kind, reader, 0)
			return reader.Finish()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if home.LacksUnits {
		return errors.Join(ErrLogLacksUnits, log.Close())
	}
	files, err := logFiles{fileSystem, directory, log}.bindIdentity(home.files)
	if err == nil {
		log.Append(appendConfirmationTime(files.appendEncoding([]byte{recordConfirmedMove}), wallTime))
		err = log.Sync()
	}
	return errors.Join(err, log.Close())
}
