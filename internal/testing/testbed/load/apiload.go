package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	// minReadInterval and minOpenInterval limit the rate of a client whose attempts fail at once.
	minReadInterval = 10 * time.Millisecond
	minOpenInterval = 2 * time.Second
)

// expensiveClient uses the API of one node of the run. Its methods report whether the node accepted the attempt.
type expensiveClient struct {
	url        string
	dialer     *net.Dialer
	httpClient *http.Client
}

// newExpensiveClients returns at least one client. On one machine, each has a loopback address of its own.
func newExpensiveClients(run *record.Run, node, addressCount int) (clients []*expensiveClient) {
	for index := range max(1, addressCount) {
		dialer := new(net.Dialer)
		if !run.Plan.Placement.IsDistributed {
			// The other clients have the address 127.0.0.1.
			dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, byte(index/250), byte(2+index%250))}
		}
		transport := &http.Transport{DialContext: dialer.DialContext, Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		httpClient := &http.Client{Transport: transport}
		clients = append(clients, &expensiveClient{url: run.APIURLs[node], dialer: dialer, httpClient: httpClient})
	}
	return clients
}

// RunAPILoad runs the expensive clients of apiLoad during its interval. It records
// an error for each node that accepted no attempt of one of the kinds.
func RunAPILoad(ctx context.Context, run *record.Run, apiLoad scenario.APILoad, recorder *record.Recorder) {
	shape := apiLoad.Fault.Load
	// The measured clients share this process.
	quota.GrowDescriptorTable(2 * len(apiLoad.Nodes) * (shape.JSONReaders + shape.IdleConnections + shape.UnreadStreams))
	if !run.SleepUntil(ctx, apiLoad.Start) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, run.Start.Add(apiLoad.End))
	defer cancel()
	var workers sync.WaitGroup
	for _, kind := range []struct {
		name        string
		clientCount int
		minInterval time.Duration
		makeAttempt func(*expensiveClient, context.Context) bool
	}{
		{"json_reads", shape.JSONReaders, minReadInterval, (*expensiveClient).readBlocks},
		{"idle_connections", shape.IdleConnections, minOpenInterval, (*expensiveClient).holdConnection},
		{"unread_streams", shape.UnreadStreams, minOpenInterval, (*expensiveClient).holdStream},
	} {
		for _, node := range apiLoad.Nodes {
			callers := newExpensiveClients(run, node, min(shape.Addresses, kind.clientCount))
			workers.Go(func() {
				acceptedCount := repeatAttempts(ctx, kind.clientCount, kind.minInterval, func(clientIndex int) bool {
					return kind.makeAttempt(callers[clientIndex%len(callers)], ctx)
				})
				for _, caller := range callers {
					caller.httpClient.CloseIdleConnections()
				}
				recorder.AddClientCounters(map[string]int{"api_load_" + kind.name: acceptedCount})
				if acceptedCount == 0 && kind.clientCount > 0 {
					detail := fmt.Sprintf("the node accepted no %s", kind.name)
					recorder.AddEvent(record.Event{At: run.GetOffset(), Kind: record.EventError, Node: node, Fault: apiLoad.Fault.Kind, Detail: detail})
				}
			})
		}
	}
	workers.Wait()
}

// repeatAttempts calls makeAttempt from clientCount goroutines until ctx ends, and counts the accepted attempts.
func repeatAttempts(ctx context.Context, clientCount int, minInterval time.Duration, makeAttempt func(int) bool) int {
	var acceptedCount atomic.Int64
	var clients sync.WaitGroup
	for clientIndex := range clientCount {
		clients.Go(func() {
			limiter := rate.NewLimiter(rate.Every(minInterval), 1)
			for limiter.Wait(ctx) == nil {
				if makeAttempt(clientIndex) {
					acceptedCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return int(acceptedCount.Load())
}

func (c *expensiveClient) readBlocks(ctx context.Context) bool {
	body := strings.NewReader(`{"range": {"from_height": 1, "with_transfers": true}}`)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+bulrushv1connect.BulrushServiceReadBlocksProcedure, body)
	if err != nil {
		return false
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

func (c *expensiveClient) holdConnection(ctx context.Context) bool {
	connection, err := c.dialer.DialContext(ctx, "tcp", strings.TrimPrefix(c.url, "http://"))
	if err != nil {
		return false
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	_, _ = io.Copy(io.Discard, connection) // Any result means that the connection has ended.
	return true
}

func (c *expensiveClient) holdStream(ctx context.Context) bool {
	request := &bulrushv1.StreamBlocksRequest{Range: &bulrushv1.BlockRange{FromHeight: 1, WithTransfers: true}}
	stream, err := bulrushv1connect.NewBulrushServiceClient(c.httpClient, c.url).StreamBlocks(ctx, connect.NewRequest(request))
	if err != nil {
		return false
	}
	defer stream.Close()
	if !stream.Receive() {
		return false
	}
	<-ctx.Done()
	return true
}
