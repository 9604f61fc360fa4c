package consensus

import "github.com/bulrush-network/bulrush/internal/consensus/dag"

// buildAttestation returns the attestation of this node's shared-body confirmation, given its
// proposal and its vote. An empty attestation claims nothing.
func (c *Core) buildAttestation(*dag.Unit, *dag.Block) []byte { return nil }
