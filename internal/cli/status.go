package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

const (
	// defaultVotingTimeout covers a catch-up and the grant of a signing lease.
	defaultVotingTimeout = 10 * time.Minute
	votingPollInterval   = 250 * time.Millisecond
)

type statusOutput struct {
	State             string                  `json:"state"`
	Era               client.Era              `json:"era"`
	Round             uint32                  `json:"round"`
	FinalizedHeight   client.Height           `json:"finalized_height"`
	EarliestHeight    client.Height           `json:"earliest_height"`
	Reason            string                  `json:"reason"`
	ThresholdPercent  client.Percent          `json:"threshold_percent"`
	SinceLastFinalMs  int64                   `json:"since_last_final_ms"`
	PendingCount      int                     `json:"pending_count"`
	ReachableWeight   uint64                  `json:"reachable_weight"`
	QuorumWeight      uint64                  `json:"quorum_weight"`
	TotalWeight       uint64                  `json:"total_weight"`
	MissingValidators []client.ValidatorIndex `json:"missing_validators"`
	CatchUp           *catchUpOutput          `json:"catch_up,omitempty"`
	ValidatorIndex    *client.ValidatorIndex  `json:"validator_index,omitempty"`
	SigningRole       string                  `json:"signing_role,omitempty"`
	HasSecondProcess  bool                    `json:"has_second_process"`
	FinalizedTime     time.Time               `json:"finalized_time,omitzero"`
	IsArchive         bool                    `json:"is_archive"`
	PublicKey         client.Address          `json:"public_key"`
	ChainID           client.Hash             `json:"chain_id"`
	Version           string                  `json:"version"`
}

type catchUpOutput struct {
	Phase              string        `json:"phase"`
	Height             client.Height `json:"height"`
	TargetHeight       client.Height `json:"target_height"`
	RestoredChunkCount int           `json:"restored_chunk_count"`
	TotalChunkCount    int           `json:"total_chunk_count"`
}

func buildStatusOutput(status client.NodeStatus) statusOutput {
	output := statusOutput{
		State: status.State, Era: status.Era, Round: uint32(status.Round), FinalizedHeight: status.FinalizedHeight, EarliestHeight: status.EarliestHeight,
		Reason: status.Reason, ThresholdPercent: status.Threshold, SinceLastFinalMs: status.SinceLastFinal.Milliseconds(), PendingCount: status.PendingCount,
		ReachableWeight: uint64(status.ReachableWeight), QuorumWeight: uint64(status.QuorumWeight), TotalWeight: uint64(status.TotalWeight),
		MissingValidators: status.MissingValidators, CatchUp: (*catchUpOutput)(status.CatchUp),
		SigningRole: status.SigningRole, HasSecondProcess: status.HasSecondProcess, FinalizedTime: convertBlockTime(status.FinalizedTime),
		IsArchive: status.IsArchive, PublicKey: status.PublicKey, ChainID: status.ChainID, Version: status.Version,
	}
	if status.IsValidator {
		output.ValidatorIndex = &status.ValidatorIndex
	}
	return output
}

// formatTable aligns rows whose cells end with tabs.
func formatTable(rows []string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.Join(rows, "\n"))
	_ = writer.Flush() // A strings.Builder does not fail.
	return text.String()
}

// formatValidators lists the name and index of each validator.
func formatValidators(indexes []client.ValidatorIndex, peers []client.Peer) string {
	names := map[client.ValidatorIndex]string{}
	for _, peer := range peers {
		if peer.IsValidator {
			names[peer.ValidatorIndex] = peer.Name
		}
	}
	var parts []string
	for _, index := range indexes {
		parts = append(parts, fmt.Sprintf("%s (index %d)", cmp.Or(names[index], "validator"), index))
	}
	return strings.Join(parts, ", ")
}

