package statuspage

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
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

func (f *fakeNode) WaitForHeightStatus(context.Context, chain.Percent) (api.HeightStatus, error) {
	return f.heightStatus, nil
}

func (f *fakeNode) GetHistory() *membership.History {
	network, _ := testkit.NewNetwork([]chain.Weight{1}, chain.GetDefaultParameters())
	membership.NewGenesisState(network, nil, membership.Governance{})
	return membership.NewHistory(membership.GetState(network), testkit.Verifier{})
}

func TestLookupsOfANodeThatDoesNotFollowTheChainSaySo(t *testing.T) {
	for _, heightStatus := range []api.HeightStatus{api.HeightCurrent, api.HeightStale, api.HeightUnknown} {
		routes := newRoutes(&fakeNode{validatorCount: 7, heightStatus: heightStatus})
		for target, canBeOutdated := range map[string]bool{
			"/account?address=" + payerKey.String(): true, "/account?address=" + chain.PublicKey{}.String(): true,
			"/transfer?id=" + chain.Hash{9}.String(): true, "/transfer?id=" + pendingID.String(): true, "/transfer?id=" + finalID.String(): false,
		} {
			hasNotice := strings.Contains(sendRequest(routes, http.MethodGet, target).Body.String(), "does not follow the chain")
			if hasNotice != (canBeOutdated && heightStatus != api.HeightCurrent) {
				t.Errorf("height status %d: the page %s has a notice: %t", heightStatus, target, hasNotice)
			}
		}
	}
}

func TestHistoryShowsFeesAndSignedChanges(t *testing.T) {
	page := sendRequest(newRoutes(&fakeNode{validatorCount: 7}), http.MethodGet, "/account?address="+payerKey.String()).Body.String()
	requireSubstrings(t, page, "<td>0</td><td>1</td><td>-1</td>", "<td>&#43;77</td>")
}

func TestOnlyThePageOfAnUnfinishedTransferReloads(t *testing.T) {
	routes := newRoutes(&fakeNode{validatorCount: 7})
	for id, expected := range map[chain.Hash]string{pendingID: pendingRefreshSeconds, weakID: pendingRefreshSeconds, finalID: ""} {
		if actual := sendRequest(routes, http.MethodGet, "/transfer?id="+id.String()).Header().Get("Refresh"); actual != expected {
			t.Errorf("transfer %s: Refresh is %q, expected %q", id, actual, expected)
		}
	}
}

func TestReferencesKeepTheirText(t *testing.T) {
	const text = "a  \"b\"\\\u3000\u200c"
	reference, err := types.NewReference(text + "\n\u2066")
	if actual, expected := formatReference(reference), `"`+text+`\n\u2066"`; err != nil || actual != expected {
		t.Errorf("the reference is %s with error %v, expected %s", actual, err, expected)
	}
}
