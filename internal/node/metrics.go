package node

import (
	"maps"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/signing"
)

var signingRoles = []signing.State{
	signing.StateHolder, signing.StateResumed, signing.StateRequesting, signing.StateStandby, signing.StateNeedsOverride, signing.StateDuplicate,
}

// newSummaryHandler serves the metrics whose number does not grow with the number of validators.
func (n *node) newSummaryHandler() http.Handler {
	return newMetricsHandler(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.profiler.histograms,
		collectorFunc(n.collectConsensus), collectorFunc(n.collectMesh), collectorFunc(n.collectPayments), collectorFunc(n.collectStorage),
		collectorFunc(n.collectAPI),
	)
}

func (n *node) collectConsensus(w *metricWriter) {
	status, currentState := n.buildStatus()
	current := n.getSnapshot()
	writeMetric(w, "info", "Always 1; the labels identify the node.", 1, "version", status.Version, "chain_id", status.ChainID.String(),
		"public_key", status.PublicKey.String(), "is_validator", strconv.FormatBool(status.IsValidator))
	for _, state := range []replica.State{replica.StateVoting, replica.StateObserving, replica.StateCatchingUp, replica.StateNoQuorum, replica.StateHalted, replica.StateUpgradeRequired} {
		writeFlag(w, "state", "1 for the node's current state.", currentState == state, "state", string(state))
	}
	for _, role := range signingRoles {
		writeFlag(w, "signing_role", "1 for the relation of this process to its key's lease.", current.status.Lease.Role == role, "role", string(role))
	}
	var blockAge time.Duration
	if blockTime := n.store.GetLastCommit().Time; blockTime != 0 {
		blockAge = time.Since(blockTime.ToTime())
	}
	writeMetric(w, "block_age_seconds", "The node's clock minus the time of its last block; 0 if that has no time.", blockAge.Seconds())
	writeMetric(w, "era", "Current era.", status.Era)
	writeMetric(w, "round", "Current round of the era.", status.Round)
	writeMetric(w, "finalized_height", "Highest block that is final at the node's threshold.", status.FinalizedHeight)
	writeMetric(w, "seconds_since_final", "Time since the finalized height last grew.", status.SinceLastFinal.Seconds())
	writeMetric(w, "round_estimate_seconds", "Median duration of recent rounds.", current.status.RoundEstimate.Seconds())
	for kind, weight := range map[string]chain.Weight{
		"total": status.TotalWeight, "quorum": status.QuorumWeight, "reachable": status.ReachableWeight,
		"active": current.status.ActiveWeight, "faulty": current.status.FaultyWeight,
	} {
		writeMetric(w, "weight", "Validator weight of each kind.", weight, "kind", kind)
	}
	writeMetric(w, "quorum_margin_ratio", "Reachable, signing weight above a quorum, as a fraction of the total; negative without a quorum.",
		(float64(status.ReachableWeight)-float64(status.QuorumWeight))/float64(status.TotalWeight))
	writeMetric(w, "equivocators", "Validators against which the node holds evidence.", len(n.events.listEvidence()))
	writeMetric(w, "stored_units", "Units in the DAG of the current era.", current.status.StoredUnits)
	writeEventCounts(w, "consensus_events_total", "Events in the consensus core and the replica.", current.status.Counters)
	var lag chain.Height
	if progress := status.CatchUp; progress != nil && progress.TargetHeight > progress.Height {
		lag = progress.TargetHeight - progress.Height
	}
	writeMetric(w, "catch_up_lag_blocks", "Certified blocks that the node has yet to fetch.", lag)
	writeMetric(w, "catch_up_restored_chunks", "Chunks of the snapshot that the node is restoring.", current.status.CatchUp.RestoredChunkCount)
	writeMetric(w, "catch_up_window_bytes", "Limit on the blocks and chunks in transit.", current.status.CatchUp.WindowBytes)
	writeMetric(w, "catch_up_queued_bytes", "Fetched blocks that wait for execution.", current.status.CatchUp.QueuedBytes)
	pendingBytes := 0
	for index, view := range current.validators {
		pendingBytes += view.PendingBytes
		if view.PeakStoredForks > 0 {
			writeMetric(w, "validator_stored_forks", "Most units stored outside a validator's first chain in any era; absent if 0.",
				view.PeakStoredForks, "validator", n.getValidatorName(chain.ValidatorIndex(index)))
		}
	}
	writeMetric(w, "pending_unit_bytes", "Memory of the units that are not accepted yet.", pendingBytes)
	writeMetric(w, "dropped_log_lines_total", "Lines that the reader of standard error did not take.",
		n.logQueue.droppedCount.Load())
	writeMetric(w, "log_bytes", "Size of the write-ahead log.", current.status.LogBytes)
}

