package sim

import "testing"

// In these scenarios, invalid_confirmations can get its attacker banned within a second of its first unit.
func TestFirstBehaviorActsBeforeInvalidConfirmationsExposeItsAttacker(t *testing.T) {
	t.Parallel()
	runChecked(t, GenerateAttackScenario(3040139, 0))
	runChecked(t, GenerateStreamingScenario(4031377, 0))
}

// Validator 6 needs a snapshot, and two of its six peers are exposed attackers whose replicas have halted.
func TestAttackerRestoresASnapshotBesideExposedAttackers(t *testing.T) {
	t.Parallel()
	runChecked(t, GenerateStreamingScenario(4021157, 0))
}
