package attack

import (
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

func TestValidateNamesTheBadSetting(t *testing.T) {
	for expected, group := range map[string]scenario.Group{
		`behavior is "forkbomb"`:     {Behaviors: []string{"forkbomb"}},
		`option is "forks"`:          {Options: map[string]string{"forks": "1"}},
		`option round_ms is "0"`:     {Options: map[string]string{"round_ms": "0"}},
		`option bomb_size is "many"`: {Options: map[string]string{"bomb_size": "many"}},
	} {
		if err := Validate(group.Behaviors, group.Options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate(%v, %v) = %v, expected an error with %q", group.Behaviors, group.Options, err, expected)
		}
	}
}

func TestStuffedPayloadIsValidAndForgedPayloadIsNot(t *testing.T) {
	network := pooltest.NewNetwork(t, 4)
	executor := pooltest.OpenLedger(t, network, new(pooltest.Verifier), 10)
	forger := &payloadForger{executor: executor, maxSize: int(network.Parameters.MaxPayloadBytes)}
	honest := pooltest.BuildPayload(t, executor, pooltest.NewFirstTransfers(0, 3)...)
	stuffed := forger.stuffPayload(honest).GetBytes()
	if _, err := executor.ValidatePayload(stuffed); err != nil || len(stuffed)+len(honest.GetBytes()) < forger.maxSize {
		t.Errorf("the stuffed payload has %d bytes and error %v, expected a valid one of nearly %d bytes", len(stuffed), err, forger.maxSize)
	}
	if _, err := executor.ValidatePayload(forger.forgePayload(honest).GetBytes()); err == nil {
		t.Error("the forged payload is valid")
	}
	inflated := forger.inflatePayload(honest, forger.maxSize).GetBytes()
	if _, err := executor.ValidatePayload(inflated); err != nil || len(inflated) < len(stuffed)-100 {
		t.Errorf("the inflated payload has %d bytes and error %v, expected a valid full one", len(inflated), err)
	}
	if empty := pooltest.BuildPayload(t, executor); forger.stuffPayload(empty) != nil || forger.forgePayload(empty) != nil {
		t.Error("an empty payload was stuffed or forged, expected nil")
	}
}
