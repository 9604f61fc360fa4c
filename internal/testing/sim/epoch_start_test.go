package sim

import "testing"

// In these runs a validator enters an epoch before it has the blocks of the last one.
func TestValidatorReportsTheStartOfItsEraBeforeItVotes(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{52, 128, 182, 278, 327, 362, 371, 489} {
		runChecked(t, GenerateChanges(seed, 0))
	}
}
