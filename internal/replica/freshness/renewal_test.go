package freshness

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// runRenewals lets every validator renew for duration, until it has a confirmed time. It returns the number that have none.
func (f *readFixture) runRenewals(duration time.Duration) (unconfirmedCount int) {
	validators := f.readIndexes[:f.network.Validators.Len()]
	f.readSequence = 0
	f.needsOwnRenewal = func(readIndex *ReadIndex) bool {
		return readIndex.collector != nil && readIndex.GetConfirmedTime() < testkit.StartTime
	}
	for range duration / stepDuration {
		f.runStep()
	}
	return len(slices.DeleteFunc(slices.Clone(validators), func(readIndex *ReadIndex) bool { return !f.needsOwnRenewal(readIndex) }))
}

func TestRenewalsOfAllValidatorsShareCollections(t *testing.T) {
	const validatorCount = 100
	f := newReadFixture(t, validatorCount, 0)
	if count := f.runRenewals(time.Second); count != 0 {
		t.Errorf("%d validators have no confirmed time, expected 0", count)
	}
	if count, maxCount := f.sentCounts[KindQuery], 2*renewalCollectorCount*validatorCount; count > maxCount {
		t.Errorf("the validators sent %d queries, expected at most %d", count, maxCount)
	}
}

func TestRenewalsPassCollectorsThatWithholdResponses(t *testing.T) {
	f := newReadFixture(t, 40, 0)
	hostile, withheldCount := f.readIndexes[0].renewalCollectors.validators[1:], 0
	f.modifyMessage = func(sent envelope) []byte {
		if sent.encoded[0] == KindResponse && slices.Contains(hostile, int(sent.sender)) {
			withheldCount++
			return nil
		}
		return sent.encoded
	}
	if count := f.runRenewals(renewalCollectorCount * readRetryInterval); count != 0 || withheldCount == 0 {
		t.Errorf("%d validators have no confirmed time after %d withheld responses, expected none after some", count, withheldCount)
	}
}
