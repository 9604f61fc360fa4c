// Package accountproof defines the roots that cover the accounts, and builds and verifies the proof
// of one account against one commit. docs/ledger.md has the encodings.
//
// A Summary covers a stored state: the chunks of its addresses and records, and its AddressSet. Its
// hash is the snapshot root. The state root of a commit covers the summary of the committed snapshot,
// which is the base, and the Changes since then. An account's record is the one in the newest level
// of changes that lists it, or else the one in the base.
package accountproof

// These prefixes of hashed strings lie outside the chain.Domain values and those of package transfer.
const (
	summaryPrefix = 0x90 + iota
	stateRootPrefix
)
