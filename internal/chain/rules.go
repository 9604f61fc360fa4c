package chain

import "github.com/bulrush-network/bulrush/types"

// RulesVersion selects the rules of validity, scheduling and execution of one era. Era 0 has the
// version in the genesis. An era's last block may activate the following version for the next
// era, so an era always ends under the rules that it began with.
type RulesVersion = types.RulesVersion

const (
	// RulesVersion0 applies to a genesis without rules_version.
	RulesVersion0 RulesVersion = iota
	// RulesVersion1 differs as docs/protocol.md lists under "Rules versions".
	RulesVersion1
	// RulesVersion2 adds block time, signing leases, and transfers that expire instead of having nonces.
	RulesVersion2
	// RulesVersion3 has the formats of version 2, and the stricter rules that docs/protocol.md lists under "Rules versions".
	RulesVersion3

	// LatestRulesVersion is the highest version that this build implements.
	LatestRulesVersion = RulesVersion3
	// latestHeaderLayout is the last version that changed the block header or what clients verify with it.
	latestHeaderLayout = RulesVersion2
)
