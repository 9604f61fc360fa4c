package monitor

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	minProbeInterval     = 500 * time.Millisecond
	probeIntervalPerNode = 25 * time.Millisecond
	// Probes are recoveryProbeFactor times as frequent for minFastPeriod after a fault.
	recoveryProbeFactor = 5
	// A probe looks for a transfer in the last recentBlockCount final blocks.
	recentBlockCount = 3
	probeWaitMillis  = 200
)

// prober reads one node through each call that reports finality. It bypasses the public client, whose retries would hide a retraction.
type prober struct {
	*record.Run
	recorder *record.Recorder
	node     *watchedNode
	service  bulrushv1connect.BulrushServiceClient
	// served is a transfer that the node served as final after servedAt, or nil.
	served   *bulrushv1.PositionedEntry
	servedAt time.Duration
}

func (m *Monitor) newProber(node *watchedNode, httpClient *http.Client) *prober {
	service := bulrushv1connect.NewBulrushServiceClient(httpClient, m.run.APIURLs[node.Index], connect.WithAcceptCompression("gzip", nil, nil))
	return &prober{Run: m.run, recorder: m.recorder, node: node, service: service}
}

func (m *Monitor) pollReads(ctx context.Context, node *watchedNode) {
	httpClient := &http.Client{Transport: new(http.Transport), Timeout: requestTimeout}
	defer httpClient.CloseIdleConnections()
	p := m.newProber(node, httpClient)
	interval := max(minProbeInterval, time.Duration(len(m.run.Plan.Nodes))*probeIntervalPerNode)
	for next := max(m.run.GetOffset(), -m.run.Plan.WarmUp) + node.getPhase(interval); m.run.SleepUntil(ctx, next); {
		p.probeNode(ctx)
		now := m.run.GetOffset()
		if next = now + interval; node.isRecovering(now, now) {
			next = now + interval/recoveryProbeFactor
		}
	}
}

// probeNode ignores failed calls: a node may refuse to respond, but must not go back.
func (p *prober) probeNode(ctx context.Context) {
	if p.served != nil {
		p.probeServedTransfer(ctx)
	}
	for _, threshold := range []chain.Percent{66, 50, 1} {
		p.readFinalHeight(ctx, threshold)
	}
	if height := p.readFinalHeight(ctx, chain.NetworkThreshold); height != 0 {
		p.readRecentTransfer(ctx, height)
	}
	p.readAccount(ctx)
}

// getTime rounds like the time of a status.
func (p *prober) getTime() time.Duration { return p.GetOffset().Round(time.Millisecond) }

func (p *prober) addRead(read record.Read) {
	read.At, read.Node = p.getTime(), p.node.Index
	p.recorder.Update(func(host *record.Host) { host.Reads = append(host.Reads, read) })
	p.countResponse(read.Call)
}

func (p *prober) countResponse(call string) {
	p.recorder.AddClientCounters(map[string]int{"probe_" + call: 1})
}

// readFinalHeight returns 0 if the call fails.
func (p *prober) readFinalHeight(ctx context.Context, threshold chain.Percent) uint64 {
	start := p.getTime()
	response, err := p.readBlocks(ctx, &bulrushv1.BlockRange{FromHeight: math.MaxUint32, ThresholdPercent: uint32(threshold)})
	if err != nil {
		return 0
	}
	p.addRead(record.Read{Start: start, Call: "ReadBlocks", Threshold: threshold, Height: chain.Height(response.GetFinalHeight()), IsStale: response.GetIsStale()})
	return response.GetFinalHeight()
}

// readBlocks requests the final height only for a range without an end.
func (p *prober) readBlocks(ctx context.Context, blocks *bulrushv1.BlockRange) (*bulrushv1.ReadBlocksResponse, error) {
	return callUnary(ctx, p.service.ReadBlocks, &bulrushv1.ReadBlocksRequest{Range: blocks, OmitFinalHeight: blocks.GetToHeight() != 0})
}

