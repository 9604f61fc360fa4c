package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// maxNamedValidators limits the names in one reason.
	maxNamedValidators = 8
	// stallReportDelay is the time without a final block after which a voting node explains why.
	stallReportDelay = 5 * time.Second
)

type backend struct {
	api.DataBackend
	api.NodeBackend
}

// reachability is the signing weight that a node can exchange units with.
type reachability struct {
	reachableWeight chain.Weight
	// isCounted marks the validators of reachableWeight.
	isCounted []bool
	// missing lists the other validators, except those that an observer has not tried to reach. missingByCause divides them.
	missing        []chain.ValidatorIndex
	missingByCause map[absenceCause][]chain.ValidatorIndex
}

// absenceCause says why a validator's weight does not count.
type absenceCause string

const (
	causeBanned      absenceCause = "banned"
	causeUnreachable absenceCause = "unreachable"
	causeAbstaining  absenceCause = "connected, but without signing state"
	causeSilent      absenceCause = "connected, but not signing"
)

// findAbsenceCause returns "" if the validator's weight counts.
func findAbsenceCause(view *replica.ValidatorView, isReachable bool) absenceCause {
	switch {
	case view.IsBanned || view.IsEquivocator:
		return causeBanned
	case !isReachable:
		return causeUnreachable
	case view.IsAbstaining:
		return causeAbstaining
	case view.IsSilent:
		return causeSilent
	}
	return ""
}

// computeReachability counts, on a validator, those that respond and sign, itself included. An
// observer connects to few validators, so it counts the signers of the latest certificate. Without a recent one, it can judge only those that it has dialed since.
func (n *node) computeReachability(current *snapshot, peers []mesh.PeerStats) (result reachability) {
	views, validators := current.validators, current.network.Validators
	isReachable, isUnknown := make([]bool, len(views)), make([]bool, len(views))
	if n.isValidator {
		isReachable[n.validatorIndex] = true
		for _, peer := range peers {
			if peer.IsValidator {
				isReachable[peer.ID] = peer.IsResponsive
			}
		}
	} else if state, _, lastFinalTime := n.events.getProgress(); state == replica.StateObserving {
		for index := range views {
			isReachable[index] = views[index].IsActive
		}
	} else {
		isUnknown = slices.Repeat([]bool{true}, len(views))
		for _, peer := range peers {
			if peer.IsValidator {
				isReachable[peer.ID], isUnknown[peer.ID] = peer.IsResponsive, !peer.IsConnected && !peer.DialFailedAt.After(lastFinalTime)
			}
		}
	}
	result.isCounted, result.missingByCause = make([]bool, len(views)), map[absenceCause][]chain.ValidatorIndex{}
	for index := range views {
		cause := findAbsenceCause(&views[index], isReachable[index])
		if cause == "" || validators.IsVacant(chain.ValidatorIndex(index)) {
			result.reachableWeight, result.isCounted[index] = result.reachableWeight+validators.Weights[index], true
			continue
		}
		if cause == causeUnreachable && isUnknown[index] {
			continue
		}
		result.missing = append(result.missing, chain.ValidatorIndex(index))
		result.missingByCause[cause] = append(result.missingByCause[cause], chain.ValidatorIndex(index))
	}
	return result
}

// listActiveValidators marks the validators that are known to sign. Activity is measured in rounds, which do not
// advance without a quorum, so only the validators that the node reaches count then.
func (n *node) listActiveValidators(current *snapshot) []bool {
	reach, isActive := n.computeReachability(current, current.listPeers()), make([]bool, len(current.validators))
	hasQuorum := current.network.Validators.IsQuorum(reach.reachableWeight)
	for index := range isActive {
		isActive[index] = current.validators[index].IsActive && (hasQuorum || reach.isCounted[index])
	}
	return isActive
}

// describeMissing names the missing validators by cause, and the remedy if the return of the
// unreachable and silent ones would not give a quorum.
func (n *node) describeMissing(reach *reachability) (causes []string) {
	for _, cause := range []absenceCause{causeUnreachable, causeBanned, causeAbstaining, causeSilent} {
		if indexes := reach.missingByCause[cause]; len(indexes) != 0 {
			causes = append(causes, fmt.Sprintf("%s: %s", cause, n.formatNames(indexes, maxNamedValidators)))
		}
	}
	validators := n.home.Network.GetLatest().Validators
	sumWeight := func(cause absenceCause) (weight chain.Weight) {
		for _, index := range reach.missingByCause[cause] {
			weight += validators.Weights[index]
		}
		return weight
	}
	switch eligibleWeight := validators.TotalWeight - sumWeight(causeBanned); {
	case !validators.IsQuorum(eligibleWeight):
		causes = append(causes, "the validators that are not banned are no quorum, so the network needs a new genesis")
	case !validators.IsQuorum(eligibleWeight - sumWeight(causeAbstaining)):
		causes = append(causes, "a process without signing state may be a standby, so first start or reconnect its holder; if that home is gone, "+
			"no era can end until such a validator runs `bulrush rebuild-signing-state`, or `bulrush confirm-moved-home` if its home was only moved")
	}
	return causes
}

