package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// delayUntilRefusal slows link until a submission gets the reason catching_up between two statuses with expectedReason.
// A node that takes transfers would find its signature invalid. link stretches a stall of the network fivefold,
// and its reason then replaces expectedReason. So if the node has another reason after restartAge, the delay restarts from zero.
func (n *testNode) delayUntilRefusal(t *testing.T, link *laggingProcess, readyState, expectedReason string) {
	t.Helper()
	const restartAge, maxStartCount = 3 * freshness.MaxAge, 8
	// getReason returns "" for a ready node.
	getReason := func() string {
		body, _ := getResponseBody(http.DefaultClient, "http://"+n.settings.Metrics.ListenAddress+"/readyz", http.StatusServiceUnavailable, "")
		return body
	}
	testutil.WaitUntil(t, maxStartCount*restartAge, "the node refuses transfers with the reason "+expectedReason, func() (isRefused bool) {
		link.isSlow.Store(false)
		n.waitForMetricsPage(t, "/readyz", http.StatusOK, readyState)
		link.isSlow.Store(true)
		start := time.Now()
		testutil.WaitUntil(t, testTimeout, "the node refuses transfers or has another reason than "+expectedReason, func() bool {
			time.Sleep(50 * time.Millisecond)
			if reason := getReason(); !strings.Contains(reason, expectedReason) {
				return reason != "" && time.Since(start) > restartAge
			}
			isRefused = strings.Contains(n.submitForgedTransfer(t), "catching_up") && strings.Contains(getReason(), expectedReason)
			return isRefused
		})
		return isRefused
	})
}

// submitForgedTransfer returns the body of the response.
func (n *testNode) submitForgedTransfer(t *testing.T) string {
	t.Helper()
	request := fmt.Sprintf(`{"transfers":[{"sender":"%s","recipient":"%s","amount":5000,"expires_at":%d,"max_fee":1,"signature":"%s"}],"timeout_ms":1}`,
		n.key.GetPublicKey(), n.key.GetPublicKey(), time.Now().Unix()+30, strings.Repeat("01", 64))
	response, err := http.Post("http://"+n.settings.API.ListenAddress+"/bulrush.v1.BulrushService/Submit", "application/json", strings.NewReader(request))
	testutil.RequireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
	return string(body)
}

func TestObserverOfAValidatorWithOldMessagesIsNotReady(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	nodes, link := createNodes(t, 4), new(laggingProcess)
	nodes[0].hooks.WrapProcess = func(wrapped transport.Process) transport.Process {
		link.Process = wrapped
		return link
	}
	for index, started := range nodes {
		if index != 0 {
			started.settings.Peers.MaxObservers = 0
		}
		started.startNode(t)
	}
	port, err := devnet.FindFreePorts(2)
	testutil.RequireNoError(t, err)
	observer := &testNode{directory: t.TempDir(), key: keys.Generate(), settings: config.GetDefault()}
	observer.settings.API.ListenAddress, observer.settings.Metrics.ListenAddress = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	_, err = home.Create(observer.directory, home.CreateOptions{GenesisPath: filepath.Join(nodes[0].directory, genesis.FileName), Key: observer.key})
	testutil.RequireNoError(t, err)
	observer.startNode(t)
	observer.delayUntilRefusal(t, link, "observing", "check its link")
	link.isSlow.Store(false)
	observer.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
}

func TestHealthCheckSucceedsWhileTheStoresOpen(t *testing.T) {
	t.Parallel()
	only, resumeSignal := createNodes(t, 1)[0], make(chan struct{})
	only.hooks.WrapApplication = func(inner application.Application) application.Application { <-resumeSignal; return inner }
	only.startNode(t)
	resumeStart := sync.OnceFunc(func() { close(resumeSignal) })
	defer resumeStart()
	httpClient, url := &http.Client{Timeout: time.Second}, "http://"+only.settings.Metrics.ListenAddress
	waitForResponse(t, httpClient, url+"/healthz", http.StatusOK, "ok")
	waitForResponse(t, httpClient, url+"/readyz", http.StatusServiceUnavailable, "opening the ledger")
	resumeStart()
	waitForResponse(t, httpClient, url+"/readyz", http.StatusOK, "voting")
}

// notifyingApplication calls onExecute before it executes a block.
type notifyingApplication struct {
	application.Application
	onExecute func()
}

func (a notifyingApplication) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	a.onExecute()
	return a.Application.Execute(block, payload)
}

func TestShutdownInterruptsTheCreationOfTheLedgerAndTheReplay(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	only.hooks.WrapApplication = func(inner application.Application) application.Application {
		t.Error("the node created its ledger after the shutdown")
		return inner
	}
	testutil.RequireNoError(t, only.runNode(ctx, t.Output()))

	only.hooks = Hooks{}
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	for range 2 {
		requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	}
	stopNode()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(only.directory, home.LedgerDirectory)))
	ctx, cancel = context.WithCancel(t.Context())
	defer cancel()
	var executedCount atomic.Int64
	only.hooks.WrapApplication = func(inner application.Application) application.Application {
		return notifyingApplication{inner, func() { executedCount.Add(1); cancel() }}
	}
	testutil.RequireNoError(t, only.runNode(ctx, t.Output()))
	if executedCount.Load() != 1 {
		t.Errorf("the node replayed %d blocks, expected a shutdown after the first", executedCount.Load())
	}

	only.hooks = Hooks{}
	only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
}

// A request that the loop dropped would count as a silence of the loop at the next health check.
func TestSnapshotRequestOutlastsASlowJob(t *testing.T) {
	t.Parallel()
	only, diskMutex, nodeSignal := createNodes(t, 1)[0], new(sync.Mutex), make(chan *node, 1)
	var isBlocked atomic.Bool
	only.hooks.WrapApplication = func(inner application.Application) application.Application {
		return notifyingApplication{inner, func() {
			if !diskMutex.TryLock() {
				isBlocked.Store(true)
				diskMutex.Lock()
			}
			diskMutex.Unlock()
		}}
	}
	only.hooks.WrapBackend = func(inner api.Backend) api.Backend { nodeSignal <- inner.(backend).NodeBackend.(*node); return inner }
	only.startNode(t)
	subject := <-nodeSignal
	diskMutex.Lock()
	testutil.WaitUntil(t, testTimeout, "a job is blocked", isBlocked.Load)
	time.Sleep(2 * snapshotTimeout)
	requested := subject.getSnapshot()
	diskMutex.Unlock()
	testutil.WaitUntil(t, testTimeout, "the loop takes the snapshot", func() bool { return subject.inspector.getLatest() != requested })
}
