package rpc

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const maxRecordPageBytes = 512 << 10

// RecordReader returns up to count stored blocks from height last downward, and a certificate or nil.
type RecordReader func(last chain.Height, count uint64, maxBytes int) (records [][]byte, certificate []byte)

func (s *service) ReadRecords(
	_ context.Context, request *connect.Request[bulrushv1.ReadRecordsRequest],
) (*connect.Response[bulrushv1.ReadRecordsResponse], error) {
	if s.readRecords == nil {
		return nil, convert.EncodeError(fmt.Errorf("stored blocks need storage.archive = true: %w", api.ErrUnsupported))
	}
	last := chain.Height(request.Msg.GetLastHeight())
	records, certificate := s.readRecords(last, request.Msg.GetLimit(), maxRecordPageBytes)
	return connect.NewResponse(&bulrushv1.ReadRecordsResponse{Records: records, Certificate: certificate}), nil
}