// sumBlockingWeight returns the weight of the peers that refuse this node as an equivocator.
func (n *node) sumBlockingWeight(peers []mesh.PeerStats) (weight chain.Weight) {
	for _, peer := range peers {
		if peer.IsValidator && peer.HasBlockedLocal {
			weight += n.home.Network.GetLatest().Validators.Weights[peer.ID]
		}
	}
	return weight
}

func getQuorumWeight(validators *chain.ValidatorSet) chain.Weight {
	return 2*validators.TotalWeight/3 + 1
}

// GetStatus implements api.NodeBackend.
func (n *node) GetStatus() api.NodeStatus {
	status, _ := n.buildStatus()
	status.FinalizedTime = n.readBlockTime(status.FinalizedHeight)
	return status
}

// buildStatus also returns the state for health checks and metrics. It differs from status.State only while the
// finalized height is outdated, in a validator that signs or a node whose threshold a transition limits.
func (n *node) buildStatus() (api.NodeStatus, replica.State) {
	current := n.getSnapshot()
	validators, peers := current.network.Validators, current.listPeers()
	_, _, lastFinalTime := n.events.getProgress()
	reach := n.computeReachability(current, peers)
	status := api.NodeStatus{
		State: string(current.status.State), Version: GetVersion(), ChainID: n.home.Network.ChainID, PublicKey: n.home.Key.GetPublicKey(),
		IsValidator: n.isValidator, ValidatorIndex: n.validatorIndex, IsArchive: n.home.Config.Storage.Archive,
		Era: current.status.Era, Round: current.status.Round, Threshold: n.events.threshold,
		FinalizedHeight: n.payments.GetFinalHeight(n.events.threshold), EarliestHeight: n.store.GetEarliestHeight(), SinceLastFinal: time.Since(lastFinalTime),
		ReachableWeight: reach.reachableWeight, QuorumWeight: getQuorumWeight(validators), TotalWeight: validators.TotalWeight, MissingValidators: reach.missing,
	}
	status.SigningRole, status.HasSecondProcess = string(current.status.Lease.Role), n.mesh.HasSecondProcess()
	pool := n.payments.GetStats().Pool
	status.PendingCount = pool.QueuedCount
	if current.status.IsCatchUpActive && current.status.State == replica.StateCatchingUp {
		progress := &current.status.CatchUp
		status.CatchUp = &api.CatchUpProgress{
			Phase: progress.Phase, Height: progress.Height, TargetHeight: progress.TargetHeight,
			RestoredChunkCount: progress.RestoredChunkCount, TotalChunkCount: progress.TotalChunkCount,
		}
	}
	status.Reason = strings.Join(n.listCauses(&status, current, peers, &reach), "; ")
	if lag := n.describeLag(current, status.SinceLastFinal); lag != "" {
		status.State, status.Reason = string(replica.StateCatchingUp), lag
	}
	// Peers disconnect an equivocator at once, so it may never receive the evidence.
	if weight := n.sumBlockingWeight(peers); validators.ExceedsOneThird(weight) {
		status.State = string(replica.StateHalted)
		status.Reason = fmt.Sprintf("banned: validators with weight %d of %d refuse this validator's key for good, "+
			"because it signed two units with one sequence", weight, validators.TotalWeight)
	}
	n.events.overrideState(current.status.State, replica.State(status.State))
	if replica.State(status.State).IsInService() && n.replica.IsStale() {
		status.State, status.Reason = string(replica.StateCatchingUp), "the consensus loop has not run for seconds, so the node's state may be old"
	}
	// This follows overrideState, since the node still serves requests at lower thresholds.
	status.IsVoting = status.State == string(replica.StateVoting)
	serviceState := replica.State(status.State)
	// If a transition limits its threshold, the node never regains the lost height, and has no further block to fetch.
	if reportLostHeight(&status, n.payments.GetLostHeight()); status.IsVoting || n.payments.CheckOwnThreshold() != nil {
		return status, serviceState
	}
	return status, replica.State(status.State)
}

