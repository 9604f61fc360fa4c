package genesis

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestEveryAccountRowIsUsedOrNamedInAnError(t *testing.T) {
	expandAddresses := strings.NewReplacer("$1", testAccounts[0].Address.String(), "$2", testAccounts[2].Address.String()).Replace
	for text, expected := range map[string]string{
		"address,balance,a\n$1,1,000.00\n":           "may be one balance",
		"address,balance,a,b\n$1,1,00,000\n":         "may be one balance",
		"address,balance,a\n$1,12,500 EUR\n":         "may be one balance",
		"name,address,balance\na,$1,1000\n#N/A,$2,5": "line 3 starts with #",
		"address;balance\r\n$1;1000\r\n#REF!;5\r\n":  "line 3 starts with #",
		"address,balance\n$1,1000\n#N/A,#N/A\n":      "line 3 starts with #",
		"name,address,balance\n#2 fund,12ab,5\n":     "line 2 starts with #",
		"#N/A,$2,5\nname,address,balance\na,$1,1000": "line 1 has an address but no header",
		"address,balance,note\n$1,5,000,\n":          "line 2: 5,000 may be one balance",
		"address,balance,note\n$1,6,000\n":           "line 2: 6,000 may be one balance",
		"address,balance,note\n$1,5,\"\n$2,5,\"\n":   "line 2: a field has several lines",
		"address,balance\r$1,5\r\n#N/A,5\n":          "line 3 starts with #",
		"address,balance,note$1,5,a\n$2,5,b\n":       "line 1 has both the header and an address",
	} {
		_, err := readListText(expandAddresses(text))
		testutil.CheckErrorContains(t, err, expected)
	}
	text := expandAddresses("name,address,balance\n# the \"first\" group, 2026\na,$1,1000\n\"#2 fund\",$2,5\n")
	for _, variant := range []string{text, strings.ReplaceAll(text, "\n", "\r"), strings.Replace(text, "\n", "\r", 2), strings.ReplaceAll(text, "\n", "\r\r\n")} {
		if accounts, err := readListText(variant); err != nil || !slices.Equal(accounts, []Account{testAccounts[0], testAccounts[2]}) {
			t.Errorf("%q has the accounts %v, with error %v", variant, accounts, err)
		}
	}
}
