package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
)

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
				return current.printOutput(nil, "no evidence of equivocation\n")
			}
			for _, record := range records {
				output := evidenceOutput{Validator: record.Validator, Era: record.Era, ValidatorIndex: record.ValidatorIndex}
				if *withRecords {
					output.Record = record.Record
				}
				if err := current.printOutput(output, "validator %d (%s) equivocated in era %d\n", record.ValidatorIndex, record.Validator, record.Era); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return command
}
