package consensus

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// After a pause, the replica handles messages and sets the signer without an Advance in between.
func TestSetSignerDoesNotOverrideAnUnreportedOwnUnit(t *testing.T) {
	generator, core := newSizedRoundGenerator(t, 64, 0)
	core.noteUnknownOwnUnit(&chain.Header{Creator: core.config.Self})
	if core.SetSigner(generator.signers[core.config.Self]); core.canSign() {
		t.Error("canSign is true before an Output has reported UnknownOwnHeader")
	}
}
