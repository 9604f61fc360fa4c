package rpc

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"google.golang.org/protobuf/proto"
)

const (
	maxRecordPageBytes = 512 << 10
	// recordBytesPerRequest is about the stored size of entriesPerRequest transfers.
	recordBytesPerRequest = 6 << 10
)

// RecordReader returns up to count stored blocks from height last downward, and a certificate or nil.
type RecordReader func(last chain.Height, count uint64, maxBytes int) (records [][]byte, certificate []byte)

func (s *service) ReadRecords(
	ctx context.Context, request *connect.Request[bulrushv1.ReadRecordsRequest],
) (*connect.Response[bulrushv1.ReadRecordsResponse], error) {
	response, err := runRead(ctx, s, func() (*bulrushv1.ReadRecordsResponse, error) {
		if s.readRecords == nil {
			return nil, fmt.Errorf("stored blocks need storage.archive = true: %w", api.ErrUnsupported)
		}
		last := chain.Height(request.Msg.GetLastHeight())
		records, certificate := s.readRecords(last, request.Msg.GetLimit(), maxRecordPageBytes)
		return &bulrushv1.ReadRecordsResponse{Records: records, Certificate: certificate}, nil
	})
	if err != nil {
		return nil, err
	}
	if err := getCall(ctx).waitForRate(ctx, 1+proto.Size(response)/recordBytesPerRequest); err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(response), nil
}
