package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

func FuzzPayloadDecodersAgree(f *testing.F) {
	blocks, _ := generateChain(f, 13, 10)
	for _, executed := range blocks {
		f.Add(executed.payload)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		actual, err := transfer.DecodePayload(encoded)
		expected, ledgerErr := parseEntries(encoded)
		if ledgerErr != nil {
			return
		}
		if err != nil || len(actual) != len(expected) {
			t.Fatalf("got %d entries and error %v, expected %d entries", len(actual), err, len(expected))
		}
		for index, entry := range expected {
			if entry.SenderIndex != NoAccount {
				clear(entry.Sender[:])
			}
			if entry.RecipientIndex != NoAccount {
				clear(entry.Recipient[:])
			}
			if actual[index] != entry.Transfer {
				t.Fatalf("entry %d is %+v, expected %+v", index, actual[index], entry.Transfer)
			}
		}
	})
}
