package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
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

// modelExpiryMargin is the time before its expiry from which no block takes a transfer.
const modelExpiryMargin = time.Second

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
// implements connect.HTTPClient without sockets, and identifies a transfer by its PaymentID.
type networkModel struct {
	// A round takes roundTime plus transferTime for each transfer of its block.
	roundTime, transferTime time.Duration
	blockCapacity           int
	poolCapacity            int
	// If followsShares is set, updateLimits replaces poolCapacity, and a node's transfers miss one block in missedBlockPeriod.
	followsShares bool

	mutex        sync.Mutex
	nodes        map[string]*modelNode
	stalledUntil time.Time
	// messageCount counts the requests and the responses with final results.
	messageCount int
	pending      []*modelCopy
	// heights holds the block of each ordered transfer.
	heights map[uint64]Height
}

type modelNode struct {
	behavior modelBehavior
	// delay is added to each transfer and to each result.
	delay                    time.Duration
	heldCount, receivedCount int
	// orderedCounts has the node's transfers in the recent blocks, by height modulo its length.
	orderedCounts          [4]int
	forwardLimit, capacity int
}

const missedBlockPeriod = 5

// updateLimits applies the rules of the real pool: the limits follow a node's share of the recent blocks, with headroom while those have space.
func (m *networkModel) updateLimits(height Height) {
	sumCounts := func(member *modelNode) (sum int) {
		for _, count := range member.orderedCounts {
			sum += count
		}
		return sum
	}
	totalCount := 1
	for _, member := range m.nodes {
		totalCount += sumCounts(member)
	}
	free := max(0, 1-float64(totalCount)/4/float64(m.blockCapacity)/0.85)
	headroom := int(float64(m.blockCapacity) * free * free)
	for _, member := range m.nodes {
		share := max(1+m.blockCapacity/len(m.nodes), sumCounts(member)*m.blockCapacity/totalCount)
		member.capacity, member.forwardLimit = share*(modelFinalityRounds+2)+4*headroom, share+share/4+headroom
		member.forwardLimit = max(member.forwardLimit, min(member.heldCount-modelFinalityRounds*share, m.blockCapacity)/3)
		if member.orderedCounts[height%4] = 0; rand.N(missedBlockPeriod) == 0 {
			member.forwardLimit = 0
		}
	}
}

// modelCopy is a transfer that a node holds.
type modelCopy struct {
	paymentID uint64
	expiresAt time.Time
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
	for height := Height(1); ctx.Err() == nil; height++ {
		m.mutex.Lock()
		duration := m.roundTime + time.Duration(m.buildBlock(height))*m.transferTime
		if height > modelFinalityRounds {
			m.finalizeBlock(height - modelFinalityRounds)
		}
		duration = max(duration, time.Until(m.stalledUntil))
		m.mutex.Unlock()
		time.Sleep(duration)
	}
}

func (m *networkModel) buildBlock(height Height) (transferCount int) {
	now := time.Now()
	if m.followsShares {
		m.updateLimits(height)
	}
	for _, held := range m.pending {
		isForwarded := held.holder.behavior == behaviorHonest && held.arrivedAt.Before(now) && held.expiresAt.After(now.Add(modelExpiryMargin))
		isForwarded = isForwarded && (!m.followsShares || held.holder.orderedCounts[height%4] < held.holder.forwardLimit)
		if isForwarded && transferCount < m.blockCapacity && m.heights[held.paymentID] == 0 {
			m.heights[held.paymentID] = height
			held.holder.orderedCounts[height%4]++
			transferCount++
		}
	}
	return transferCount
}

