package bulkpay

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var (
	testNetwork = &client.Network{ChainID: client.Hash{1}}
	payee       = rpctest.DeriveKey("account", 1).GetPublicKey()
)

// readText replaces each @ of text with an address.
func readText(text string) ([]Row, error) {
	return ReadRows(strings.NewReader(strings.ReplaceAll(text, "@", testNetwork.FormatAddress(payee))), testNetwork)
}

func TestSpreadsheetFormsGiveTheSameRows(t *testing.T) {
	const clean = "address,amount,reference\n@,1500,\"é, \"\"x\"\"\"\n@,7,\n"
	expected, err := readText(clean)
	if err != nil || len(expected) != 2 || expected[0].Amount != 1500 || expected[0].Reference.String() != `é, "x"` || expected[1].Line != 3 {
		t.Fatalf("the rows are %v with error %v", expected, err)
	}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "@", payee.String()))
	testutil.RequireNoError(t, err)
	for _, text := range []string{
		"\ufeff" + clean, utf16Text, strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"),
		"Payroll;;\n\nName;Reference;AMOUNT; Address\nA;\"é, \"\"x\"\"\";1500;@\n;;;\nB;;7;@",
		"address\tamount\treference\tnote\n\"@\"\t\"1500\"\t\"é, \"\"x\"\"\"\t\n\n@\t 7\n",
	} {
		if rows, err := readText(text); err != nil || hashRows(rows) != hashRows(expected) {
			t.Errorf("%q gave the rows %v with error %v", text, rows, err)
		}
	}
}

func TestEveryInvalidRowIsReported(t *testing.T) {
	cases := [][2]string{
		{`@,"1,000",a`, "may separate thousands"}, {`@,1,000`, "1,000 may be one amount"}, {`@,1,000,a`, "4 fields"}, {`@,1.5E+3,a`, "scientific notation"},
		{`@,0,a`, "amount is 0"}, {`@,-5,a`, "digits only"}, {`@,,a`, "digits only"}, {`@x,5,a`, "address"}, {`,5,total`, "address"},
		{strings.Repeat("0", 64) + `,5,a`, "no key has"}, {"@,5,caf\xe9", "not valid UTF-8"}, {"@,5," + strings.Repeat("é", 17), "34 bytes"},
	}
	text := "address,amount,reference\n"
	for _, invalid := range cases {
		text += invalid[0] + "\n"
	}
	_, err := readText(text)
	messages := strings.Split(fmt.Sprint(err), "\n")[1:]
	if len(messages) != len(cases) {
		t.Fatalf("the error is %v, expected %d rows", err, len(cases))
	}
	for index, message := range messages {
		if !strings.HasPrefix(message, fmt.Sprintf("line %d: ", index+2)) || !strings.Contains(message, cases[index][1]) {
			t.Errorf("the error for %q is %q, expected %q", cases[index][0], message, cases[index][1])
		}
	}
}

func TestInvalidFilesAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"address,amount\n":                                    "no row",
		"@,5,a\n":                                             "start the file with the line address,amount,reference",
		"address,amount,ref\n@,5,a\n":                         `"ref" but no column reference`,
		"address,amount,reference,Reference\n":                "more than one reference",
		"reference,address,amount\n#1,@,5\n":                  "starts with #",
		"address,amount,reference\n@,5,\"a\n@,5,b\"\n":        "several lines and an address",
		"address,amount\n@,9007199254740991\n@,1\n":           "line 3: the total",
		"address,amount\n" + strings.Repeat("@,0\n", 100_000): "stopped after 50 errors",
	} {
		_, err := readText(text)
		testutil.CheckErrorContains(t, err, expected)
	}
}

func FuzzReadRows(f *testing.F) {
	f.Add("address;amount;reference\r@;5;\"a\"\n#\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := readText(text)
		for _, row := range rows {
			if err == nil && (row.Amount == 0 || row.Amount > client.MaxAmount || client.ValidateAddress(row.Recipient) != nil) {
				t.Errorf("the row %v was accepted", row)
			}
		}
	})
}