func (n *node) collectMesh(w *metricWriter) {
	stats := n.mesh.GetStats()
	connectedCounts := map[bool]int{}
	for _, peer := range n.getSnapshot().listPeers() {
		if peer.IsConnected {
			connectedCounts[peer.IsValidator]++
		}
	}
	for role, isValidator := range map[string]bool{"validator": true, "observer": false} {
		writeMetric(w, "p2p_connected_peers", "Connected peers.", connectedCounts[isValidator], "role", role)
	}
	writeMetric(w, "p2p_sent_bytes_total", "Frame bytes sent to all peers.", stats.SentBytes)
	writeMetric(w, "p2p_received_bytes_total", "Frame bytes received from all peers.", stats.ReceivedBytes)
	writeMetric(w, "p2p_received_datagrams_total", "Authentic UDP datagrams received from validators.", stats.ReceivedDatagramCount)
	writeMetric(w, "p2p_dropped_sends_total", "Messages dropped for lack of a connection or of queue space.", stats.DroppedSendCount)
	writeMetric(w, "p2p_pending_connections", "Inbound connections that are not authenticated.", stats.PendingCount)
	writeFlag(w, "p2p_duplicate_key", "1 if validators report a second process with this node's key.", n.mesh.HasSecondProcess())
	for event, count := range map[string]uint64{
		"accepted": stats.AcceptedCount, "rejected": stats.RejectedCount, "failed_dial": stats.FailedDialCount, "handshake": stats.HandshakeCount, "probe": stats.ProbeCount,
	} {
		writeMetric(w, "p2p_events_total", "Connection events.", count, "event", event)
	}
	for name, inbox := range map[string]mesh.InboxStats{"live": stats.Live, "bulk": stats.Bulk, "requests": stats.Requests} {
		writeMetric(w, "p2p_inbox_messages", "Received messages that wait for delivery.", inbox.QueuedCount, "inbox", name)
		writeMetric(w, "p2p_inbox_bytes", "Size of the received messages that wait for delivery.", inbox.QueuedBytes, "inbox", name)
		writeMetric(w, "p2p_inbox_dropped_total", "Received messages that were dropped.", inbox.DroppedCount, "inbox", name)
	}
	for class := range scheduler.ClassCount {
		responses, labels := n.replica.GetScheduler().GetStats(class), []string{"class", class.String()}
		writeMetric(w, "p2p_queued_responses", "Responses that wait to be built.", responses.QueuedCount, labels...)
		writeMetric(w, "p2p_response_bytes_total", "Bytes sent in responses.", responses.SentBytes, labels...)
		writeMetric(w, "p2p_refused_requests_total", "Requests beyond a peer's budget.", responses.RefusedCount, labels...)
	}
	for lane, name := range []string{"live", "bulk"} {
		writeMetric(w, "p2p_send_queue_bytes", "Memory of the messages that wait to be written.", stats.SendQueueBytes[lane], "lane", name)
		writeMetric(w, "p2p_receive_pool_bytes", "Memory reserved for large incoming messages.", stats.ReceivePoolBytes[lane], "lane", name)
	}
}

