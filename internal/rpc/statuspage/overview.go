package statuspage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	blockCount = 12
	// lowestThreshold includes the blocks that have not reached the node's own threshold yet.
	lowestThreshold chain.Percent = 1
)

// validatorState is both a label and a CSS class.
type validatorState string

const (
	stateBanned      validatorState = "banned"
	stateEquivocator validatorState = "equivocator"
	stateLate        validatorState = "late"
	stateLive        validatorState = "live"
	// stateUnknown applies if the node has no current units: a certificate names only some of the live validators.
	stateUnknown validatorState = "unknown"
)

// stateOrder lists the validators that need attention first.
var stateOrder = []validatorState{stateEquivocator, stateBanned, stateLate, stateUnknown, stateLive}

type overviewPage struct {
	ChainName, NodeName string
	Time                string
	Epoch               chain.Epoch
	Status              api.NodeStatus
	SinceLastFinal      time.Duration
	HasFinalTime        bool
	MaxThreshold        chain.Percent
	// MissingNames is set while the reachable weight is no quorum.
	MissingNames []string
	Picture      picture
	Blocks       []blockRow
	Validators   []validatorRow
	StateCounts  map[validatorState]int
	Evidence     []evidenceRow
}

type blockRow struct {
	*api.Block
	ProposerName string
}

type validatorRow struct {
	consensus.ValidatorView
	Name       string
	Weight     chain.Weight
	State      validatorState
	Connection string
	IsSelf     bool
	Details    api.Validator
}

type evidenceRow struct {
	*chain.Evidence
	ValidatorName string
}

func (h *handler) buildOverview(ctx context.Context, inspection *Inspection) overviewPage {
	status, network, units := inspection.Status, inspection.Network, inspection.Units
	page := overviewPage{
		ChainName: h.Genesis.ChainName, NodeName: "observer", Time: time.Now().UTC().Format(time.DateTime), Status: status,
		SinceLastFinal: status.SinceLastFinal.Round(100 * time.Millisecond), HasFinalTime: inspection.HasFinalTime,
		MaxThreshold: chain.MaxThreshold,
		Blocks:       h.listBlocks(ctx, network), Validators: h.listValidators(inspection), Epoch: network.Epoch, StateCounts: map[validatorState]int{},
	}
	if status.IsValidator {
		page.NodeName = getName(network, status.ValidatorIndex)
	}
	// A node that has restarted in an outage has seen no block become final, and has entered no round of its stored units.
	for _, block := range page.Blocks {
		if !page.HasFinalTime && block.Commit.Height == status.FinalizedHeight && block.Commit.Time != 0 {
			page.SinceLastFinal, page.HasFinalTime = max(time.Since(block.Commit.Time.ToTime()), 0).Round(100*time.Millisecond), true
		}
	}
	for index := range units {
		page.Status.Round = max(page.Status.Round, units[index].Round)
	}
	if status.ReachableWeight < status.QuorumWeight {
		for _, index := range status.MissingValidators {
			page.MissingNames = append(page.MissingNames, getName(network, index))
		}
	}
	page.Picture = layOutPicture(page.Validators, units)
	page.Validators = slices.DeleteFunc(page.Validators, func(row validatorRow) bool { return row.Weight == 0 })
	slices.SortStableFunc(page.Validators, func(first, second validatorRow) int {
		return cmp.Compare(slices.Index(stateOrder, first.State), slices.Index(stateOrder, second.State))
	})
	for _, row := range page.Validators {
		page.StateCounts[row.State]++
	}
	for _, evidence := range h.Backend.ListEvidence() {
		page.Evidence = append(page.Evidence, evidenceRow{evidence, getName(network.FindByEra(evidence.GetEra()), evidence.GetValidator())})
	}
	return page
}

func getName(network *chain.Network, index chain.ValidatorIndex) string {
	if members := membership.GetState(network).Members; int(index) < len(members) {
		return members[index].Name
	}
	return ""
}

// listBlocks returns the latest blocks that the node can read, newest first.
func (h *handler) listBlocks(ctx context.Context, network *chain.Network) (rows []blockRow) {
	for height := h.Backend.GetFinalHeight(lowestThreshold); height > 0 && len(rows) < blockCount; height-- {
		block, err := h.Backend.ReadBlockHeader(ctx, height, lowestThreshold)
		if err != nil {
			break
		}
		rows = append(rows, blockRow{block, getName(network.GetLatest().FindByEra(block.Era), block.Proposer)})
	}
	return rows
}

// listValidators returns one row per validator, by index.
func (h *handler) listValidators(inspection *Inspection) []validatorRow {
	status, rows := &inspection.Status, make([]validatorRow, len(inspection.Validators))
	for index, view := range inspection.Validators {
		validator := &membership.GetState(inspection.Network).Members[index]
		rows[index] = validatorRow{ValidatorView: view, Name: validator.Name, Weight: validator.Weight, State: classifyValidator(status, view)}
	}
	// The other sources can be of a later epoch, with more indexes.
	for _, details := range inspection.Details {
		if int(details.Index) < len(rows) {
			rows[details.Index].Details = details
		}
	}
	// Activity is measured in rounds, which do not advance without a quorum.
	for _, index := range status.MissingValidators {
		if int(index) < len(rows) && status.IsValidator && status.ReachableWeight < status.QuorumWeight && rows[index].State == stateLive {
			rows[index].State = stateLate
		}
	}
	if status.IsValidator {
		own := &rows[status.ValidatorIndex]
		if own.Connection, own.IsSelf = "this node", true; own.State == stateLive && (status.SigningRole == "requesting" || status.SigningRole == "needs_override") {
			own.State = stateLate
		}
	}
	for _, peer := range h.Backend.ListPeers() {
		if !peer.IsValidator || int(peer.ValidatorIndex) >= len(rows) {
			continue
		}
		row := &rows[peer.ValidatorIndex]
		row.Connection = cmp.Or(peer.Problem, peer.Direction)
		// A signature in a recent certificate does not show that its validator still runs.
		if !status.IsValidator && peer.Problem != "" && row.State == stateLive {
			row.State = stateUnknown
		}
	}
	return rows
}

func classifyValidator(status *api.NodeStatus, view consensus.ValidatorView) validatorState {
	switch {
	case view.IsBanned:
		return stateBanned
	case view.IsEquivocator:
		return stateEquivocator
	case status.State == "catching_up" || status.State == "halted" || status.State == "upgrade_required":
		return stateUnknown
	case (!status.IsValidator || status.SigningRole == "standby") && (!view.IsActive || status.State != "observing"):
		return stateUnknown
	case view.IsActive:
		return stateLive
	}
	return stateLate
}
