package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/proof"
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

func newStatusCommand() *cobra.Command {
	command, current := newNodeCommand("status --node URL", "Print a node's state and, if it is not finalizing, the cause", defaultQueryTimeout)
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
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
			return current.print(buildStatusOutput(status), "%s", formatTable(append(describeProgress(status, peers),
				fmt.Sprintf("round\t%d of era %d", status.Round, status.Era), fmt.Sprintf("earliest\theight %d", status.EarliestHeight),
				fmt.Sprintf("pending\t%d transfers", status.PendingCount), "role\t"+role, "public key\t"+status.PublicKey.String(),
				"chain id\t"+status.ChainID.String(), "version\t"+status.Version)))
		})
	}
	return command
}

type peerOutput struct {
	PublicKey      client.Address        `json:"public_key"`
	IsValidator    bool                  `json:"is_validator"`
	ValidatorIndex client.ValidatorIndex `json:"validator_index"`
	Weight         client.Weight         `json:"weight"`
	Name           string                `json:"name"`
	Address        string                `json:"address"`
	IsConnected    bool                  `json:"is_connected"`
	Direction      string                `json:"direction"`
	Problem        string                `json:"problem"`
	LastRound      int64                 `json:"last_round"`
	IsBanned       bool                  `json:"is_banned"`
	IsEquivocator  bool                  `json:"is_equivocator"`
	SentBytes      uint64                `json:"sent_bytes"`
	ReceivedBytes  uint64                `json:"received_bytes"`
}

func formatPeer(peer client.Peer) string {
	index, weight, link, round := "-", "-", "down", "-"
	if peer.IsValidator {
		index, weight = fmt.Sprint(peer.ValidatorIndex), fmt.Sprint(peer.Weight)
	}
	if peer.IsConnected {
		link = peer.Direction
	}
	if peer.LastRound >= 0 {
		round = strconv.FormatInt(peer.LastRound, 10)
	}
	problem := peer.Problem
	if peer.IsBanned {
		problem = strings.TrimSuffix("banned; "+problem, "; ")
	} else if peer.IsEquivocator {
		problem = strings.TrimSuffix("equivocator; "+problem, "; ")
	}
	return strings.Join([]string{index, cmp.Or(peer.Name, "(observer)"), peer.PublicKey.String()[:12], weight, cmp.Or(peer.Address, "-"), link, round, cmp.Or(problem, "-")}, "\t")
}

func newPeersCommand() *cobra.Command {
	command, current := newNodeCommand("peers --node URL", "List a node's peers, and which connections fail in which direction", defaultQueryTimeout)
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			peers, err := inspector.ListPeers(ctx)
			if err != nil {
				return err
			}
			rows := []string{"INDEX\tNAME\tKEY\tWEIGHT\tADDRESS\tLINK\tLAST ROUND\tPROBLEM"}
			for _, peer := range peers {
				rows = append(rows, formatPeer(peer))
				if err := current.print(peerOutput(peer), ""); err != nil {
					return err
				}
			}
			if current.isJSON {
				return nil
			}
			status, err := inspector.GetStatus(ctx)
			if err != nil {
				return err
			}
			return current.print(nil, "%s\n%s", formatTable(describeProgress(status, peers)), formatTable(rows))
		})
	}
	return command
}

type evidenceOutput struct {
	Validator      client.Address        `json:"validator"`
	Era            client.Era            `json:"era"`
	ValidatorIndex client.ValidatorIndex `json:"validator_index"`
	Record         proof.HexBytes        `json:"record,omitempty"`
}

func newEvidenceCommand() *cobra.Command {
	command, current := newNodeCommand("evidence --node URL", "List the equivocators, after checking the signatures of each record", defaultQueryTimeout)
	current.addTrustFlags()
	current.trust.isPinOptional = true
	withRecords := command.Flags().Bool("records", false, "with --json, include the two signed headers in hex")
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			records, err := connected.ListEvidence(ctx)
			if err != nil {
				return err
			}
			if len(records) == 0 && !current.isJSON {
				return current.print(nil, "no evidence of equivocation\n")
			}
			for _, record := range records {
				output := evidenceOutput{Validator: record.Validator, Era: record.Era, ValidatorIndex: record.ValidatorIndex}
				if *withRecords {
					output.Record = record.Record
				}
				if err := current.print(output, "validator %d (%s) equivocated in era %d\n", record.ValidatorIndex, record.Validator, record.Era); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return command
}
