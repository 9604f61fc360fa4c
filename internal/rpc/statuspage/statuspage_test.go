package statuspage

import (
	"context"
	"flag"
	"image/png"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/types"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that keeps the screenshots of TestBrowserRendersPages")

var finalID, pendingID, rejectedID, weakID = chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{4}

// fakeNode is a network in which validator 1 is late, 2 has equivocated, 3 is banned and 4 has just become unreachable.
type fakeNode struct {
	api.Backend
	validatorCount  int
	inspectionCount int
	heightStatus    api.HeightStatus
	// editStatus may be nil.
	editStatus func(*api.NodeStatus)
}

func (f *fakeNode) GetStatus() api.NodeStatus {
	status := api.NodeStatus{
		State: "no_quorum", Reason: "60 blocks behind the certified height 100", IsValidator: true, Threshold: 33, Era: 2, Round: 20,
		ReachableWeight: 3, QuorumWeight: 5, TotalWeight: 7, MissingValidators: []chain.ValidatorIndex{1, 2, 3, 4},
		FinalizedHeight: 38, CatchUp: &api.CatchUpProgress{Phase: "blocks", Height: 40, TargetHeight: 100},
	}
	if f.editStatus != nil {
		f.editStatus(&status)
	}
	return status
}

func (f *fakeNode) ListPeers() []api.Peer {
	return []api.Peer{{IsValidator: true, ValidatorIndex: 1, Problem: "outbound: <b>refused</b>"}, {Direction: "inbound"}}
}

func (f *fakeNode) ListEvidence() []*chain.Evidence {
	body := &chain.HeaderBody{Era: 2}
	return []*chain.Evidence{chain.NewEvidence(chain.Header{Body: body, Creator: 2, ID: chain.Hash{3}}, chain.Header{Body: body, Creator: 2, ID: chain.Hash{4}})}
}

func (f *fakeNode) GetFinalHeight(chain.Percent) chain.Height { return 40 }

func (f *fakeNode) ReadBlockHeader(_ context.Context, height chain.Height, _ chain.Percent) (*api.Block, error) {
	if height < 35 {
		return nil, &api.PrunedError{EarliestHeight: 35}
	}
	return &api.Block{Commit: chain.Commit{Height: height}, Threshold: chain.Percent(11 * (41 - height))}, nil
}

func (f *fakeNode) ReadBlock(context.Context, chain.Height, chain.Percent, bool) (*api.Block, error) {
	reference, err := types.NewReference("<script>\u202e\x1b")
	return &api.Block{Entries: []api.Entry{{Transfer: &transfer.Transfer{Amount: 5000, Reference: reference}}}}, err
}

func (f *fakeNode) LookupTransfer(_ context.Context, id chain.Hash, threshold chain.Percent, _ bool) (api.Result, error) {
	switch id {
	case finalID:
		return api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Time: 1_800_000_000_001, Height: 37, Threshold: 44}, nil
	case rejectedID:
		return api.Result{Status: api.StatusFinal, Outcome: transfer.InsufficientFunds, Height: 37, Threshold: 44}, nil
	case weakID, pendingID:
		if id == weakID && threshold <= 20 {
			return api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 39, Threshold: 20}, nil
		}
		return api.Result{Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
	}
	return api.Result{}, api.ErrNotFound
}

// inspectDAG returns pipelined rounds 11 to 20, and one fork.
func (f *fakeNode) inspectDAG() (views []consensus.ValidatorView, units []consensus.UnitView) {
	f.inspectionCount++
	views = make([]consensus.ValidatorView, f.validatorCount)
	for index := range views {
		views[index] = consensus.ValidatorView{IsActive: index != 1 && index != 3, IsEquivocator: index == 2, IsBanned: index == 3}
	}
	latest := make([]dag.Entry, f.validatorCount)
	for round := chain.Round(11); round <= 20; round++ {
		leader := 4 + 37*int(round)%(f.validatorCount-4)
		for _, phase := range []chain.Phase{chain.PhaseProposal, chain.PhaseConfirmation} {
			citations := append([]dag.Entry(nil), latest...)
			for index, view := range views {
				if view.IsActive && (index == leader) == (phase == chain.PhaseProposal) {
					units = append(units, consensus.UnitView{
						Creator: chain.ValidatorIndex(index), Sequence: uint32(latest[index]), Round: round, Phase: phase, HasBlock: index == leader, Citations: citations,
					})
					latest[index]++
				}
			}
		}
	}
	return views, append(units, consensus.UnitView{Creator: 2, Sequence: 9, Round: 20, Phase: chain.PhaseConfirmation, IsFork: true, Citations: make([]dag.Entry, f.validatorCount)})
}

