package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// service implements the methods of the protobuf service.
type service struct {
	backend api.Backend
	// network is the genesis, for the values that no change affects.
	network  *chain.Network
	counters *counters
	faucet   *faucet

	readRecords RecordReader
}

func parseThreshold(percent uint32) (chain.Percent, error) {
	if percent > uint32(chain.MaxThreshold) {
		return 0, fmt.Errorf("threshold_percent is %d, expected 1 to %d", percent, chain.MaxThreshold)
	}
	return cmp.Or(chain.Percent(percent), chain.NetworkThreshold), nil
}

func parseTimeout(milliseconds uint32, name string, defaultTimeout time.Duration) (time.Duration, error) {
	timeout := convert.FromMilliseconds(milliseconds)
	if timeout > api.MaxTimeout {
		return 0, fmt.Errorf("%s is %d, expected at most %d", name, milliseconds, api.MaxTimeout.Milliseconds())
	}
	return cmp.Or(timeout, defaultTimeout), nil
}

// waitOptions is a request that waits for a threshold.
type waitOptions interface {
	GetThresholdPercent() uint32
	GetTimeoutMs() uint32
}

func parseWaitOptions(message waitOptions) (chain.Percent, time.Duration, error) {
	threshold, thresholdErr := parseThreshold(message.GetThresholdPercent())
	timeout, timeoutErr := parseTimeout(message.GetTimeoutMs(), "timeout_ms", api.DefaultTimeout)
	return threshold, timeout, errors.Join(thresholdErr, timeoutErr)
}

// checkArguments returns an invalid_argument error if any of errs is set.
func checkArguments(errs ...error) error {
	if err := errors.Join(errs...); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

func (s *service) GetStatus(ctx context.Context, _ *connect.Request[bulrushv1.GetStatusRequest]) (*connect.Response[bulrushv1.GetStatusResponse], error) {
	status, err := quota.RunBetweenSteps(ctx, s.backend.GetStatus)
	return connect.NewResponse(convert.EncodeStatus(status)), convert.EncodeError(err)
}

func (s *service) ListPeers(ctx context.Context, _ *connect.Request[bulrushv1.ListPeersRequest]) (*connect.Response[bulrushv1.ListPeersResponse], error) {
	// This waits for a snapshot of the loop, which ListPeers then uses inside the step.
	if _, err := quota.RunBetweenSteps(ctx, s.backend.GetStatus); err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(&bulrushv1.ListPeersResponse{Peers: convert.EncodeList(s.backend.ListPeers(), convert.EncodePeer)}), nil
}

func (s *service) ListEvidence(context.Context, *connect.Request[bulrushv1.ListEvidenceRequest]) (*connect.Response[bulrushv1.ListEvidenceResponse], error) {
	response := new(bulrushv1.ListEvidenceResponse)
	for _, evidence := range s.backend.ListEvidence() {
		index := evidence.GetValidator()
		response.Evidence = append(response.Evidence, &bulrushv1.Evidence{
			Validator: evidence.GetKey(s.getLatestNetwork()).String(), ValidatorIndex: uint32(index), Era: uint64(evidence.GetEra()), Record: evidence.Append(nil),
		})
	}
	return connect.NewResponse(response), nil
}

func (s *service) GetGenesis(context.Context, *connect.Request[bulrushv1.GetGenesisRequest]) (*connect.Response[bulrushv1.GetGenesisResponse], error) {
	return connect.NewResponse(&bulrushv1.GetGenesisResponse{ChainId: s.network.ChainID.String(), Genesis: string(s.backend.GetGenesis())}), nil
}
