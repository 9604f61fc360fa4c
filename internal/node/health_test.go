package node

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// blockingApplication executes nothing while its mutex is held, like a node whose disk hangs.
type blockingApplication struct {
	application.Application
	mutex     *sync.Mutex
	isBlocked *atomic.Bool
}

func (a blockingApplication) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if !a.mutex.TryLock() {
		a.isBlocked.Store(true)
		a.mutex.Lock()
		a.isBlocked.Store(false)
	}
	defer a.mutex.Unlock()
	return a.Application.Execute(block, payload)
}

func TestNodeWithAHungDiskIsNotReady(t *testing.T) {
	t.Parallel()
	only, diskMutex := createNodes(t, 1)[0], new(sync.Mutex)
	var isBlocked atomic.Bool
	only.hooks.WrapApplication = func(wrapped application.Application) application.Application {
		return blockingApplication{wrapped, diskMutex, &isBlocked}
	}
	only.startNode(t)
	releaseDisk := func() {}
	defer func() { releaseDisk() }()
	// After a slow sync, the loop's last snapshot can have the state no_quorum, and the node then keeps that reason.
	testutil.WaitUntil(t, testTimeout, "the reason names the disk", func() bool {
		releaseDisk()
		only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
		diskMutex.Lock()
		releaseDisk = sync.OnceFunc(diskMutex.Unlock)
		testutil.WaitUntil(t, testTimeout, "an execution blocks", isBlocked.Load)
		body := only.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "the consensus loop")
		return strings.Contains(body, "check the disk")
	})
	// The reason is catching_up only until the replica's finality timeout, which also expires during an execution.
	if body := only.submitForgedTransfer(t); !strings.Contains(body, "catching_up") && !strings.Contains(body, "no_quorum") {
		t.Errorf("the first response of the unready node is %s, expected the reason catching_up or no_quorum", body)
	}
	releaseDisk()
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
}

// laggingProcess receives its messages at a fifth of their rate once isSlow is set, like a node behind a growing queue.
type laggingProcess struct {
	transport.Process
	isSlow    atomic.Bool
	slowSince time.Duration
	queue     []delayedMessage
}

type delayedMessage struct {
	dueTime time.Duration
	peer    transport.PeerID
	data    []byte
}

func (p *laggingProcess) HandleMessage(now time.Duration, peer transport.PeerID, data []byte) error {
	if !p.isSlow.Load() {
		p.slowSince = now
	}
	p.queue = append(p.queue, delayedMessage{now + 4*(now-p.slowSince), peer, slices.Clone(data)})
	return nil
}

func (p *laggingProcess) Advance(now time.Duration) (time.Duration, error) {
	for ; len(p.queue) > 0 && (p.queue[0].dueTime <= now || !p.isSlow.Load()); p.queue = p.queue[1:] {
		if err := p.Process.HandleMessage(now, p.queue[0].peer, p.queue[0].data); err != nil {
			return 0, err
		}
	}
	deadline, err := p.Process.Advance(now)
	return min(deadline, now+20*time.Millisecond), err
}

func TestValidatorWithOldMessagesIsNotReady(t *testing.T) {
	t.Parallel()
	nodes, link := createNodes(t, 4), new(laggingProcess)
	nodes[0].hooks.WrapProcess = func(wrapped transport.Process) transport.Process {
		link.Process = wrapped
		return link
	}
	for _, started := range nodes {
		started.startNode(t)
	}
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, nodes[0].newClient(t, "http", nil), nodes[0].key)
	nodes[0].delayUntilRefusal(t, link, "voting", "check its link")
	nodes[1].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	link.isSlow.Store(false)
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
}

func TestIdleConnectionsDoNotLockOutHealthChecks(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	only.settings.API.MaxConnections = maxMetricsConnections
	only.startNode(t)
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for _, address := range []string{only.settings.API.ListenAddress, only.settings.Metrics.ListenAddress} {
		waitForResponse(t, httpClient, "http://"+address+"/readyz", http.StatusOK, "voting")
		var connections []net.Conn
		for range maxMetricsConnections + 10 {
			connection, err := net.Dial("tcp", address)
			testutil.RequireNoError(t, err)
			defer connection.Close()
			connections = append(connections, connection)
		}
		response, err := httpClient.Get("http://" + address + "/healthz")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		// Which connections are evicted depends on when the server notices the end of earlier ones.
		servedCount := 0
		for _, connection := range connections {
			_, _ = connection.Write([]byte("GET /healthz HTTP/1.0\r\n\r\n"))
			if _, err := connection.Read(make([]byte, 1)); err == nil {
				servedCount++
			}
		}
		if response.StatusCode != http.StatusOK || servedCount > maxMetricsConnections {
			t.Errorf("%s: status is %s, and %d connections were served, expected at most %d", address, response.Status, servedCount, maxMetricsConnections)
		}
	}
}