func (n *node) collectPayments(w *metricWriter) {
	stats := n.payments.GetStats()
	pool := &stats.Pool
	for class, count := range map[string]int{"ready": pool.QueuedCount, "forwarded_here": pool.InboxCount} {
		writeMetric(w, "pool_transfers", "Transfers in the pool.", count, "class", class)
	}
	writeMetric(w, "pool_capacity", "Current limit on ready transfers.", pool.Capacity)
	writeMetric(w, "pool_forward_limit", "Current limit on the ready transfers in one forwarded batch.", pool.ForwardLimit)
	writeMetric(w, "pool_payload_limit_bytes", "Current limit on the size of an own payload.", pool.PayloadLimit)
	for event, count := range map[string]uint64{
		"accepted": pool.AcceptedTotal, "unfunded": pool.UnfundedTotal, "expired": pool.ExpiredTotal,
		"forwarded": pool.ForwardedTotal, "invalid_batch": pool.InvalidBatchesTotal, "candidate": pool.CandidatesTotal,
	} {
		writeMetric(w, "pool_events_total", "Events in the pool.", count, "event", event)
	}
	writeMetric(w, "waiting_submissions", "Submitted transfers whose clients wait for a result.", stats.WaiterCount)
	writeMetric(w, "cached_transfers", "Transfers in the block caches.", stats.CachedTransfers)
	for status, count := range map[string]uint64{"final": stats.FinalTotal, "expired": stats.ExpiredTotal, "unknown": stats.UnknownTotal} {
		writeMetric(w, "submission_results_total", "Results of the submissions that the node took.", count, "status", status)
	}
	// An alert on the rate of a series needs a sample from before the first refusal.
	refusalCounts := map[api.Reason]uint64{api.ReasonOverloaded: 0}
	maps.Copy(refusalCounts, stats.RefusedTotals)
	for reason, count := range refusalCounts {
		writeMetric(w, "submission_refusals_total", "Refused submissions.", count, "reason", string(reason))
	}
	for name, index := range map[string]blockindex.Stats{"transfers": stats.TransferIndex, "accounts": stats.AccountIndex, "seals": stats.SealStore, "outcomes": stats.OutcomeStore} {
		writeMetric(w, "index_memory_entries", "Index entries that are not written yet.", index.TableEntries, "index", name)
		writeMetric(w, "index_disk_bytes", "Size of the index files.", index.DiskBytes, "index", name)
		writeMetric(w, "index_errors_total", "Failed reads and writes of index files.", index.ErrorCount, "index", name)
	}
}

func (n *node) collectAPI(w *metricWriter) {
	calls := n.rpcHandler.GetStats()
	for _, pool := range []struct {
		name, help string
		stats      quota.PoolStats
	}{
		{"open_connections", "Open client connections.", calls.Connections},
		{"open_calls", "Open calls and streams.", calls.OpenCalls},
		{"buffered_bytes", "Memory of the large requests of open calls.", calls.RequestBytes},
		{"response_bytes", "Memory of the large responses that clients have yet to read.", calls.ResponseBytes},
	} {
		writeMetric(w, "api_"+pool.name, pool.help, pool.stats.Usage)
		writeMetric(w, "api_limit_hits_total", "Evictions and refusals at a limit.",
			pool.stats.EvictedCount+pool.stats.RefusedCount, "limit", pool.name)
	}
	for class := quota.ClassBulk; class < quota.ClassCount; class++ {
		stats, labels := n.rpcHandler.GetScheduler().GetStats(class), []string{"class", class.String()}
		writeMetric(w, "api_cpu_seconds_total", "Time charged to clients' calls.", stats.ChargedTime.Seconds(), labels...)
		writeMetric(w, "api_waiting_calls", "Calls that wait for CPU time.", stats.WaitingCount, labels...)
	}
	writeMetric(w, "api_queued_results", "Results that wait to be written to clients.", calls.QueuedResults)
	writeEventCounts(w, "api_events_total", "Events in the client API.", calls)
}

func (n *node) collectStorage(w *metricWriter) {
	stats := n.ledger.GetStats()
	writeMetric(w, "earliest_height", "Lowest height from which the node holds every block.", n.store.GetEarliestHeight())
	writeMetric(w, "archive_missing_blocks", "Blocks in the gaps of an archive; 0 on other nodes.", n.store.ListMissingHeights().CountHeights())
	writeMetric(w, "archive_missing_states", "Blocks whose account states an archive has yet to rebuild; 0 on other nodes.", n.payments.ListMissingStates().CountHeights())
	writeMetric(w, "block_file_repairs_total", "Block files that were found damaged or missing.", n.store.GetRepairCount())
	writeMetric(w, "executed_height", "Highest block that the node has executed.", n.store.GetLastCommit().Height)
	writeMetric(w, "disk_cap_bytes", "Configured limit on the data directory.", n.home.Config.Storage.DiskCap)
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(n.home.GetPath(home.DataDirectory), &fileSystem) == nil {
		writeMetric(w, "disk_available_bytes", "Free space on the file system of the data directory.", fileSystem.Bavail*uint64(fileSystem.Bsize))
	}
	writeMetric(w, "ledger_disk_bytes", "Upper bound on the size of the ledger's files.", n.ledger.GetDiskUsage())
	writeMetric(w, "ledger_accounts", "Accounts in the ledger.", stats.AccountCount)
	writeMetric(w, "ledger_durable_height", "Height from which a restart would replay blocks.", stats.DurableHeight)
	writeMetric(w, "ledger_overlay_accounts", "Account states held in memory.", stats.OverlayAccounts)
	writeMetric(w, "ledger_pending_flushes", "Ledger flushes in progress or queued.", stats.PendingFlushes)
	writeMetric(w, "ledger_flushes_total", "Completed ledger flushes.", stats.FlushCount)
	writeMetric(w, "ledger_flushed_bytes_total", "Bytes written by ledger flushes.", stats.FlushedBytes)
	writeMetric(w, "ledger_flush_wait_seconds_total", "Time for which execution waited for a flush.", stats.FlushWaitTime.Seconds())
}

