package statuspage

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

var payerKey, unindexedKey = chain.PublicKey{1}, chain.PublicKey{2}

func (f *fakeNode) GetAccount(_ context.Context, address chain.PublicKey) (api.Account, error) {
	return api.Account{Exists: address != chain.PublicKey{}, Balance: 5000, LockedBalance: 1000, Height: 40}, nil
}

func (f *fakeNode) ListAccountTransfers(_ context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	if request.Address == unindexedKey {
		return api.HistoryPage{}, api.ErrUnsupported
	}
	reference, err := types.NewReference("<script>\u202e")
	sent := api.Entry{ID: finalID, Outcome: transfer.Applied, Transfer: &transfer.Transfer{Sender: payerKey, Recipient: unindexedKey, Reference: reference}}
	next := api.Position{Height: request.From.Height + 1, Index: request.From.Index + 1}
	return api.HistoryPage{Entries: []api.HistoryEntry{{Entry: sent}, {CollectedFees: 77}}, Next: &next}, err
}

func TestAccountLookupShowsTheBalanceAndTheHistory(t *testing.T) {
	routes, payer := newRoutes(&fakeNode{validatorCount: 7}), types.FormatAddress(chain.Hash{}, payerKey)
	for _, test := range []struct {
		query, expectedText string
		expectedCode        int
	}{
		{" " + payer, "<dt>Spendable</dt><dd>4000</dd>", http.StatusOK},
		{payerKey.String(), `to <a href="account?address=` + types.FormatAddress(chain.Hash{}, unindexedKey), http.StatusOK},
		{payer, `>&#34;&lt;script&gt;\u202e&#34;<`, http.StatusOK},
		{payer, `<a href="transfer?id=` + finalID.String() + `">applied<`, http.StatusOK},
		{payer, "<td>77</td>", http.StatusOK},
		{payer, "height=8&amp;index=4", http.StatusOK},
		{unindexedKey.String(), "only an archive node", http.StatusOK},
		{chain.PublicKey{}.String(), "no account at height 40", http.StatusNotFound},
		{`"><script>`, "invalid address", http.StatusBadRequest},
	} {
		response := sendRequest(routes, http.MethodGet, "/account?height=7&index=3&address="+url.QueryEscape(test.query))
		if response.Code != test.expectedCode || strings.Contains(response.Body.String(), "<script>") {
			t.Errorf("query %q: status %d, expected %d and no script:\n%s", test.query, response.Code, test.expectedCode, response.Body)
		}
		requireSubstrings(t, response.Body.String(), test.expectedText)
	}
}