func (f *fakeNode) buildInspection() Inspection {
	views, units := f.inspectDAG()
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, f.validatorCount), chain.GetDefaultParameters())
	membership.NewGenesisState(network, nil, membership.Governance{})
	details := []api.Validator{{Index: 1, Version: "<v1>", ProposedBlocks: 17, MissedTurns: 5}}
	return Inspection{Status: f.GetStatus(), Network: network, Validators: views, Details: details, Units: units}
}

func TestOverviewShowsVersionsAndTurns(t *testing.T) {
	page := sendRequest(newRoutes(&fakeNode{validatorCount: 7}), http.MethodGet, "/").Body.String()
	requireSubstrings(t, page, "<td>&lt;v1&gt;</td><td>17</td><td>5</td>")
}

func newRoutes(node *fakeNode) *http.ServeMux {
	document := &genesis.Document{ChainName: "testnet"}
	routes := http.NewServeMux()
	AddRoutes(routes, Config{Backend: node, Genesis: document, Inspect: node.buildInspection})
	return routes
}

func sendRequest(routes http.Handler, method, target string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	routes.ServeHTTP(response, httptest.NewRequest(method, target, nil))
	return response
}

func requireSubstrings(t *testing.T, page string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(page, substring) {
			t.Errorf("page lacks %q", substring)
		}
	}
}

func TestOverviewShowsNodeState(t *testing.T) {
	page := sendRequest(newRoutes(&fakeNode{validatorCount: 7}), http.MethodGet, "/").Body.String()
	requireSubstrings(t, page, "60 blocks behind", "height 40 of 100", " 11%", " 66%", "3 live", "2 late", "1 banned", "1 equivocator",
		`<td class="equivocator">validator-2</td>`, "outbound: &lt;b&gt;refused", `class="confirmation fork"`, "round 11", "round 20")
	if unitCount := strings.Count(page, "<circle"); unitCount != 5*RoundCount+1 {
		t.Errorf("picture has %d units, expected %d", unitCount, 5*RoundCount+1)
	}
	if reference := regexp.MustCompile(`src="[^r]|url\(|https?://`).FindString(page); reference != "" {
		t.Errorf("page refers to an outside asset: %s", reference)
	}
}

func TestOverviewClaimsOnlyWhatTheNodeKnows(t *testing.T) {
	for name, editStatus := range map[string]func(*api.NodeStatus){
		"observer":    func(status *api.NodeStatus) { status.State, status.IsValidator = "observing", false },
		"catching up": func(status *api.NodeStatus) { status.State = "catching_up" },
	} {
		routes := newRoutes(&fakeNode{validatorCount: 7, editStatus: editStatus})
		page := sendRequest(routes, http.MethodGet, "/").Body.String()
		requireSubstrings(t, page, "time unknown", `<td>validator-1</td><td class="unknown">`)
		if strings.Contains(page, `class="late"`) {
			t.Errorf("%s: page calls a validator late", name)
		}
	}
}

func TestPictureAlwaysHasTheOwnRow(t *testing.T) {
	node := &fakeNode{validatorCount: 300, editStatus: func(status *api.NodeStatus) { status.ValidatorIndex = 298 }}
	page := sendRequest(newRoutes(node), http.MethodGet, "/").Body.String()
	if !regexp.MustCompile(`<text class="live self" y="\d+">validator-298`).MatchString(page) {
		t.Error("picture has no row for validator-298")
	}
}

func TestOverviewCostIsBounded(t *testing.T) {
	node, startTime := &fakeNode{validatorCount: 300}, time.Now()
	routes := newRoutes(node)
	for range 100 {
		if size := sendRequest(routes, http.MethodGet, "/").Body.Len(); size > 128<<10 {
			t.Fatalf("page has %d bytes with 300 validators", size)
		}
	}
	if limit := 1 + int(time.Since(startTime)/maxOverviewAge); node.inspectionCount > limit {
		t.Errorf("page inspected the DAG %d times, expected at most %d", node.inspectionCount, limit)
	}
	requireSubstrings(t, sendRequest(routes, http.MethodGet, "/").Body.String(), "276 further validators")
}

