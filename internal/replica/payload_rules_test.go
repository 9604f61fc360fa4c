package replica

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// A node without rules version 3 refuses such a payload, so a node with it must do the same until the activation.
func TestPayloadOfLaterRulesIsInvalid(t *testing.T) {
	f := newRelayFixture(t)
	encoded := testkit.NewPayload(testkit.Version3Prefix + "entry").GetBytes()
	for rules := range chain.RulesVersion3 + 1 {
		check := f.prepareCheck(&payloadEntry{header: &chain.Block{Rules: rules}, encoded: encoded})()
		if errors.Is(check.err, chain.ErrInvalid) != (rules < chain.RulesVersion3) {
			t.Errorf("rules version %d: the error is %v", rules, check.err)
		}
	}
}
