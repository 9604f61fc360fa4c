package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// Only the releases before signing leases wrote these records. A log keeps them until its era ends.
const (
	// recordFirstEra holds the first era in which the validator could sign. Only a rebuild lowered it.
	recordFirstEra = 2
	// recordOwnStart holds a status (1), the id of the last start and a logIdentity.
	recordOwnStart = 8
	// recordPeerStarts holds the ids of the peers' starts.
	recordPeerStarts = 9
	// recordTakeover holds the id of a start that a moved home began, and a logIdentity.
	recordTakeover = 10
)

// The values of the status in a recordOwnStart.
const (
	startEnded = iota
	startRequested
	startRegistered
	startCanceled
)

type startID [24]byte

// version1Starts is the content of those records.
type version1Starts struct {
	firstEra       chain.Era
	status         uint8
	id, takeoverID startID
	files          logIdentity
	// hasRebuilt is set if the last record has lowered firstEra.
	hasRebuilt bool
}

// replayRecord returns false unless kind is one of those records.
func (s *version1Starts) replayRecord(kind byte, reader *codec.Reader) bool {
	s.hasRebuilt = false
	switch kind {
	case recordFirstEra:
		firstEra := chain.Era(reader.ReadUint64())
		s.firstEra, s.hasRebuilt = firstEra, firstEra < s.firstEra
	case recordOwnStart:
		if s.status = reader.ReadUint8(); s.status > startCanceled {
			reader.Failf("unknown start status %d", s.status)
		}
		reader.ReadInto(s.id[:])
		s.files = readLogIdentity(reader)
	case recordTakeover:
		reader.ReadInto(s.takeoverID[:])
		readLogIdentity(reader)
	case recordPeerStarts:
		reader.ReadBytes(reader.Len())
	default:
		return false
	}
	return true
}

// convertToHome returns the home of a log of era. It matches the wildcard lease only if that release would have signed at once.
func (s *version1Starts) convertToHome(era chain.Era) (home signing.Home) {
	isUnverifiedCopy := s.files == logIdentity{} && (s.id != startID{} || s.status != startEnded)
	isTakingOver := s.takeoverID == s.id && (s.status == startRequested || s.status == startCanceled)
	switch {
	case era < s.firstEra:
		home.LacksUnits = true
	case !isUnverifiedCopy && !isTakingOver:
		home.SetOverride(s.firstEra)
	}
	return home
}
