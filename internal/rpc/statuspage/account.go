package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/types"
)

const historyPageLength = 50

// accountPage has an Account or a Problem, or both, if Query is not empty.
type accountPage struct {
	ChainName, Query, Problem string
	// Staleness is the result of describeStaleness.
	Staleness string
	// LacksHistory is set if the node is no archive.
	LacksHistory bool
	network      *chain.Network
	chainID      chain.Hash
	address      chain.PublicKey
	Account      *api.Account
	History      api.HistoryPage
}

// GetSpendableBalance requires Account.
func (p *accountPage) GetSpendableBalance() uint64 {
	return p.Account.Balance - p.Account.LockedBalance
}

// IsSent reports whether the account is the sender of entry, which has a transfer.
func (p *accountPage) IsSent(entry api.HistoryEntry) bool { return entry.Transfer.Sender == p.address }

// GetFee returns the fee that the account has paid for entry.
func (p *accountPage) GetFee(entry api.HistoryEntry) uint64 {
	if entry.Transfer == nil || !p.IsSent(entry) {
		return 0
	}
	return p.network.GetParametersAt(entry.Height).TransferFee
}

// FormatChange returns the signed effect of entry on the balance.
func (p *accountPage) FormatChange(entry api.HistoryEntry) string {
	// Amounts and fees are below 2^53.
	change := int64(entry.CollectedFees) - int64(p.GetFee(entry))
	if entry.Transfer != nil && entry.Outcome == transfer.Applied {
		if p.IsSent(entry) {
			change -= int64(entry.Transfer.Amount)
		}
		if entry.Transfer.Recipient == p.address {
			change += int64(entry.Transfer.Amount)
		}
	}
	return fmt.Sprintf("%+d", change)
}

// FormatAddress returns key in Bech32m.
func (p *accountPage) FormatAddress(key chain.PublicKey) string {
	return types.FormatAddress(p.chainID, key)
}

func (h *handler) serveAccount(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	page, statusCode := &accountPage{ChainName: h.Genesis.ChainName, Query: strings.TrimSpace(query.Get("address"))}, http.StatusOK
	if page.Query != "" {
		// An invalid position selects the start of the history.
		height, _ := strconv.ParseUint(query.Get("height"), 10, 64)
		index, _ := strconv.ParseUint(query.Get("index"), 10, 32)
		var err error
		if statusCode, err = h.lookUpAccount(request.Context(), page, api.Position{Height: chain.Height(height), Index: uint32(index)}); err != nil {
			page.Problem = describeProblem(err)
		}
	}
	rendered, err := renderPage("account.html.tmpl", page)
	writePage(writer, statusCode, rendered, err)
}

// lookUpAccount sets the Account of page, and on an archive node its History.
func (h *handler) lookUpAccount(ctx context.Context, page *accountPage, from api.Position) (statusCode int, _ error) {
	status, err := quota.RunBetweenSteps(ctx, h.Backend.GetStatus)
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	page.chainID = status.ChainID
	if page.address, _, err = types.ParseAddressOrHex(status.ChainID, page.Query); err != nil {
		return http.StatusBadRequest, err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	// The check precedes the read, so that a state that was just outdated never passes as current.
	staleness := h.describeStaleness(ctx, &status)
	account, err := h.Backend.GetAccount(ctx, page.address)
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	if page.Staleness = staleness; !account.Exists {
		return http.StatusNotFound, fmt.Errorf("the address has no account at height %d", account.Height)
	}
	page.Account = &account
	page.History, err = h.Backend.ListAccountTransfers(ctx, api.HistoryRequest{Address: page.address, From: from, Limit: historyPageLength})
	if page.LacksHistory = errors.Is(err, api.ErrUnsupported); page.LacksHistory {
		return http.StatusOK, nil
	}
	page.network = h.Backend.GetHistory().GetLatest().Network
	return http.StatusOK, err
}