// readBlockTime returns 0 unless the node holds the block at height. Repeated calls read that block once.
func (n *node) readBlockTime(height chain.Height) chain.Timestamp {
	if cached := n.statusCommit.Load(); cached != nil && cached.Height == height {
		return cached.Time
	}
	commit, err := n.store.ReadCommit(height)
	if err == nil {
		n.statusCommit.Store(&commit)
	}
	return commit.Time
}

// reportLostHeight changes a ready status to StateCatchingUp if its FinalizedHeight is below lostHeight.
func reportLostHeight(status *api.NodeStatus, lostHeight chain.Height) {
	if status.Threshold <= chain.NetworkThreshold || status.FinalizedHeight >= lostHeight {
		return
	}
	reason := fmt.Sprintf("finalized_height may be lower than one reported before a loss or copy of its data, "+
		"until height %d reaches the node's threshold of %d%%", lostHeight, status.Threshold)
	switch status.State {
	case string(replica.StateObserving):
	case string(replica.StateVoting):
		reason += "; the validator signs units"
	default:
		return
	}
	status.State = string(replica.StateCatchingUp)
	status.Reason = strings.TrimSuffix(reason+"; "+status.Reason, "; ")
}

// listCauses returns why the node is not voting or not finalizing, the most direct cause first.
func (n *node) listCauses(status *api.NodeStatus, current *snapshot, peers []mesh.PeerStats, reach *reachability) []string {
	var causes []string
	if silence := current.getLoopSilence(); silence >= stallReportDelay {
		causes = append(causes, fmt.Sprintf("the consensus loop has not responded for %s, so this status is old", silence.Round(time.Second)))
	}
	if current.status.Reason != "" {
		causes = append(causes, current.status.Reason)
	}
	if err := n.checkValidatorKey(); err != nil {
		causes = append(causes, err.Error())
	}
	if err := n.payments.CheckOwnThreshold(); err != nil {
		causes = append(causes, err.Error())
	}
	if progress := status.CatchUp; progress != nil && progress.TargetHeight > progress.Height {
		causes = append(causes, fmt.Sprintf("%d blocks behind the certified height %d", progress.TargetHeight-progress.Height, progress.TargetHeight))
	}
	connectedCount, validatorCount := 0, 0
	for _, peer := range peers {
		if peer.IsValidator || peer.IsUpstream {
			validatorCount++
			if peer.IsConnected {
				connectedCount++
			}
		}
	}
	switch state := current.status.State; {
	case connectedCount == 0 && validatorCount > 0 && peers[0].IsUpstream:
		causes = append(causes, fmt.Sprintf("no node of peers.upstreams is connected (%s: %s)", peers[0].Address, n.describeProblem(&peers[0])))
	case connectedCount == 0 && validatorCount > 0:
		causes = append(causes, fmt.Sprintf("no validator is connected (%s: %s)", n.getValidatorName(chain.ValidatorIndex(peers[0].ID)), n.describeProblem(&peers[0])))
	case !status.IsValidator:
	case status.ReachableWeight < status.QuorumWeight || state == replica.StateNoQuorum:
		causes = append(causes, fmt.Sprintf("the node reaches signing weight %d of %d and a quorum is %d",
			status.ReachableWeight, status.TotalWeight, status.QuorumWeight))
		causes = append(causes, n.describeMissing(reach)...)
	case state == replica.StateVoting && status.SinceLastFinal >= stallReportDelay:
		causes = append(causes, fmt.Sprintf("no block has reached the node's threshold of %d%% for %s; the active weight can give at most %d%%, and equivocators hold %d%%",
			status.Threshold, status.SinceLastFinal.Round(time.Second), n.home.Network.GetLatest().Validators.GetQuorumThreshold(current.status.ActiveWeight),
			n.home.Network.GetLatest().Validators.ToPercent(current.status.FaultyWeight)))
		causes = append(causes, n.describeMissing(reach)...)
	}
	if !current.status.State.IsInService() {
		causes = append(causes, n.describeVersions()...)
	}
	if status.HasSecondProcess {
		causes = append(causes, "a second process runs with this validator's key, and only the holder of its lease signs")
	}
	return causes
}

// describeVersions names the weight that speaks no peer protocol version of this release.
func (n *node) describeVersions() (causes []string) {
	validators := n.home.Network.GetLatest().Validators
	olderWeight, newerWeight := n.mesh.WeighIncompatiblePeers()
	if olderWeight != 0 {
		cause := fmt.Sprintf("validators with weight %d of %d run an earlier release", olderWeight, validators.TotalWeight)
		if upgradedWeight, quorumWeight := n.sumConnectedWeight(), getQuorumWeight(validators); n.isValidator && upgradedWeight < quorumWeight {
			cause += fmt.Sprintf(", and a quorum needs weight %d more on this one", quorumWeight-upgradedWeight)
		}
		causes = append(causes, cause)
	}
	if newerWeight != 0 {
		causes = append(causes, fmt.Sprintf("validators with weight %d of %d run a later release that no longer speaks this one's peer protocol",
			newerWeight, validators.TotalWeight))
	}
	return causes
}