// collectPeers writes the series of each peer and each validator.
func (n *node) collectPeers(w *metricWriter) {
	for _, peer := range n.mesh.ListPeers() {
		// No validator name contains a colon.
		labels := []string{"peer", "observer:" + strconv.Itoa(int(peer.ID-transport.FirstObserverID))}
		if peer.IsValidator {
			labels[1] = n.getValidatorName(chain.ValidatorIndex(peer.ID))
		} else if peer.IsUpstream {
			labels[1] = "upstream:" + strconv.Itoa(int(peer.ID))
		}
		writeFlag(w, "peer_responsive", "1 if the peer is connected and responds to probes.", peer.IsResponsive, labels...)
		writeMetric(w, "peer_sent_bytes_total", "Frame bytes sent to the peer.", peer.SentBytes, labels...)
		writeMetric(w, "peer_received_bytes_total", "Frame bytes received from the peer.", peer.ReceivedBytes, labels...)
		writeMetric(w, "peer_received_messages_total", "Messages received from the peer.", peer.ReceivedCount, labels...)
		writeMetric(w, "peer_dropped_sends_total", "Messages to the peer that were dropped.", peer.DroppedSendCount, labels...)
		writeMetric(w, "peer_connections_total", "Connections established with the peer.", peer.ConnectCount, labels...)
		writeMetric(w, "peer_penalties_total", "Disconnections for invalid data.", peer.PenaltyCount, labels...)
		writeMetric(w, "peer_send_queue_bytes", "Bytes that wait to be written to the peer.", peer.SendQueueBytes, labels...)
		writeMetric(w, "peer_budget_usage_ratio", "Used fraction of the peer's burst of bytes or messages.", peer.BudgetUsage, labels...)
		writeMetric(w, "peer_paused_seconds_total", "Time for which reading from the peer was paused.", peer.PausedTime.Seconds(), labels...)
	}
	current := n.getSnapshot()
	for _, validator := range n.ListValidators().Validators {
		labels := []string{"validator", validator.Name}
		writeFlag(w, "validator_info", "1, with the validator's release as a label.", true, "validator", validator.Name, "version", validator.Version)
		writeMetric(w, "validator_weight", "Voting weight of the validator.", uint64(validator.Weight), labels...)
		writeMetric(w, "validator_max_rules_version", "Highest rules version of the process that holds the validator's lease.", uint64(validator.MaxRules), labels...)
		writeFlag(w, "validator_banned", "1 if the chain has banned the validator.", validator.IsBanned, labels...)
		writeFlag(w, "validator_suspended", "1 if the validator does not lead, because it has missed turns.", validator.IsSuspended, labels...)
		writeMetric(w, "validator_proposed_blocks_total", "Final blocks that the validator has proposed.", validator.ProposedBlocks, labels...)
		writeMetric(w, "validator_missed_turns_total", "Rounds in which the validator was the first leader, and has no final block.", validator.MissedTurns, labels...)
	}
	for index, view := range current.validators {
		labels := []string{"validator", getMember(current.network, chain.ValidatorIndex(index)).Name}
		if current.network.Validators.IsVacant(chain.ValidatorIndex(index)) {
			continue
		}
		writeFlag(w, "validator_active", "1 if the validator has a unit in the last few rounds.", view.IsActive, labels...)
		writeFlag(w, "validator_faulty", "1 if the validator is banned or has equivocated.", view.IsBanned || view.IsEquivocator, labels...)
		writeMetric(w, "validator_stored_units", "Units of the validator in the DAG.", view.StoredUnits, labels...)
		writeMetric(w, "validator_pending_bytes", "Memory of the units from the validator that are not accepted.", view.PendingBytes, labels...)
		writeMetric(w, "validator_request_budget_usage_ratio", "Used fraction of the validator's request budget.", view.BudgetUsage, labels...)
		for kind, count := range map[string]uint64{"received": view.ReceivedBytes, "fetched": view.FetchedBytes, "served": view.ServedBytes, "relayed": view.RelayedBytes} {
			writeMetric(w, "validator_bytes_total", "Consensus bytes exchanged with or relayed for the validator.", count, labels[0], labels[1], "kind", kind)
		}
	}
}
