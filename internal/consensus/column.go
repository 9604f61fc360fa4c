package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxDeferredColumns limits the columns of one peer that wait for their proposals.
	maxDeferredColumns = 8
	// maxDeferredUnitsPerValidator, times the validator count, limits the units of those columns.
	maxDeferredUnitsPerValidator = 2
	// maxDeferredRounds is the number of rounds of the DAG after which a deferred column is dropped.
	maxDeferredRounds = 2 * maxLiveLead
)

// deferredColumn is a column whose unit ids, and so whose signatures, cannot be checked before the
// DAG has its proposal. Its template is pending and has that proposal fetched. Dropping the column
// would cost a second fetch, by the end of which the next bundle would have been dropped too.
type deferredColumn struct {
	column *dag.Column
	peer   chain.ValidatorIndex
	// arrivalRound is the highest round of the DAG when the column arrived.
	arrivalRound chain.Round
}

type columnState struct {
	// deferredColumns are in order of arrival.
	deferredColumns []deferredColumn
	// hasNewProposal is set if a proposal was accepted since the last call of ScreenDeferred.
	hasNewProposal bool
}

// resolvedColumn is the message in which a deferred column goes through Verify and HandleMessage.
type resolvedColumn struct{ wire.Proposal }

// screenColumn reports whether column has units to handle now, and adds their signature checks.
func (c *Core) screenColumn(screened *Screened, column *dag.Column) bool {
	if !c.graph.ResolveColumn(column) {
		c.deferColumn(screened.peer, column)
		return false
	}
	screened.checks = column.AppendSignatureChecks(screened.checks, c.validators)
	return len(column.Members) != 0
}

func (c *Core) deferColumn(peer chain.ValidatorIndex, column *dag.Column) {
	columnCount, unitCount := 1, column.CountUnits()
	for _, deferred := range c.deferredColumns {
		if deferred.peer == peer {
			columnCount, unitCount = columnCount+1, unitCount+deferred.column.CountUnits()
		}
	}
	// In a small network, one peer may lead all the rounds by which this node lags.
	maxUnitCount := max(maxDeferredUnitsPerValidator*c.validators.Len(), chain.MaxValidators)
	if columnCount > maxDeferredColumns || unitCount > maxUnitCount {
		c.config.Counters.ColumnsDropped++
		return
	}
	c.config.Counters.ColumnsDeferred++
	// The column aliases a message that also holds a payload.
	column.Creators, column.Signatures = slices.Clone(column.Creators), slices.Clone(column.Signatures)
	c.deferredColumns = append(c.deferredColumns, deferredColumn{column, peer, c.highestRound})
}

// ScreenDeferred returns the columns of earlier bundles whose proposals have been accepted since.
// The caller treats them as results of ScreenMessage, and calls it again after HandleMessage until it returns none.
func (c *Core) ScreenDeferred() (resolved []Screened) {
	if !c.hasNewProposal {
		return nil
	}
	c.hasNewProposal = false
	c.deferredColumns = slices.DeleteFunc(c.deferredColumns, func(deferred deferredColumn) bool {
		column := deferred.column
		if c.graph.ResolveColumn(column) {
			message := &resolvedColumn{wire.Proposal{Batch: wire.Batch{{Column: column}}}}
			checks := column.AppendSignatureChecks(nil, c.validators)
			charged := inbound{peer: deferred.peer, message: message, cost: len(checks), itemCosts: []int32{int32(len(checks))}}
			if c.chargeMessage(&charged, charged.cost, false) == nil {
				resolved = append(resolved, Screened{charged, checks})
			}
			return true
		}
		isExpired := deferred.arrivalRound+maxDeferredRounds < c.highestRound
		if isExpired {
			c.config.Counters.ColumnsDropped++
		}
		return isExpired
	})
	return resolved
}

// receiveColumn processes the units of column, and stops at the first invalid one.
func (c *Core) receiveColumn(peer chain.ValidatorIndex, column *dag.Column, grants admission.Grants,
	origin source) error {
	if origin == sourceLog && !c.graph.ResolveColumn(column) {
		return fmt.Errorf("column of the unknown proposal %s", column.Template.Citations.Proposal.ID)
	}
	pending := admission.Pending{Candidate: new(dag.Candidate), Peer: peer, ArrivalRound: c.GetRound(), IsBundled: true}
	for index := range column.Members {
		column.FillCandidate(pending.Candidate, &column.Members[index])
		if _, err := c.receiveUnit(pending, grants[pending.Candidate.Header.ID], origin, true); err != nil {
			return err
		}
	}
	return nil
}