// sumConnectedWeight includes the node's own weight.
func (n *node) sumConnectedWeight() (weight chain.Weight) {
	for index, validatorWeight := range n.home.Network.GetLatest().Validators.Weights {
		if n.mesh.IsConnected(transport.PeerID(index)) || (n.isValidator && index == int(n.validatorIndex)) {
			weight += validatorWeight
		}
	}
	return weight
}

func (n *node) getValidatorName(index chain.ValidatorIndex) string {
	return getMember(n.home.Network.GetLatest(), index).Name
}

func (n *node) formatNames(indexes []chain.ValidatorIndex, maxCount int) string {
	var names []string
	for _, index := range indexes[:min(len(indexes), maxCount)] {
		names = append(names, n.getValidatorName(index))
	}
	if len(indexes) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(indexes)-len(names)))
	}
	return strings.Join(names, ", ")
}

// describeProblem says what fails between this node and peer, and in which direction.
func (n *node) describeProblem(peer *mesh.PeerStats) string {
	var problems []string
	addError := func(label string, err error) {
		if err != nil {
			problems = append(problems, fmt.Sprintf("%s: %.200s", label, strings.ToValidUTF8(err.Error(), "?")))
		}
	}
	switch {
	case peer.IsBlocked:
		return "blocked by this node as an equivocator"
	case peer.IsConnected && !peer.IsResponsive:
		return "connected, but it does not respond to probes"
	case peer.IsConnected:
		return ""
	case !n.isValidator:
		addError("outbound", peer.DialError)
	default:
		addError("outbound", peer.DialError)
		addError("inbound", peer.InboundError)
		if peer.InboundError == nil {
			problems = append(problems, "inbound: no attempt has arrived")
		}
		addError("last connection", peer.DisconnectError)
	}
	return strings.Join(problems, "; ")
}

// ListPeers implements api.NodeBackend.
func (n *node) ListPeers() []api.Peer {
	views := n.getSnapshot().validators
	var listed []api.Peer
	for _, stats := range n.mesh.ListPeers() {
		peer := api.Peer{
			PublicKey: stats.Key, IsValidator: stats.IsValidator, Address: stats.Address, IsConnected: stats.IsConnected,
			Problem: n.describeProblem(&stats), LastRound: -1, SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes,
		}
		if stats.IsOutbound {
			peer.Direction = "outbound"
		} else if stats.IsConnected {
			peer.Direction = "inbound"
		}
		// The snapshot may be of an earlier epoch.
		if stats.IsValidator && int(stats.ID) < len(views) {
			view := &views[stats.ID]
			peer.ValidatorIndex, peer.Weight = chain.ValidatorIndex(stats.ID), n.home.Network.GetLatest().Validators.Weights[stats.ID]
			peer.Name = n.getValidatorName(peer.ValidatorIndex)
			peer.IsBanned, peer.IsEquivocator = view.IsBanned, view.IsEquivocator
			if cause := findAbsenceCause(view, stats.IsResponsive); cause == causeAbstaining || cause == causeSilent {
				peer.Problem = string(cause)
			}
			if view.HasUnit {
				peer.LastRound = int64(view.LastRound)
			}
		}
		listed = append(listed, peer)
	}
	return listed
}

// ListEvidence implements api.NodeBackend. It omits the record against the node's own key unless a checkpoint
// bans that key, because a superseded home may be its only holder, and any validator could get the key banned with it.
func (n *node) ListEvidence() []*chain.Evidence {
	current := n.getSnapshot()
	omitsOwnKey := n.isValidator && !current.validators[n.validatorIndex].IsBanned
	records := slices.DeleteFunc(n.events.listEvidence(), func(evidence *chain.Evidence) bool {
		return !evidence.AppliesIn(current.network) || (omitsOwnKey && evidence.GetValidator() == n.validatorIndex)
	})
	records = slices.Concat(current.retiredEvidence, records)
	slices.SortStableFunc(records, func(first, second *chain.Evidence) int {
		return cmp.Compare(first.GetValidator(), second.GetValidator())
	})
	return records
}

// GetGenesis implements api.NodeBackend.
func (n *node) GetGenesis() []byte { return n.genesisJSON }