func TestAmbiguousRowsAreReported(t *testing.T) {
	for rows, expected := range map[string]string{
		"@,5,4.00282E+15": "rounded number", `@,5,"4,00282E+15"`: "rounded number", "@,5,1E+15": "rounded number",
		"@,5,#N/A": "formula error", "@,5,#REF!": "formula error", "@,5,#DIV/0!": "formula error", "@,5,#¡VALOR!": "formula error", "@,5,Err:502": "formula error",
		"@,5,'=1+1": `escapes "=1+1"`, "@,5,'-17": `escapes "-17"`, `@,5,a\\b`: `escapes "a\\b"`, `@,5,a\u200cb`: "escapes",
		"@,2500,50\n@,1200,5": "line 3", "@,2500,5": "2500,5 may", "@,2500,50 EUR": "2500,50 EUR may", "@,5,4.00282e+15": "rounded number",
		"@,2500,50": "2500,50 may be one amount", "@,2500,50\n@,1800,75": "line 3: 1800,75", "@,2500,5\n@,1800,": "2500,5 may", "@,7,INV\n@,2500,50": "line 3",
	} {
		parsed, err := readText("address,amount,reference\n" + rows + "\n")
		if testutil.CheckErrorContains(t, err, expected); !errors.Is(err, ErrAmbiguousRows) || len(parsed) != 1+strings.Count(rows, "\n") {
			t.Errorf("%q gave %d rows with error %v, expected all rows and ErrAmbiguousRows", rows, len(parsed), err)
		}
	}
	for _, rows := range []string{
		`@,2500,"50"`, "@,2500, 50", "@,2500,1\n@,2500,2", "@,2500,50\n@,2500,1234", "@,5,#1234", "@,5,#INV", "@,5,4E12", "@,5,O'Brien", "@,5,'tis", `@,5,a\c`, "@,5,=1+1",
	} {
		if _, err := readText("address,amount,reference\n" + rows + "\n"); err != nil {
			t.Errorf("%q gave the error %v", rows, err)
		}
	}
}

func TestDecimalsInAnIgnoredColumnAreReported(t *testing.T) {
	for rows, isAmbiguous := range map[string]bool{
		"@,invoice 1,2500,50": true, "@,a,2500,late\n@,b,1200,5": true, "@,1234,2500,50,": true,
		"@,a,2500,late": false, `@,a,2500,"50"`: false, "@,50,2500": false, "@,a,2500,1\n@,b,2500,2": false, "@,a,2500,50\n@,b,2500,1234": false,
	} {
		if _, err := readText("address,reference,amount,note\n" + rows + "\n"); errors.Is(err, ErrAmbiguousRows) != isAmbiguous || (err != nil && !isAmbiguous) {
			t.Errorf("%q gave the error %v, expected ErrAmbiguousRows: %t", rows, err, isAmbiguous)
		}
	}
}

func TestHeadersWithRowNumbersOrLineBreaksAreRead(t *testing.T) {
	for text, expectedLine := range map[string]int{
		"#,address,amount,reference\n1,@,2500,March\n":                              2,
		"\"Employee\nname\",address,amount,reference\nA,@,2500,March\n":             3,
		"address;amount;reference;\"Employee\r\nfull\r\nname\"\n@;2500;March;A":     4,
		"# columns,address,amount\n\"Title\naddress,amount,reference\n@,2500,March": 4,
	} {
		if rows, err := readText(text); err != nil || len(rows) != 1 || rows[0].Amount != 2500 || rows[0].Reference.String() != "March" || rows[0].Line != expectedLine {
			t.Errorf("%q gave the rows %v with error %v", text, rows, err)
		}
	}
	_, err := readText("address,amount,\"reference\" \n@,2500,March\n")
	testutil.CheckErrorContains(t, err, "line 1: cell 3 of the header")
}
