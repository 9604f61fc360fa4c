package node

import (
	"fmt"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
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

// reachability is the weight that a node can exchange units with.
type reachability struct {
	reachableWeight chain.Weight
	missing         []chain.ValidatorIndex
}

// computeReachability counts, on a validator, itself and the validators that
// answer. An observer connects to few validators, so it counts the signers of the latest certificate.
func (n *node) computeReachability(views []replica.ValidatorView, peers []mesh.PeerStats) (result reachability) {
	isReachable := make([]bool, len(views))
	if n.isValidator {
		isReachable[n.validatorIndex] = true
		for _, peer := range peers {
			if peer.IsValidator {
				isReachable[peer.ID] = peer.IsResponsive
			}
		}
	} else if state, _, _ := n.events.getProgress(); state == replica.StateObserving {
		for index := range views {
			isReachable[index] = views[index].IsActive
		}
	} else {
		for _, peer := range peers {
			isReachable[peer.ID] = peer.IsResponsive
		}
	}
	for index, view := range views {
		if isReachable[index] && !view.IsBanned && !view.IsEquivocator {
			result.reachableWeight += n.home.Network.Validators.Weights[index]
		} else {
			result.missing = append(result.missing, chain.ValidatorIndex(index))
		}
	}
	return result
}

func getQuorumWeight(validators *chain.ValidatorSet) chain.Weight {
	return 2*validators.TotalWeight/3 + 1
}

// GetStatus implements api.NodeBackend.
func (n *node) GetStatus() api.NodeStatus {
	current, peers, validators := n.getSnapshot(), n.mesh.ListPeers(), n.home.Network.Validators
	_, finalHeight, lastFinalTime := n.events.getProgress()
	reach := n.computeReachability(current.validators, peers)
	status := api.NodeStatus{
		State: string(current.status.State), Version: GetVersion(), ChainID: n.home.Network.ChainID, PublicKey: n.home.Key.GetPublicKey(),
		IsValidator: n.isValidator, ValidatorIndex: n.validatorIndex, IsArchive: n.home.Config.Storage.Archive,
		Era: current.status.Era, Round: current.status.Round, Threshold: n.events.threshold,
		FinalizedHeight: max(finalHeight, current.status.FinalizedHeight), EarliestHeight: n.store.GetEarliestHeight(), SinceLastFinal: time.Since(lastFinalTime),
		ReachableWeight: reach.reachableWeight, QuorumWeight: getQuorumWeight(validators), TotalWeight: validators.TotalWeight, MissingValidators: reach.missing,
	}
	pool := n.payments.GetStats().Pool
	status.PendingCount = pool.ReadyCount + pool.EarlyCount + pool.ParkedCount
	if current.status.IsCatchUpActive && current.status.State == replica.StateCatchingUp {
		progress := &current.status.CatchUp
		status.CatchUp = &api.CatchUpProgress{
			Phase: progress.Phase, Height: progress.Height, TargetHeight: progress.TargetHeight,
			RestoredChunkCount: progress.RestoredChunkCount, TotalChunkCount: progress.TotalChunkCount,
		}
	}
	status.Reason = strings.Join(n.listCauses(&status, current, peers), "; ")
	return status
}

// listCauses returns why the node is not voting or not finalizing, the most direct cause first.
func (n *node) listCauses(status *api.NodeStatus, current *snapshot, peers []mesh.PeerStats) (causes []string) {
	if address := n.mesh.GetStats().DuplicateKeyAddress; address != "" {
		causes = append(causes, fmt.Sprintf("another process with this node's key was seen at %s", address))
	}
	if silence := current.getLoopSilence(); silence >= stallReportDelay {
		causes = append(causes, fmt.Sprintf("the consensus loop has not responded for %s, so this status is old", silence.Round(time.Second)))
	}
	if current.status.Reason != "" {
		causes = append(causes, current.status.Reason)
	}
	if progress := status.CatchUp; progress != nil && progress.TargetHeight > progress.Height {
		causes = append(causes, fmt.Sprintf("%d blocks behind the certified height %d", progress.TargetHeight-progress.Height, progress.TargetHeight))
	}
	connectedCount, validatorCount := 0, 0
	for _, peer := range peers {
		if peer.IsValidator {
			validatorCount++
			if peer.IsConnected {
				connectedCount++
			}
		}
	}
	switch state := current.status.State; {
	case connectedCount == 0 && validatorCount > 0:
		causes = append(causes, fmt.Sprintf("no validator is connected (%s: %s)", n.getValidatorName(chain.ValidatorIndex(peers[0].ID)), n.describeProblem(&peers[0])))
	case !status.IsValidator:
	case status.ReachableWeight < status.QuorumWeight:
		causes = append(causes, fmt.Sprintf("the node reaches weight %d of %d and a quorum is %d, missing %s",
			status.ReachableWeight, status.TotalWeight, status.QuorumWeight, n.formatNames(status.MissingValidators)))
	case state == replica.StateNoQuorum:
		causes = append(causes, fmt.Sprintf("a quorum is connected, but only weight %d of %d has signed recent units", current.status.ActiveWeight, status.TotalWeight))
	case state == replica.StateVoting && status.SinceLastFinal >= stallReportDelay:
		causes = append(causes, fmt.Sprintf("no block has reached the node's threshold of %d%% for %s; the active weight can give at most %d%%, and equivocators hold %d%%",
			status.Threshold, status.SinceLastFinal.Round(time.Second), n.home.Network.Validators.GetQuorumThreshold(current.status.ActiveWeight),
			n.home.Network.Validators.ToPercent(current.status.FaultyWeight)))
	}
	return causes
}

func (n *node) getValidatorName(index chain.ValidatorIndex) string {
	return n.home.Genesis.Validators[index].Name
}

func (n *node) formatNames(indexes []chain.ValidatorIndex) string {
	var names []string
	for _, index := range indexes[:min(len(indexes), maxNamedValidators)] {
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
		return "connected, but it does not answer probes"
	case peer.IsConnected:
		// The error may date from before the peer started.
		addError("connected inbound; last outbound attempt", peer.DialError)
	case !n.isValidator:
		addError("outbound", peer.DialError)
	default:
		addError("outbound", peer.DialError)
		if addError("inbound", peer.InboundError); peer.InboundError == nil {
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
		if stats.IsValidator {
			view := &views[stats.ID]
			peer.ValidatorIndex, peer.Weight = chain.ValidatorIndex(stats.ID), n.home.Network.Validators.Weights[stats.ID]
			peer.Name = n.home.Genesis.Validators[stats.ID].Name
			peer.IsBanned, peer.IsEquivocator = view.IsBanned, view.IsEquivocator
			if view.HasUnit {
				peer.LastRound = int64(view.LastRound)
			}
		}
		listed = append(listed, peer)
	}
	return listed
}

// ListEvidence implements api.NodeBackend.
func (n *node) ListEvidence() []*chain.Evidence { return n.events.listEvidence() }

// GetGenesis implements api.NodeBackend.
func (n *node) GetGenesis() []byte { return n.genesisJSON }
