package genesis

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestUnownedAddressesAreCounted(t *testing.T) {
	const repeatCount = 3000
	owned, offCurve, smallOrder := listTestValidators()[0].Key, chain.PublicKey{2}, chain.PublicKey{}
	accounts := slices.Repeat([]Account{{Address: owned}, {Address: offCurve}, {Address: smallOrder}}, repeatCount)
	var unowned UnownedAddresses
	scanned, err := collectAccounts(unowned.ScanAccounts(StreamAccounts(accounts)))
	if err != nil || !slices.Equal(scanned, accounts) || unowned.Count != 2*repeatCount || unowned.Example == nil {
		t.Fatalf("counted %d addresses with error %v, expected %d", unowned.Count, err, 2*repeatCount)
	}
}
