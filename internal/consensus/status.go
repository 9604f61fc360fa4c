package consensus

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
)

// Counters are totals since the process started. The cores of successive eras share them.
type Counters struct {
	UnitsAccepted, UnitsFetched, ForksAccepted, ForksRefused  uint64
	Rounds, LeaderTimeouts, Stalls, Proposals                 uint64
	UnitRequestsSent, UnitRequestsServed, UnitRequestsRefused uint64
	// ColumnsDeferred waited for their proposal, and ColumnsDropped exceeded the limits on that wait.
	ColumnsDeferred, ColumnsDropped uint64
	// MessagesOverBudget counts the messages that were dropped because their sender lacked work tokens.
	MessagesOverBudget uint64
	// SignaturesChecked counts the checks for consensus messages.
	SignaturesChecked                                                      uint64
	TipCollections, TipOffersMerged, WindowCollections, EndorsementsSigned uint64
}

// Status is a summary of one era's core.
type Status struct {
	Round chain.Round
	// Attempt is the number of attempts that have ended in the current round.
	Attempt int
	Step    pacemaker.Step
	// RoundEstimate is the duration of recent rounds with the better leaders, and Timeout the wait for one leader.
	RoundEstimate, Timeout time.Duration
	// ActiveWeight is the weight of the validators with a unit in the last few rounds.
	ActiveWeight chain.Weight
	// FaultyWeight is the weight of the known equivocators.
	FaultyWeight chain.Weight
	// StoredUnits is the size of the DAG.
	StoredUnits int
	// HighestSeenRound is the highest round of an accepted unit.
	HighestSeenRound chain.Round
}

// ValidatorView is what a node knows of one validator in the current era.
type ValidatorView struct {
	// HasUnit is false if no unit of the validator is stored; LastRound is then 0.
	HasUnit   bool
	LastRound chain.Round
	// IsActive is set if the validator has a unit in the last few rounds.
	IsActive, IsBanned, IsSuspended, IsEquivocator bool
	// StoredUnits counts all its units, and StoredForks those outside its longest chain.
	StoredUnits, StoredForks int
	// PendingBytes is the memory of the units that it sent and that are not accepted.
	PendingBytes int
}

// UnitView describes one unit for display.
type UnitView struct {
	Creator  chain.ValidatorIndex
	Sequence uint32
	Round    chain.Round
	Phase    chain.Phase
	HasBlock bool
	IsFork   bool
	// VoteHeight and FinalizedHeight are the heights of the blocks that it names.
	VoteHeight, FinalizedHeight chain.Height
	// Citations has, for each validator, 0 for none, 2^32-1 for faulty, or the
	// cited sequence plus 1. It is immutable.
	Citations []dag.Entry
}
