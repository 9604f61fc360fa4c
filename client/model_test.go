package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// modelFinalityRounds is the number of rounds from a block's proposal to its results.
const modelFinalityRounds = 3

type modelBehavior uint8

const (
	behaviorHonest modelBehavior = iota
	// behaviorSilent neither forwards nor responds, like a paused or partitioned node.
	behaviorSilent
	// behaviorCensoring forwards nothing, but reports what other nodes had ordered.
	behaviorCensoring
	// behaviorNoQuorum refuses new transfers and is silent about those that it holds.
	behaviorNoQuorum
	// behaviorKilled ends its stream at the next message.
	behaviorKilled
)

// networkModel is a network of entry nodes in the virtual time of a synctest bubble. It
// implements connect.HTTPClient without sockets, and orders each sender's nonces in sequence.
type networkModel struct {
	// A round takes roundTime plus transferTime for each transfer of its block.
	roundTime, transferTime time.Duration
	blockCapacity           int
	poolCapacity            int

	mutex        sync.Mutex
	nodes        map[string]*modelNode
	stalledUntil time.Time
	// messageCount counts the requests and the responses with final results.
	messageCount int
	pending      []*modelCopy
	nextNonces   map[Address]uint64
	// finalNonces is nextNonces after the final blocks only.
	finalNonces map[Address]uint64
	heights     map[transfer.Transfer]Height
}

type modelNode struct {
	behavior modelBehavior
	// delay is added to each transfer and to each result.
	delay                    time.Duration
	heldCount, receivedCount int
}

// modelCopy is a transfer that a node holds.
type modelCopy struct {
	transfer.Transfer
	holder    *modelNode
	arrivedAt time.Time
	tag       uint64
	output    chan modelResponse
}

type modelResponse struct {
	dueAt   time.Time
	results []*bulrushv1.TaggedResult
}

func (m *networkModel) runRounds(ctx context.Context) {
	var blocks [][]transfer.Transfer
	for height := Height(1); ctx.Err() == nil; height++ {
		m.mutex.Lock()
		blocks = append(blocks, m.buildBlock(height))
		duration := m.roundTime + time.Duration(len(blocks[len(blocks)-1]))*m.transferTime
		if len(blocks) > modelFinalityRounds {
			m.finalizeBlock(blocks[0])
			blocks = blocks[1:]
		}
		duration = max(duration, time.Until(m.stalledUntil))
		m.mutex.Unlock()
		time.Sleep(duration)
	}
}

func (m *networkModel) buildBlock(height Height) (block []transfer.Transfer) {
	now := time.Now()
	for previousCount := -1; previousCount < len(block); {
		previousCount = len(block)
		for _, held := range m.pending {
			isForwarded := held.holder.behavior == behaviorHonest && held.arrivedAt.Before(now)
			if isForwarded && len(block) < m.blockCapacity && held.Nonce == m.nextNonces[held.Sender] {
				m.nextNonces[held.Sender]++
				m.heights[held.Transfer], block = height, append(block, held.Transfer)
			}
		}
	}
	return block
}

func (m *networkModel) finalizeBlock(block []transfer.Transfer) {
	for _, final := range block {
		m.finalNonces[final.Sender]++
	}
	responses := map[chan modelResponse]modelResponse{}
	m.pending = slices.DeleteFunc(m.pending, func(held *modelCopy) bool {
		if held.Nonce >= m.finalNonces[held.Sender] {
			return false
		}
		held.holder.heldCount--
		if held.holder.behavior == behaviorHonest || held.holder.behavior == behaviorCensoring {
			result := api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: m.heights[held.Transfer]}
			results := append(responses[held.output].results, convert.EncodeTaggedResult(held.tag, &result))
			responses[held.output] = modelResponse{time.Now().Add(held.holder.delay), results}
		}
		return true
	})
	m.messageCount += len(responses)
	for output, response := range responses {
		output <- response
	}
}

// admitTransfers returns false if the node ends the stream.
func (m *networkModel) admitTransfers(
	holder *modelNode, message *bulrushv1.SubmitStreamRequest, output chan modelResponse,
) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	transfers, _ := convert.DecodePackedTransfers(message.GetTransfers())
	m.messageCount++
	holder.receivedCount += len(transfers)
	refusals := modelResponse{dueAt: time.Now().Add(2 * holder.delay)}
	for index, offered := range transfers {
		tag, refusal := message.GetFirstTag()+uint64(index),
			api.Result{Status: api.StatusRefused, RetryAfter: 500 * time.Millisecond}
		switch {
		case holder.behavior == behaviorKilled:
			return false
		case holder.behavior == behaviorSilent:
			continue
		case holder.behavior == behaviorNoQuorum:
			refusal.Reason = api.ReasonNoQuorum
		case holder.heldCount >= m.poolCapacity:
			refusal.Reason = api.ReasonOverloaded
		default:
			holder.heldCount++
			m.pending = append(m.pending, &modelCopy{offered, holder, time.Now().Add(holder.delay), tag, output})
			continue
		}
		refusals.results = append(refusals.results, convert.EncodeTaggedResult(tag, &refusal))
	}
	if len(refusals.results) > 0 {
		output <- refusals
	}
	return true
}

type modelStream = connect.BidiStream[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]

func (m *networkModel) serveStream(ctx context.Context, holder *modelNode, stream *modelStream) error {
	ctx, cancel := context.WithCancel(ctx)
	output := make(chan modelResponse, 1024)
	go func() {
		defer cancel()
		for {
			message, err := stream.Receive()
			if err != nil || !m.admitTransfers(holder, message, output) {
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return connect.NewError(connect.CodeUnavailable, io.ErrClosedPipe)
		case response := <-output:
			time.Sleep(time.Until(response.dueAt))
			if err := stream.Send(&bulrushv1.SubmitStreamResponse{Results: response.results}); err != nil {
				return err
			}
		}
	}
}

// pipeResponseWriter is an http.ResponseWriter and http.Flusher that discards the header.
type pipeResponseWriter struct{ *io.PipeWriter }

func (pipeResponseWriter) Header() http.Header { return http.Header{} }
func (pipeResponseWriter) WriteHeader(int)     {}
func (pipeResponseWriter) Flush()              {}

// Do implements connect.HTTPClient for SubmitStream.
func (m *networkModel) Do(request *http.Request) (*http.Response, error) {
	handler := connect.NewBidiStreamHandler(bulrushv1connect.BulrushServiceSubmitStreamProcedure,
		func(ctx context.Context, stream *modelStream) error {
			return m.serveStream(ctx, m.nodes[request.URL.Host], stream)
		})
	reader, writer := io.Pipe()
	received := request.Clone(request.Context())
	received.ProtoMajor = 2
	go func() {
		handler.ServeHTTP(pipeResponseWriter{writer}, received)
		_ = writer.Close()
		_ = request.Body.Close()
	}()
	header := http.Header{"Content-Type": request.Header["Content-Type"]}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Body: reader}, nil
}
