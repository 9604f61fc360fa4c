package client

import (
	"reflect"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestConstantsEqualThoseOfTheNode(t *testing.T) {
	actual := []any{DefaultThreshold, MaxThreshold, DefaultTimeout, uint64(MaxAmount)}
	expected := []any{chain.NetworkThreshold, chain.MaxThreshold, api.DefaultTimeout, uint64(transfer.MaxAmount)}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the constants are %v, expected %v", actual, expected)
	}
	names := map[Outcome]string{
		0: "none", Applied: "applied", InsufficientFunds: "insufficient_funds",
		BelowMinimumBalance: "below_minimum_balance", AccountLimitReached: "account_limit_reached",
	}
	for outcome, name := range names {
		var parsed Outcome
		if err := parsed.UnmarshalText([]byte(name)); err != nil || parsed != outcome || outcome.String() != name {
			t.Errorf("outcome %d is %q, and %q parses as %d with error %v", outcome, outcome, name, parsed, err)
		}
	}
	if next := transfer.Outcome(len(names)); next.IsValid() {
		t.Errorf("the client has no constant for the outcome %s", next)
	}
}
