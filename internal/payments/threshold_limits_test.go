package payments

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

func TestLimitIsNotDeclaredWhileItsEpochIsPending(t *testing.T) {
	const threshold = 60
	current, header := report{limits: new(epochstore.Limits)}, &chain.Header{Body: &chain.HeaderBody{Era: 3}}
	current.certificates[0] = &chain.Certificate{Headers: []*chain.Header{header}}
	current.limits.Transitions[threshold] = &membership.Entry{Network: &chain.Network{Epoch: 1, FirstEra: 2}, Threshold: 41}
	for pendingEpoch := range chain.Epoch(3) {
		current.limits.PendingEpoch = pendingEpoch
		if err := current.checkReachable(threshold, false); (err == nil) != (pendingEpoch == 1) {
			t.Errorf("the pending epoch %d gives %v, expected an error unless it is 1", pendingEpoch, err)
		}
	}
}
