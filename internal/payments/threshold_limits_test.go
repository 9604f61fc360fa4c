package payments

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const limitedThreshold = 60

// buildLimitedReport returns a report whose latest certificate is from era, in an epoch 1 that begins at era 2 with a light transition.
func buildLimitedReport(era chain.Era) *report {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	network.Epoch, network.FirstEra = 1, 2
	current := &report{limits: new(epochstore.Limits)}
	current.certificates[0] = testkit.NewCertificate(network, era, chain.Commit{Epoch: 1}, 3)
	current.limits.Transitions[limitedThreshold] = &membership.Entry{Network: network, Threshold: 41}
	return current
}

func TestLimitIsNotDeclaredWhileItsEpochIsPending(t *testing.T) {
	current := buildLimitedReport(3)
	for pendingEpoch := range chain.Epoch(3) {
		current.limits.PendingEpoch = pendingEpoch
		if err := current.checkReachable(limitedThreshold, false); (err == nil) != (pendingEpoch == 1) {
			t.Errorf("the pending epoch %d gives %v, expected an error unless it is 1", pendingEpoch, err)
		}
	}
}

func TestEraOfOneSignerDoesNotDecideALimit(t *testing.T) {
	for era, falseEra := range map[chain.Era]chain.Era{2: 3, 3: 2} {
		current := buildLimitedReport(era)
		current.certificates[0].Headers[0].Body = &chain.HeaderBody{Era: falseEra}
		if err := current.checkReachable(limitedThreshold, false); (err == nil) != (era == 2) {
			t.Errorf("a certificate of era %d gives %v, expected an error only after era 2", era, err)
		}
	}
}

func TestNodeThatLostDataDoesNotDeclareAnEarlierBlockUnreachable(t *testing.T) {
	const firstHeight = 20
	for _, row := range []struct {
		height, lostHeight chain.Height
		expected           error
	}{
		{firstHeight - 1, 30, errThresholdNotRegained},
		{firstHeight, 30, membership.ErrThresholdUnreachable},
		{firstHeight - 1, 0, membership.ErrThresholdUnreachable},
	} {
		service, current := new(Service), buildLimitedReport(3)
		current.limits.Transitions[limitedThreshold].Network.FirstHeight = firstHeight
		current.continuity, current.lostHeight = replica.ContinuityVerified, row.lostHeight
		service.report.Store(current)
		if err := service.WaitUntilFinal(t.Context(), row.height, limitedThreshold); !errors.Is(err, row.expected) {
			t.Errorf("height %d with lostHeight %d gives %v, expected %v", row.height, row.lostHeight, err, row.expected)
		}
		if _, err := service.WaitForHeightStatus(t.Context(), limitedThreshold); row.lostHeight != 0 && !errors.Is(err, errThresholdNotRegained) {
			t.Errorf("the height status with lostHeight %d has the error %v, expected %v", row.lostHeight, err, errThresholdNotRegained)
		}
	}
}

func TestResendIsRetryableAtANodeThatMayLackItsCertificate(t *testing.T) {
	const firstHeight = 20
	for _, row := range []struct {
		height, lostHeight, missedHeight chain.Height
		expected                         api.Reason
	}{
		{firstHeight - 1, 30, 0, api.ReasonCatchingUp},
		{firstHeight - 1, 0, 30, api.ReasonCatchingUp},
		{firstHeight, 30, 30, api.ReasonThresholdUnreachable},
		{firstHeight - 1, 0, 0, api.ReasonThresholdUnreachable},
	} {
		current := buildLimitedReport(3)
		current.limits.Transitions[limitedThreshold].Network.FirstHeight = firstHeight
		current.continuity, current.lostHeight, current.limits.MissedHeight = replica.ContinuityVerified, row.lostHeight, row.missedHeight
		if reason := current.getHeightLimitReason(row.height, &submission{threshold: limitedThreshold}); reason != row.expected {
			t.Errorf("%+v gives the reason %q", row, reason)
		}
	}
}
