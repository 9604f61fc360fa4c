package genesis

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

func TestAccountListAcceptsTheAddressesOfEveryNetwork(t *testing.T) {
	key := testAccounts[0].Address
	for _, address := range []string{
		types.FormatPortableAddress(key), types.FormatAddress(chain.Hash{7, 7, 7}, key), strings.ToUpper(types.FormatAddress(chain.Hash{9}, key)),
	} {
		if accounts, err := readListText("address,balance\n" + address + ",1000\n"); err != nil || !slices.Equal(accounts, testAccounts[:1]) {
			t.Errorf("%s gave the accounts %v and error %v", address, accounts, err)
		}
		for index := range address {
			mistyped := address[:index] + string(address[index]^1) + address[index+1:]
			_, err := readListText("address,balance\n" + mistyped + ",1000\n")
			testutil.CheckErrorContains(t, err, "line 2: address")
		}
		for text, expected := range map[string]string{
			address + ",1000\naddress,balance\n":             "line 1 has an address but no header",
			"name,balance,address\n#x,N/A," + address + "\n": "line 2 starts with #",
			"address,balance\n" + address[:40] + ",1000\n":   "it has 40 characters, expected 61 or 65",
		} {
			_, err := readListText(text)
			testutil.CheckErrorContains(t, err, expected)
		}
	}
}
