package genesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var (
	testAccounts   = []Account{{chain.PublicKey{0xab}, 1000}, {chain.PublicKey{2}, 0}, {chain.PublicKey{3}, 5}}
	testParameters = chain.Parameters{EraRounds: 256, Window: 6, MaxPayloadBytes: 1 << 16, MinimumBalance: 1000, SnapshotInterval: 1024}
)

func listTestValidators() (validators []Validator) {
	for index := range byte(2) {
		validators = append(validators, Validator{fmt.Sprint("v", index), keys.FromSeed([32]byte{index}).GetPublicKey(), 1, "host:7100", chain.PublicKey{}})
	}
	return validators
}

func buildTestGenesis(t testing.TB) (path string, document *Document) {
	path = filepath.Join(t.TempDir(), FileName)
	document, err := Build(path, "test", testParameters, listTestValidators(), StreamAccounts(testAccounts))
	if err != nil {
		t.Fatal(err)
	}
	return path, document
}

func collectAccounts(accounts AccountSequence) (collected []Account, err error) {
	for account, err := range accounts {
		if err != nil {
			return nil, err
		}
		collected = append(collected, account)
	}
	return collected, nil
}

func readListText(text string) ([]Account, error) {
	list, err := OpenAccountList(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	return collectAccounts(list.Accounts)
}

func TestChainIDCoversEverythingButAddresses(t *testing.T) {
	path, original := buildTestGenesis(t)
	// A genesis of an earlier release has no salt and no time.
	original.Salt, original.CreatedAt = chain.Hash{}, 0
	if err := original.Save(path); err != nil {
		t.Fatal(err)
	}
	_, network, err := Validate(path)
	const expectedID = "712f5d99fb80d740af43233aa1c31b40560d97139f71e0cf3d40fa55f15194aa"
	if err != nil || network.ChainID.String() != expectedID {
		t.Fatalf("network is %v with error %v, expected chain id %s", network, err, expectedID)
	}
	for name, change := range map[string]func(*Document){
		"address":      func(d *Document) { d.Validators[0].Address = "other:1" },
		"time":         func(d *Document) { d.CreatedAt = 1 },
		"churn":        func(d *Document) { d.Parameters.ChurnPercent = 20 },
		"operator key": func(d *Document) { d.Validators[0].OperatorKey = d.Validators[1].Key },
		"governance": func(d *Document) {
			d.Governance.Threshold, d.Governance.Keys = 1, []chain.PublicKey{d.Validators[1].Key}
		},
		"chain name":      func(d *Document) { d.ChainName = "other" },
		"name":            func(d *Document) { d.Validators[0].Name = "other" },
		"key":             func(d *Document) { d.Validators[0].Key = keys.Generate().GetPublicKey() },
		"weight":          func(d *Document) { d.Validators[1].Weight++ },
		"order":           func(d *Document) { slices.Reverse(d.Validators) },
		"parameter":       func(d *Document) { d.Parameters.SnapshotInterval++ },
		"lock":            func(d *Document) { d.Parameters.LockMinimumBalance = true },
		"count":           func(d *Document) { d.Accounts.Count++ },
		"supply":          func(d *Document) { d.Accounts.Supply++ },
		"salt":            func(d *Document) { d.Salt[31]++ },
		"exported height": func(d *Document) { d.PredecessorCommit.Height++ },
		"seal root":       func(d *Document) { d.PredecessorSealRoot[0]++ },
		"exported hash":   func(d *Document) { d.PredecessorCommit.Hash[0]++ },
		"hash":            func(d *Document) { d.Accounts.SHA256[0]++ },
	} {
		document := New(original.ChainName, original.Parameters, listTestValidators(), original.Accounts)
		change(document)
		if changed, err := document.BuildNetwork(); err != nil || (changed.ChainID == network.ChainID) != (name == "address") {
			t.Errorf("another %s gave %v with error %v", name, changed, err)
		}
	}
}

func TestInvalidDocumentsNameTheCause(t *testing.T) {
	path, document := buildTestGenesis(t)
	encoded, _ := os.ReadFile(path)
	if _, err := Parse([]byte("\xef\xbb\xbf" + strings.ReplaceAll(string(encoded), "\n", "\r\n"))); err != nil {
		t.Errorf("a file with a byte order mark and CRLF gave %v", err)
	}
	firstKey, secondKey := document.Validators[0].Key.String(), document.Validators[1].Key.String()
	for _, change := range []struct{ old, replacement, expected string }{
		{`"format_version": 1`, `"format_version": 2, "future": 1`, "format_version is 2"},
		{`"format_version": 1`, `"version": 1`, "format_version is missing"},
		{`"window"`, `"windows"`, `unknown field "windows"`},
		{`"window": 6`, `"window": 1`, "parameter window is 1"},
		{`"weight": 1`, `"weight": -1`, `"validators.weight"`},
		{`"weight": 1`, `"weight": 0`, "weight 0"},
		{secondKey, firstKey, "same key"},
		{firstKey, "01" + strings.Repeat("0", 62), "validator 0: key"},
		{firstKey, "abc", "3 characters"},
		{`"v1"`, `"V0"`, "same name"},
		{`"v1"`, `"<b>"`, "validator 1: name"},
		{"host:7100", "host", "not host:port"},
		{"host:7100", "http://host:7100", "not host:port"},
		{"host:7100", "0.0.0.0:7100", "wildcard"},
		{`"supply": 1005`, `"supply": 9007199254740992`, "accounts.supply"},
		{"\n}\n", "\n} {}", "invalid JSON"},
	} {
		_, err := Parse([]byte(strings.Replace(string(encoded), change.old, change.replacement, 1)))
		testutil.CheckErrorContains(t, err, change.expected)
	}
}

func TestEveryDamagedAccountsFileIsDetected(t *testing.T) {
	path, document := buildTestGenesis(t)
	accountsPath := GetAccountsPath(path)
	if accounts, err := collectAccounts(ReadAccounts(accountsPath, document.Accounts)); err != nil || !slices.Equal(accounts, testAccounts) {
		t.Fatalf("read %v with error %v, expected %v", accounts, err, testAccounts)
	}
	intact, _ := os.ReadFile(accountsPath)
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			if err := os.WriteFile(accountsPath, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			_, _, err := Validate(path)
			testutil.CheckErrorContains(t, err, "accounts file")
		}
	}
}

