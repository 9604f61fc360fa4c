package migrate

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The files have nothing that tells these blocks from forged ones (journal/decisions/block-migration.md).
func TestKnownIssueMigrationWithholdsAnUncertifiedBlockBeforeAGap(t *testing.T) {
	f := newTestFrames(t)
	store := newTestHome(t, 0, f.Chain, blockFiles{formatSealedName(1, 6): f.encodeWithTail(f.Records[5:7]...)}).startAtHeight(9)
	if !store.HasBlock(3) {
		t.Fatalf("the stored heights are %s, expected the certified block 3", store.ListRanges())
	}
	testutil.ExpectFailure(t, "only a certificate or a successor proves a block of the second release", func() error {
		if !store.HasBlock(6) {
			return errors.New("the real block 6 is withheld")
		}
		return nil
	})
}
