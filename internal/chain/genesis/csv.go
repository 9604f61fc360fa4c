package genesis

import (
	"fmt"
	"io"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const balanceColumn = "balance"

// AccountList is an open CSV file of accounts.
type AccountList struct {
	// Export is nil for a plain list.
	Export *Export
	// Accounts can be read once. An export that is incomplete is reported after its last account.
	Accounts AccountSequence
}

// OpenAccountList opens a fileio.Table with the columns address and balance.
func OpenAccountList(source io.Reader) (*AccountList, error) {
	table, err := fileio.OpenTable(source, fileio.TableFormat{NumberColumn: balanceColumn, MaxNumber: transfer.MaxAmount, OriginMarker: exportMarker})
	if err != nil {
		return nil, wrapListError(err)
	}
	export, err := findExport(table.Prefix)
	if err != nil {
		return nil, wrapListError(err)
	}
	rows, err := table.ReadRows()
	if err != nil {
		return nil, wrapListError(err)
	}
	accounts := func(yield func(Account, error) bool) {
		for row, err := range rows {
			var account Account
			if err == nil {
				account, err = parseAccount(row, export != nil)
			}
			if err != nil {
				yield(Account{}, wrapListError(err))
				return
			}
			if !yield(account, nil) {
				return
			}
		}
	}
	if export != nil {
		accounts = export.checkAccounts(accounts)
	}
	return &AccountList{Export: export, Accounts: accounts}, nil
}

func wrapListError(err error) error { return fmt.Errorf("account list: %w", err) }

// parseAccount permits small-order addresses in an export, because their funds are part of the exported supply.
func parseAccount(row fileio.TableRow, isExport bool) (Account, error) {
	address, err := parseAddress(row.Address)
	if err != nil {
		return Account{}, fmt.Errorf("line %d: address %.80q: %w", row.Line, row.Address, err)
	}
	if !isExport && sigverify.IsSmallOrder(address) {
		return Account{}, fmt.Errorf("line %d: address %s has small order, so no key owns it", row.Line, address)
	}
	return Account{Address: address, Balance: row.Number}, nil
}

// parseAddress accepts an address of any network, and a public key in hex.
func parseAddress(text string) (key chain.PublicKey, err error) {
	lowerCase := strings.ToLower(text)
	if strings.HasPrefix(lowerCase, "br") {
		return types.ParseAddressOfAnyNetwork(text)
	}
	err = key.UnmarshalText([]byte(strings.TrimPrefix(lowerCase, "0x")))
	return key, err
}

// writeAccountList writes accounts as a plain list.
func writeAccountList(destination io.Writer, accounts AccountSequence) error {
	if _, err := fmt.Fprintf(destination, "%s,%s\n", fileio.AddressColumn, balanceColumn); err != nil {
		return err
	}
	for account, err := range accounts {
		if err == nil {
			_, err = fmt.Fprintf(destination, "%s,%d\n", account.Address, account.Balance)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