func TestFailedBuildLeavesNoFile(t *testing.T) {
	for expected, accounts := range map[string][]Account{
		"listed more than once": append(slices.Clone(testAccounts), testAccounts[1]),
		"raises the supply":     append(slices.Clone(testAccounts), Account{chain.PublicKey{9}, transfer.MaxAmount}),
		"no funds":              nil,
	} {
		directory := t.TempDir()
		_, err := Build(filepath.Join(directory, FileName), "test", testParameters, listTestValidators(), StreamAccounts(accounts))
		testutil.CheckErrorContains(t, err, expected)
		if entries, _ := os.ReadDir(directory); len(entries) != 0 {
			t.Errorf("%v remain after the error %v", entries, err)
		}
	}
	path, _ := buildTestGenesis(t)
	_, err := Build(path, "test", testParameters, listTestValidators(), StreamAccounts(testAccounts))
	testutil.CheckErrorContains(t, err, "already exists")
}

func encodeTestRegistration(t testing.TB) []byte {
	registration, signError := SignRegistration(keys.FromSeed([32]byte{}), "test", listTestValidators()[0], OwnExport{})
	encoded, err := json.Marshal(registration)
	if err = errors.Join(signError, err); err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestRegistrationSignatureCoversEveryField(t *testing.T) {
	encoded := string(encodeTestRegistration(t))
	const expectedSignature = "b23b745ef73aac00c7a72be3e48fc7abd1528002294475db2aac5104897bdb585b3e07dbeebf1e655c5d05d176ac81b8af3b64e5fc65036b5214c7871625d708"
	if !strings.Contains(encoded, expectedSignature) {
		t.Errorf("registration is %s, expected the signature %s", encoded, expectedSignature)
	}
	validators := listTestValidators()
	for old, replacement := range map[string]string{
		`"test"`: `"other"`, `"v0"`: `"v9"`, `"weight":1`: `"weight":2`, "7100": "7101", validators[0].Key.String(): validators[1].Key.String(),
	} {
		_, err := ParseRegistration([]byte(strings.Replace(encoded, old, replacement, 1)))
		testutil.CheckErrorContains(t, err, "signature does not match")
	}
	path := filepath.Join(t.TempDir(), "v0.json")
	if err := os.WriteFile(path, []byte(encoded), 0o600); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadRegistrations("test", []string{path}, nil); err != nil || !slices.Equal(loaded, validators[:1]) {
		t.Errorf("loaded %v with error %v", loaded, err)
	}
	_, err := LoadRegistrations("other", []string{path}, nil)
	testutil.CheckErrorContains(t, err, `is for chain "test"`)
	_, err = LoadRegistrations("test", []string{path, path}, nil)
	testutil.CheckErrorContains(t, err, "same key")
}

func TestAccountListsAsPeopleSaveThem(t *testing.T) {
	first, second := testAccounts[0].Address.String(), testAccounts[2].Address.String()
	expandAddresses := strings.NewReplacer("$1", first, "$U", "0X"+strings.ToUpper(first), "$2", second).Replace
	for _, text := range []string{
		"address,balance\n$1,1000\n$2,5",
		"\xef\xbb\xbfAddress;Balance\r\n$U;1000\r\n;\r\n\r\n$2;5\r\n",
		"sep=;\nGenesis accounts\n\n\"balance\"; note ;\"address\"\n\"1000\"; \"a;\nb\";$1\n# comment\n5;;$2;;\n",
		"note\taddress\tbalance\n\t$1\t 1000 \n\t$2\t5\n",
	} {
		expected := []Account{testAccounts[0], testAccounts[2]}
		if accounts, err := readListText(expandAddresses(text)); err != nil || !slices.Equal(accounts, expected) {
			t.Errorf("%q gave %v with error %v", text, accounts, err)
		}
	}
	for text, expected := range map[string]string{
		"":                                   "no header row",
		"$1,1000\n":                          "line 1 has an address but no header",
		"$1,1000\naddress,balance\n$2,5":     "line 1 has an address but no header",
		"address,balance,balance\n":          "more than one",
		"address,balance\n$1,1,000":          "line 2: row has 3 fields",
		"title\naddress;balance\n\n$1;1.000": `line 4: balance "1.000"`,
		"address,balance\n$1,1E+15":          "digits only",
		"address,balance\n$1,-5":             "digits only",
		"address,balance\nTotal,5":           `line 2: address "Total"`,
		"address,balance\n$1":                "row lacks a value",
		"address,balance\n\"" + strings.Repeat("x", 1<<20): "longer than",
	} {
		_, err := readListText(expandAddresses(text))
		testutil.CheckErrorContains(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	path, _ := buildTestGenesis(f)
	encoded, _ := os.ReadFile(path)
	f.Add(encoded)
	f.Add(encodeTestRegistration(f))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if registration, err := ParseRegistration(encoded); err == nil && registration.Validator != listTestValidators()[0] {
			t.Fatalf("accepted the forged registration %+v", registration)
		}
		if document, network, err := ParseDocument(encoded); err == nil {
			canonical, _ := json.Marshal(document)
			if again, err := Parse(canonical); err != nil || again.ChainID != network.ChainID {
				t.Fatalf("%s is read back with error %v or another chain id", canonical, err)
			}
		}
	})
}

func FuzzReadAccountList(f *testing.F) {
	f.Add("title\nBalance;address\r\n5;" + testAccounts[0].Address.String())
	f.Fuzz(func(t *testing.T, text string) {
		accounts, err := readListText(text)
		if err != nil {
			return
		}
		var canonical strings.Builder
		writeError := writeAccountList(&canonical, StreamAccounts(accounts))
		again, err := readListText(canonical.String())
		if errors.Join(writeError, err) != nil || !slices.Equal(again, accounts) {
			t.Fatalf("%v is read back as %v with error %v", accounts, again, err)
		}
	})
}