func TestLookupReportsEachResult(t *testing.T) {
	routes := newRoutes(&fakeNode{validatorCount: 7})
	for _, test := range []struct {
		query, expectedText string
		expectedCode        int
	}{
		{" " + strings.ToUpper(finalID.String()) + "\n", "applied", http.StatusOK},
		{finalID.String(), `>&#34;&lt;script&gt;\u202e\x1b&#34;<`, http.StatusOK},
		{finalID.String(), "2027-01-15 08:00:00.001 UTC", http.StatusOK},
		{finalID.String(), types.FormatAddress(chain.Hash{}, chain.PublicKey{}), http.StatusOK},
		{pendingID.String(), ">pending<", http.StatusOK},
		{rejectedID.String(), `class="rejected">insufficient_funds: no funds moved`, http.StatusOK},
		{weakID.String(), "final at 20%, below this node's threshold of 33%", http.StatusOK},
		{chain.Hash{9}.String(), "archive node", http.StatusNotFound},
		{`"><script>`, "expected 64 hex digits", http.StatusBadRequest},
	} {
		response := sendRequest(routes, http.MethodGet, "/transfer?id="+url.QueryEscape(test.query))
		if response.Code != test.expectedCode || strings.Contains(response.Body.String(), "<script>") {
			t.Errorf("query %q: status %d, expected %d and no script:\n%s", test.query, response.Code, test.expectedCode, response.Body)
		}
		requireSubstrings(t, response.Body.String(), test.expectedText)
	}
	if code := sendRequest(routes, http.MethodPost, "/").Code; code != http.StatusMethodNotAllowed {
		t.Errorf("POST has status %d", code)
	}
}

func TestBrowserRendersPages(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	}
	for _, test := range []struct {
		name, path, expectedText string
		validatorCount           int
	}{
		{"overview-7", "/?paused", `<circle class="proposal block"`, 7},
		{"overview-300", "/?paused", `<td>validator-299</td>`, 300},
		{"lookup", "/transfer?id=" + finalID.String(), ">applied</dd>", 7},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewServer(newRoutes(&fakeNode{validatorCount: test.validatorCount}))
			defer server.Close()
			screenshotPath := filepath.Join(t.TempDir(), test.name+".png")
			if *screenshotDirectory != "" {
				screenshotPath = filepath.Join(*screenshotDirectory, test.name+".png")
			}
			// Browser subprocesses may write to the profile after the exit, which would fail the cleanup of t.TempDir.
			profileDirectory, err := os.MkdirTemp("", "bulrush-chromium-")
			if err != nil {
				t.Fatal(err)
			}
			defer os.RemoveAll(profileDirectory)
			arguments := append(strings.Fields(`--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
				--disable-component-update --disable-sync --window-size=1200,1700 --dump-dom`), "--user-data-dir="+profileDirectory, "--screenshot="+screenshotPath)
			if os.Geteuid() == 0 {
				arguments = append(arguments, "--no-sandbox")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			document, err := exec.CommandContext(ctx, browser, append(arguments, server.URL+test.path)...).Output()
			if err != nil {
				t.Fatalf("run chromium: %v", err)
			}
			requireSubstrings(t, string(document), test.expectedText)
			if colorCount := countColors(t, screenshotPath); colorCount < 20 {
				t.Errorf("screenshot has only %d colors", colorCount)
			}
		})
	}
}

func countColors(t *testing.T, path string) int {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	screenshot, err := png.Decode(file)
	if err != nil {
		t.Fatal(err)
	}
	colors, size := map[any]bool{}, screenshot.Bounds().Size()
	for index := 0; index < size.X*size.Y; index += 7 {
		colors[screenshot.At(index%size.X, index/size.X)] = true
	}
	return len(colors)
}

// nodeWithLostPeer cannot reach validator 4, which has signed a recent certificate.
type nodeWithLostPeer struct{ *fakeNode }

func (nodeWithLostPeer) ListPeers() []api.Peer {
	return []api.Peer{{IsValidator: true, ValidatorIndex: 4, Problem: "outbound: connection refused"}}
}

func TestObserverShowsNoUnreachableValidatorAsLive(t *testing.T) {
	node := &fakeNode{validatorCount: 7, editStatus: func(status *api.NodeStatus) { status.State, status.IsValidator = "observing", false }}
	requireSubstrings(t, sendRequest(newRoutes(node), http.MethodGet, "/").Body.String(), "<td>not known</td>")
	pages := &handler{Config: Config{Backend: nodeWithLostPeer{node}}}
	if rows := pages.listValidators(new(node.buildInspection())); rows[4].State != stateUnknown || rows[5].State != stateLive {
		t.Errorf("validators 4 and 5 are %s and %s, expected unknown and live", rows[4].State, rows[5].State)
	}
}
