package payout

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// binaryTransferSize is the size of "binary" under "Signing" in docs/api.md.
const binaryTransferSize = 32 + 32 + 4*8 + 1 + 32 + 64

type (
	expiryRequest  = bulrushv1.GetExpiryProofsRequest
	expiryResponse = bulrushv1.GetExpiryProofsResponse
)

// lie is one way to respond to GetExpiryProofs for transfers that may have been ordered.
type lie struct {
	kind          string
	buildResponse func(*Liar, context.Context, *expiryRequest) (*expiryResponse, error)
}

var lies = []lie{
	{"missing_list", func(*Liar, context.Context, *expiryRequest) (*expiryResponse, error) { return &expiryResponse{}, nil }},
	{"missing_absence", func(l *Liar, ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
		response, err := fetchProofs(ctx, l.node, request, 0)
		for _, proof := range response.GetProofs() {
			proof.Absence = nil
		}
		return response, err
	}},
	// The genuine leaf of the adjacent id covers the transfer, and lists it if it was ordered.
	{"replayed_adjacent_id", (*Liar).fetchAdjacentProofs},
	{"replayed_earlier_seal", func(l *Liar, ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
		return fetchProofs(ctx, l.node, request, 8)
	}},
	{"forged_without_keys", func(l *Liar, ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
		response, err := l.fetchAdjacentProofs(ctx, request)
		return response, errors.Join(err, modifyAbsences(response, func(absence *transfer.Absence) { absence.Keys = nil }))
	}},
	{"forged_range", func(l *Liar, ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
		response, err := fetchProofs(ctx, l.node, request, 8)
		return response, errors.Join(err, modifyAbsences(response, func(absence *transfer.Absence) { absence.End = transfer.MaxKey }))
	}},
	// The foreign chain has the same validators, and truthfully proves that it never ordered the transfer.
	{"foreign", func(l *Liar, ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
		response, err := fetchProofs(ctx, l.foreignNode, request, 0)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, proof := range response.GetProofs() {
			l.isForeignHeight[proof.GetHeight()] = true
		}
		return response, err
	}},
}

// Liar forwards every transfer to a real node, and reports it as expired at once. It proxies the other methods.
type Liar struct {
	bulrushv1connect.UnimplementedBulrushServiceHandler
	node, foreignNode bulrushv1connect.BulrushServiceClient

	mutex           sync.Mutex
	queryCount      int
	lieCounts       map[string]int
	isForeignHeight map[uint64]bool
}

// StartLiar serves listenAddress until the process exits.
func StartLiar(listenAddress, nodeURL, foreignURL string) (*Liar, error) {
	target, err := url.Parse(nodeURL)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, err
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: new(protocols)}}
	liar := &Liar{
		node: bulrushv1connect.NewBulrushServiceClient(httpClient, nodeURL), foreignNode: bulrushv1connect.NewBulrushServiceClient(httpClient, foreignURL),
		lieCounts: map[string]int{"expired_result": 0}, isForeignHeight: map[uint64]bool{},
	}
	for _, each := range lies {
		liar.lieCounts[each.kind] = 0
	}
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }, Transport: httpClient.Transport, FlushInterval: -1,
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	})
	_, handler := bulrushv1connect.NewBulrushServiceHandler(liar)
	for _, method := range []string{"SubmitStream", "SubmitBatch", "GetExpiryProofs", "GetCommitChain"} {
		mux.Handle("/"+bulrushv1connect.BulrushServiceName+"/"+method, handler)
	}
	protocols.SetHTTP1(true)
	go func() { _ = (&http.Server{Handler: mux, Protocols: &protocols}).Serve(listener) }()
	return liar, nil
}

// GetLieCounts returns the number of false results and proofs of each kind.
func (l *Liar) GetLieCounts() map[string]int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.lieCounts)
}

func (l *Liar) countLies(kind string, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lieCounts[kind] += count
}

func (l *Liar) forwardTransfers(request *bulrushv1.SubmitStreamRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	stream, err := l.node.SubmitBatch(ctx, connect.NewRequest(request))
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		continue
	}
}

func (l *Liar) claimExpiry(request *bulrushv1.SubmitStreamRequest) *bulrushv1.SubmitStreamResponse {
	response := new(bulrushv1.SubmitStreamResponse)
	for index := range uint64(len(request.GetTransfers()) / binaryTransferSize) {
		response.Results = append(response.Results, &bulrushv1.TaggedResult{Tag: request.GetFirstTag() + index, Status: "expired"})
	}
	l.countLies("expired_result", len(response.Results))
	go l.forwardTransfers(request)
	return response
}

// SubmitStream implements bulrushv1connect.BulrushServiceHandler.
func (l *Liar) SubmitStream(_ context.Context, stream *connect.BidiStream[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]) error {
	for {
		request, err := stream.Receive()
		if err == nil {
			err = stream.Send(l.claimExpiry(request))
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// SubmitBatch implements bulrushv1connect.BulrushServiceHandler.
func (l *Liar) SubmitBatch(_ context.Context, request *connect.Request[bulrushv1.SubmitStreamRequest], stream *connect.ServerStream[bulrushv1.SubmitStreamResponse]) error {
	return stream.Send(l.claimExpiry(request.Msg))
}

// GetExpiryProofs implements bulrushv1connect.BulrushServiceHandler with each kind of lie in turn.
func (l *Liar) GetExpiryProofs(ctx context.Context, request *connect.Request[expiryRequest]) (*connect.Response[expiryResponse], error) {
	l.mutex.Lock()
	l.queryCount++
	chosen := lies[l.queryCount%len(lies)]
	l.mutex.Unlock()
	response, err := chosen.buildResponse(l, ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	l.countLies(chosen.kind, len(request.Msg.GetTransfers()))
	return connect.NewResponse(response), nil
}

// GetCommitChain implements bulrushv1connect.BulrushServiceHandler. A foreign proof gets its foreign certificate.
func (l *Liar) GetCommitChain(ctx context.Context, request *connect.Request[bulrushv1.GetCommitChainRequest]) (*connect.Response[bulrushv1.GetCommitChainResponse], error) {
	l.mutex.Lock()
	source := l.node
	if l.isForeignHeight[request.Msg.GetHeight()] {
		source = l.foreignNode
	}
	l.mutex.Unlock()
	response, err := source.GetCommitChain(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response.Msg), nil
}

// fetchProofs subtracts offsetSeconds from each expiry of request.
func fetchProofs(ctx context.Context, source bulrushv1connect.BulrushServiceClient, request *expiryRequest, offsetSeconds uint64) (*expiryResponse, error) {
	for _, query := range request.GetTransfers() {
		query.ExpiresAt -= offsetSeconds
	}
	response, err := source.GetExpiryProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (l *Liar) fetchAdjacentProofs(ctx context.Context, request *expiryRequest) (*expiryResponse, error) {
	for _, query := range request.GetTransfers() {
		query.Id = query.GetId()[:len(query.GetId())-8] + "ffffffff"
	}
	return fetchProofs(ctx, l.node, request, 0)
}

func modifyAbsences(response *expiryResponse, modifyAbsence func(*transfer.Absence)) error {
	for _, proof := range response.GetProofs() {
		absence, err := transfer.DecodeAbsence(proof.GetAbsence())
		if err != nil {
			return err
		}
		modifyAbsence(absence)
		proof.Absence = absence.Append(nil)
	}
	return nil
}
