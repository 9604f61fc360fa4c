package cli

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bulrush-network/bulrush/client"
)

type entryOutput struct {
	ID      client.Hash    `json:"id,omitzero"`
	Outcome client.Outcome `json:"outcome,omitempty"`
	*transferOutput
}

type transferOutput struct {
	Sender    string `json:"sender"`
	Recipient string `json:"recipient"`
	Amount    uint64 `json:"amount"`
	Reference string `json:"reference"`
	// PaymentID is a string, because it can exceed 2^53. Before rules version 2, a transfer has Nonce instead of it and ExpiresAt.
	PaymentID string  `json:"payment_id,omitempty"`
	ExpiresAt string  `json:"expires_at,omitempty"`
	Nonce     *uint64 `json:"nonce,omitempty"`
}

func buildEntryOutput(network *client.Network, entry client.Entry) entryOutput {
	output, signed := entryOutput{ID: entry.ID, Outcome: entry.Outcome}, entry.Transfer
	if signed == nil {
		return output
	}
	output.transferOutput = &transferOutput{
		Sender: network.FormatAddress(signed.Sender), Recipient: network.FormatAddress(signed.Recipient), Amount: signed.Amount, Reference: signed.Reference.String(),
	}
	if signed.ExpiresAt == 0 {
		output.Nonce = &signed.Nonce
	} else {
		output.PaymentID, output.ExpiresAt = strconv.FormatUint(signed.PaymentID, 10), signed.GetExpiryTime().Format(time.RFC3339)
	}
	return output
}

func (e entryOutput) String() string {
	if e.transferOutput == nil {
		return fmt.Sprintf("%s %s", e.ID, e.Outcome)
	}
	return fmt.Sprintf("%s %s: %s", e.ID, e.Outcome, e.formatPayment())
}

// formatPayment quotes the reference, which can hold control characters.
func (t *transferOutput) formatPayment() string {
	text := fmt.Sprintf("%d from %s to %s", t.Amount, t.Sender, t.Recipient)
	if t.Nonce != nil {
		text += fmt.Sprintf(", nonce %d", *t.Nonce)
	}
	if t.Reference != "" {
		text += fmt.Sprintf(", reference %q", t.Reference)
	}
	return text
}

// blockFields are the values that the entries of a block share. They are empty and 0 before rules version 2.
type blockFields struct {
	Time string `json:"time"`
	Fee  uint64 `json:"fee"`
}

func (f blockFields) formatSuffix() string {
	if f.Time == "" {
		return ""
	}
	return fmt.Sprintf(", %s, fee %d", f.Time, f.Fee)
}

type positionedOutput struct {
	Height client.Height `json:"height"`
	Index  uint32        `json:"index"`
	blockFields
	entryOutput
	CollectedFees    uint64         `json:"collected_fees,omitempty"`
	ThresholdPercent client.Percent `json:"threshold_percent,omitempty"`
}

func (p *positionedOutput) String() string {
	if p.CollectedFees != 0 {
		return fmt.Sprintf("height %d, %s: fees of %d", p.Height, p.Time, p.CollectedFees)
	}
	return fmt.Sprintf("height %d, index %d%s: %s", p.Height, p.Index, p.formatSuffix(), p.entryOutput)
}

// formatBlockTime returns "" for the zero time.
func formatBlockTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format(resultTimeLayout)
}