func callUnary[Request, Response any](ctx context.Context,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (p *prober) readAccount(ctx context.Context) {
	start, index := p.getTime(), p.Workload.GetPayeeAccount(0)
	response, err := callUnary(ctx, p.service.GetAccount, &bulrushv1.GetAccountRequest{Address: p.Book.GetAddress(index).String()})
	if err == nil {
		account := &record.Account{Index: index, Height: chain.Height(response.GetHeight()), Balance: response.GetBalance(), EntryCount: response.GetEntryCount()}
		p.addRead(record.Read{Start: start, Call: "GetAccount", Threshold: p.node.Group.Threshold, Height: account.Height, Account: account})
	}
}

func (p *prober) readRecentTransfer(ctx context.Context, finalHeight uint64) {
	for height := finalHeight; height != 0 && height+recentBlockCount > finalHeight; height-- {
		start := p.getTime()
		response, _ := p.readBlocks(ctx, &bulrushv1.BlockRange{FromHeight: height, ToHeight: height, WithTransfers: true})
		if blocks := response.GetBlocks(); len(blocks) != 0 && len(blocks[0].GetEntries()) != 0 {
			p.served, p.servedAt = &bulrushv1.PositionedEntry{Entry: blocks[0].GetEntries()[0], Height: height}, start
			return
		}
	}
}

// probeServedTransfer records each call that denies p.served, unless the node has pruned its block.
func (p *prober) probeServedTransfer(ctx context.Context) {
	entry, height := p.served.GetEntry(), p.served.GetHeight()
	var details []string
	checkResponse := func(call string, response any, err error, isConsistent bool) {
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return
		}
		if p.countResponse(call); !isConsistent {
			details = append(details, fmt.Sprintf("%s for transfer %s at height %d returned {%.300v} with error %v", call, entry.GetId(), height, response, err))
		}
	}
	isSameResult := func(result *bulrushv1.Result) bool {
		return result.GetStatus() == "final" && result.GetHeight() == height && result.GetIndex() == 0 && result.GetOutcome() == entry.GetOutcome()
	}
	isSameEntry := func(other *bulrushv1.PositionedEntry) bool {
		return other.GetHeight() == height && other.GetEntry().GetId() == entry.GetId()
	}
	lookup, err := callUnary(ctx, p.service.LookupTransfer, &bulrushv1.LookupTransferRequest{Id: entry.GetId()})
	checkResponse("LookupTransfer", lookup, err, isSameResult(lookup.GetResult()))

	proof, err := callUnary(ctx, p.service.GetProof, &bulrushv1.GetProofRequest{Id: entry.GetId(), TimeoutMs: probeWaitMillis, AcceptSummitProof: true})
	checkResponse("GetProof", proof, err, isSameEntry(proof.GetEntry()))

	resend, _ := callUnary(ctx, p.service.Submit, &bulrushv1.SubmitRequest{Transfers: []*bulrushv1.Transfer{entry.GetTransfer()}, TimeoutMs: probeWaitMillis})
	for _, result := range resend.GetResults() {
		checkResponse("Submit", result, nil, isSameResult(result) || result.GetStatus() == "unknown" || result.GetReason() == "overloaded")
	}
	if p.node.IsArchive() {
		page, err := callUnary(ctx, p.service.ListAccountTransfers,
			&bulrushv1.ListAccountTransfersRequest{Address: entry.GetTransfer().GetSender(), From: &bulrushv1.Position{Height: height}, Limit: 1})
		isDeferred := page.GetNext().GetHeight() == height && page.GetNext().GetIndex() == 0
		checkResponse("ListAccountTransfers", page, err, isDeferred || len(page.GetEntries()) != 0 && isSameEntry(page.GetEntries()[0]))
	}
	blocks, err := p.readBlocks(ctx, &bulrushv1.BlockRange{FromHeight: height, ToHeight: height, HeadersOnly: true})
	if err != nil {
		return // The block is pruned, or the node does not say whether it is.
	}
	checkResponse("ReadBlocks", blocks, nil, len(blocks.GetBlocks()) != 0)
	p.recorder.Update(func(host *record.Host) {
		for _, detail := range details {
			host.Denials = append(host.Denials, record.Denial{ServedAt: p.servedAt, At: p.getTime(), Node: p.node.Index, Detail: detail})
		}
	})
}