func (m *networkModel) finalizeBlock(finalHeight Height) {
	responses := map[chan modelResponse]modelResponse{}
	m.pending = slices.DeleteFunc(m.pending, func(held *modelCopy) bool {
		height := m.heights[held.paymentID]
		if (height == 0 && held.expiresAt.After(time.Now())) || height > finalHeight {
			return false
		}
		held.holder.heldCount--
		if held.holder.behavior == behaviorHonest || held.holder.behavior == behaviorCensoring {
			result := api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: height, Time: Timestamp(time.Now().UnixMilli())}
			if height == 0 {
				result = api.Result{Status: api.StatusExpired}
			}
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
	if len(message.GetTransfers()) == 0 && holder.behavior != behaviorSilent && holder.behavior != behaviorKilled {
		output <- modelResponse{dueAt: time.Now().Add(2 * holder.delay)}
	}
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
		case holder.heldCount >= cmp.Or(holder.capacity, m.poolCapacity):
			refusal.Reason = api.ReasonOverloaded
		default:
			holder.heldCount++
			m.pending = append(m.pending, &modelCopy{offered.PaymentID, time.Unix(int64(offered.ExpiresAt), 0), holder, time.Now().Add(holder.delay), tag, output})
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
	return sendResponses(ctx, output, math.MaxInt, stream.Send)
}

func (m *networkModel) serveBatch(ctx context.Context, holder *modelNode, message *bulrushv1.SubmitStreamRequest, send sendFunction) error {
	transferCount := len(message.GetTransfers()) / transfer.Size
	output := make(chan modelResponse, transferCount)
	if !m.admitTransfers(holder, message, output) {
		return connect.NewError(connect.CodeUnavailable, io.ErrClosedPipe)
	}
	return sendResponses(ctx, output, transferCount, send)
}

type sendFunction func(*bulrushv1.SubmitStreamResponse) error

// sendResponses sends each element of output once it is due, until it has sent resultCount results.
func sendResponses(ctx context.Context, output chan modelResponse, resultCount int, send sendFunction) error {
	for resultCount > 0 {
		select {
		case <-ctx.Done():
			return connect.NewError(connect.CodeUnavailable, io.ErrClosedPipe)
		case response := <-output:
			time.Sleep(time.Until(response.dueAt))
			if err := send(&bulrushv1.SubmitStreamResponse{Results: response.results}); err != nil {
				return err
			}
			resultCount -= len(response.results)
		}
	}
	return nil
}

// pipeResponseWriter is an http.ResponseWriter and http.Flusher that discards the header.
type pipeResponseWriter struct{ *io.PipeWriter }

func (pipeResponseWriter) Header() http.Header { return http.Header{} }
func (pipeResponseWriter) WriteHeader(int)     {}
func (pipeResponseWriter) Flush()              {}

// Do implements connect.HTTPClient for SubmitStream and SubmitBatch.
func (m *networkModel) Do(request *http.Request) (*http.Response, error) {
	handler := connect.NewBidiStreamHandler(bulrushv1connect.BulrushServiceSubmitStreamProcedure,
		func(ctx context.Context, stream *modelStream) error {
			return m.serveStream(ctx, m.nodes[request.URL.Host], stream)
		})
	if request.URL.Path == bulrushv1connect.BulrushServiceSubmitBatchProcedure {
		httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
		handler = connect.NewServerStreamHandler(request.URL.Path, func(
			ctx context.Context, batch *connect.Request[bulrushv1.SubmitStreamRequest], stream *connect.ServerStream[bulrushv1.SubmitStreamResponse],
		) error {
			return m.serveBatch(ctx, m.nodes[request.URL.Host], batch.Msg, stream.Send)
		})
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { _ = reader.CloseWithError(request.Context().Err()) })
	received := request.Clone(request.Context())
	if request.GetBody != nil {
		body, _ := io.ReadAll(request.Body) // The caller reuses the buffer after Do.
		received.Body = io.NopCloser(bytes.NewReader(body))
	}
	received.ProtoMajor = 2
	go func() {
		handler.ServeHTTP(pipeResponseWriter{writer}, received)
		_ = writer.Close()
		_ = request.Body.Close()
	}()
	header := http.Header{"Content-Type": request.Header["Content-Type"]}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Body: reader}, nil
}
