package accountproof

const (
	// RecordSize is the size of an account's record: its balance and its counter, both big-endian.
	RecordSize = 8 + 8
	// EntryCountFlag is set in a counter that counts history entries. Any other counter is the nonce
	// that the account had at the activation of rules version 2.
	EntryCountFlag = 1 << 52
)

// GetEntryCount returns the number of history entries since the activation that counter stands for.
func GetEntryCount(counter uint64) uint64 {
	if counter&EntryCountFlag == 0 {
		return 0
	}
	return counter &^ EntryCountFlag
}
