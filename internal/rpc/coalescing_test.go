package rpc_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

const (
	scriptedFinalHeight     = 10
	scriptedNextEpochHeight = 20
	maxCoalescingDelay      = 250 * time.Millisecond
)

// scriptedStream is a submission stream in virtual time, and its backend. The test delivers the results.
type scriptedStream struct {
	*rpctest.Chain
	t          *testing.T
	stream     *connect.BidiStreamForClient[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]
	deliveries chan func([]api.Result)
	messages   chan *bulrushv1.SubmitStreamResponse
}

func (s *scriptedStream) Submit(_ context.Context, _ *api.SubmitRequest, deliver func([]api.Result)) {
	s.deliveries <- deliver
}

func (*scriptedStream) GetFinalHeight(chain.Percent) chain.Height { return scriptedFinalHeight }

func (s *scriptedStream) FindSummitChain(height chain.Height, _ chain.Percent) *api.CommitChain {
	commit := chain.Commit{Height: height, IsExtended: true, Epoch: chain.Epoch(height / scriptedNextEpochHeight)}
	return &api.CommitChain{Summit: testkit.NewSummitProof(s.Network, commit, nil, 0, 1, 2, 3)}
}

func runScriptedStream(t *testing.T, test func(*scriptedStream)) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		s := &scriptedStream{Chain: ledger, t: t, deliveries: make(chan func([]api.Result), 1), messages: make(chan *bulrushv1.SubmitStreamResponse, 1000)}
		dialFrom, httpClient := startPipeServer(t, rpc.Config{Backend: s, Network: ledger.Network}, nil), newHTTP2Client(t)
		httpClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return dialFrom(1), nil }
		s.stream = bulrushv1connect.NewBulrushServiceClient(httpClient, "http://node").SubmitStream(t.Context())
		go func() {
			for message, err := s.stream.Receive(); err == nil; message, err = s.stream.Receive() {
				s.messages <- message
			}
		}()
		test(s)
	})
}

// submitCopies returns the function that delivers the results of count new transfers.
func (s *scriptedStream) submitCopies(count int) func([]api.Result) {
	testutil.RequireNoError(s.t, s.stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: packCopies(count), WithSummitProofs: true}))
	return <-s.deliveries
}

// takeResultCounts returns the number of results in each message that has arrived since the last call.
func (s *scriptedStream) takeResultCounts() (counts []int) {
	for synctest.Wait(); len(s.messages) > 0; {
		counts = append(counts, len((<-s.messages).GetResults()))
	}
	return counts
}

func (s *scriptedStream) expectResultCounts(expected ...int) {
	s.t.Helper()
	if counts := s.takeResultCounts(); !slices.Equal(counts, expected) {
		s.t.Errorf("the messages have %v results, expected %v", counts, expected)
	}
}

func TestResultsOfAnOverloadShareMessages(t *testing.T) {
	for name, result := range map[string]api.Result{
		"refusals": {Status: api.StatusRefused, Reason: api.ReasonOverloaded},
		"timeouts": {Status: api.StatusUnknown, Reason: api.ReasonTimeout},
		"resends":  {Status: api.StatusFinal, Height: scriptedFinalHeight},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptedStream(t, func(s *scriptedStream) {
				const requestCount = 10
				deliverFinal := s.submitCopies(2)
				s.submitCopies(1)([]api.Result{result})
				s.expectResultCounts(1)
				for range 3 {
					for range requestCount {
						s.submitCopies(1)([]api.Result{result})
						s.expectResultCounts()
						time.Sleep(maxCoalescingDelay / requestCount)
					}
					s.expectResultCounts(requestCount)
				}
				s.submitCopies(1)([]api.Result{result})
				deliverFinal([]api.Result{{Status: api.StatusFinal, Height: scriptedFinalHeight + 1}})
				s.expectResultCounts(2)
				s.submitCopies(64)(slices.Repeat([]api.Result{result}, 64))
				s.expectResultCounts(64)
			})
		})
	}
}

func TestSequentialSubmissionsGetEachResultAtOnce(t *testing.T) {
	runScriptedStream(t, func(s *scriptedStream) {
		for _, result := range []api.Result{
			{Status: api.StatusFinal, Height: scriptedFinalHeight + 1}, {Status: api.StatusFinal, Height: 1},
			{Status: api.StatusRefused, Reason: api.ReasonInsufficientFunds}, {Status: api.StatusExpired},
		} {
			s.submitCopies(1)([]api.Result{result})
			s.expectResultCounts(1)
		}
	})
}

func TestConsecutiveHeightsOfAMessageShareOneProof(t *testing.T) {
	runScriptedStream(t, func(s *scriptedStream) {
		var results []api.Result
		for index, height := range []chain.Height{13, 11, 12, 12, 18, 19, scriptedNextEpochHeight} {
			results = append(results, api.Result{RequestIndex: index, Status: api.StatusFinal, Height: height})
		}
		s.submitCopies(len(results))(results)
		var heights [][]chain.Height
		for _, encoded := range (<-s.messages).GetCommitChains() {
			decoded, err := convert.DecodeCommitChain(encoded, s.Network)
			testutil.RequireNoError(t, err)
			heights = append(heights, convert.EncodeList(append(decoded.Commits, decoded.Summit.Commit), func(commit *chain.Commit) chain.Height { return commit.Height }))
		}
		if expected := [][]chain.Height{{11, 12, 13}, {18, 19}, {scriptedNextEpochHeight}}; !slices.EqualFunc(heights, expected, slices.Equal) {
			t.Errorf("the commit chains have the heights %v, expected %v", heights, expected)
		}
	})
}
