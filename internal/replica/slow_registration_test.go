package replica

import (
	"testing"
	"time"
)

// Validator 1 may have registered a copy between its acceptance and that of validator 2.
func TestSlowRegistrationNeedsNewConfirmations(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.config.GetTime = func() time.Duration { return f.now }
	f.deliverRegistration(f.ownStart.id, 1)
	f.applyRegistrationResponse(2, f.ownStart.id, f.ownStart.id, f.now)
	f.advanceTime(0)
	if f.deliverConfirmation(2); !f.isRegistered() || f.getSigner() != nil {
		t.Fatalf("isRegistered is %t and the signer is %v, expected true and nil", f.isRegistered(), f.getSigner())
	}
	f.requireFence(2, true, "with a confirmation by a quarter of the weight")
	f.deliverConfirmation(1)
	if f.advanceTime(minConfirmationInterval); f.getSigner() == nil {
		t.Error("the validator has no signer after confirmations by half of the weight")
	}
	f.requireFence(2, false, "with confirmations by half of the weight")
}