// describeProgress returns the rows that explain whether and why a node finalizes.
func describeProgress(status client.NodeStatus, peers []client.Peer) []string {
	rows := []string{"state\t" + status.State}
	if status.SigningRole != "" {
		rows = append(rows, "signing\t"+status.SigningRole)
	}
	if status.Reason != "" {
		rows = append(rows, "reason\t"+status.Reason)
	}
	rows = append(rows, fmt.Sprintf("weight\treaches %d of %d; a quorum is %d", status.ReachableWeight, status.TotalWeight, status.QuorumWeight))
	if len(status.MissingValidators) > 0 {
		rows = append(rows, "missing\t"+formatValidators(status.MissingValidators, peers))
	}
	if progress := status.CatchUp; progress != nil {
		row := fmt.Sprintf("catch-up\t%s: height %d of %d, %d behind", progress.Phase, progress.Height, progress.TargetHeight, max(progress.TargetHeight, progress.Height)-progress.Height)
		if progress.TotalChunkCount > 0 {
			row += fmt.Sprintf("; chunk %d of %d", progress.RestoredChunkCount, progress.TotalChunkCount)
		}
		rows = append(rows, row)
	}
	return append(rows, fmt.Sprintf("finalized\theight %d at %d%%, %s ago", status.FinalizedHeight, status.Threshold, status.SinceLastFinal.Round(10*time.Millisecond)))
}

// waitForVoting also waits for a node that does not listen yet.
func waitForVoting(ctx context.Context, inspector *client.Inspector) error {
	var cause error
	for {
		switch status, err := inspector.GetStatus(ctx); {
		case err != nil:
			if cause == nil || ctx.Err() == nil {
				cause = err
			}
		case status.IsVoting:
			return nil
		case !status.IsValidator:
			return errors.New("the node is an observer, which never votes")
		case status.State == "halted":
			return fmt.Errorf("the validator is halted: %s", status.Reason)
		case status.State == "upgrade_required":
			return fmt.Errorf("the validator needs an upgrade: %s", status.Reason)
		default:
			cause = fmt.Errorf("%s: %s", status.State, status.Reason)
		}
		select {
		case <-time.After(votingPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("the validator was not voting within --timeout: %w", cause)
		}
	}
}

func newStatusCommand() *cobra.Command {
	command, current := newNodeCommand("status --node URL", "Print a node's state and, if it is not finalizing, the cause", defaultQueryTimeout)
	awaitsVoting := command.Flags().Bool("wait-for-voting", false,
		"wait until the validator signs units, and fail if it does not within --timeout (then "+defaultVotingTimeout.String()+" by default)")
	command.RunE = func(*cobra.Command, []string) error {
		if *awaitsVoting && !command.Flags().Changed("timeout") {
			current.timeout = defaultVotingTimeout
		}
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			if *awaitsVoting {
				if err := waitForVoting(ctx, inspector); err != nil {
					return err
				}
			}
			status, err := inspector.GetStatus(ctx)
			if err != nil {
				return err
			}
			var peers []client.Peer
			if len(status.MissingValidators) > 0 && !current.isJSON {
				peers, _ = inspector.ListPeers(ctx) // Without the peers, the output has no names.
			}
			role := "observer"
			if status.IsValidator {
				role = fmt.Sprintf("validator %d", status.ValidatorIndex)
			}
			if status.IsArchive {
				role += ", archive"
			}
			return current.printOutput(buildStatusOutput(status), "%s", formatTable(append(describeProgress(status, peers),
				fmt.Sprintf("round\t%d of era %d", status.Round, status.Era), fmt.Sprintf("earliest\theight %d", status.EarliestHeight),
				"pending\t"+formatCount(status.PendingCount, "transfer"), "role\t"+role, "public key\t"+status.PublicKey.String(),
				"chain id\t"+status.ChainID.String(), "version\t"+status.Version)))
		})
	}
	return command
}

// convertBlockTime returns the zero time for a block that has none.
func convertBlockTime(blockTime client.Timestamp) time.Time {
	if blockTime.IsZero() {
		return time.Time{}
	}
	return blockTime.ToTime()
}
