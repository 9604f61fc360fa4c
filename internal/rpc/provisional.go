package rpc

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// maxQueuedProvisional limits the unwritten provisional results of a stream.
const maxQueuedProvisional = 2 * api.MaxSubmitCount

func computeProvisionalBytes(results []*bulrushv1.ProvisionalResult) (size int64) {
	for _, result := range results {
		size += queuedResultBytes + int64(len(result.GetPath()))
	}
	return size
}

// pushProvisional drops the results for which the stream has no memory, because the final ones follow anyway.
func (q *resultQueue) pushProvisional(firstTag uint64, results []api.ProvisionalResult) {
	encoded := convert.EncodeList(results, func(result *api.ProvisionalResult) *bulrushv1.ProvisionalResult {
		return convert.EncodeProvisionalResult(firstTag+uint64(result.RequestIndex), result)
	})
	size := computeProvisionalBytes(encoded)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || len(q.provisional)+len(encoded) > maxQueuedProvisional {
		return
	}
	if q.unwrittenBytes+size <= smallMessageBytes || q.lease.TryResize(q.unwrittenBytes+size) {
		q.provisional, q.unwrittenBytes = append(q.provisional, encoded...), q.unwrittenBytes+size
		q.wakeWriter()
	}
}

// writeProvisional sends the queued provisional results.
func (q *resultQueue) writeProvisional(send resultSender) error {
	q.mutex.Lock()
	queued := q.provisional
	q.provisional = nil
	q.mutex.Unlock()
	for batch := range slices.Chunk(queued, convert.MaxResultsPerMessage) {
		if err := q.call.writerTask.BeginStep(); err != nil {
			return err
		}
		if err := send(&bulrushv1.SubmitStreamResponse{ProvisionalResults: batch}); err != nil {
			return err
		}
		q.mutex.Lock()
		q.addUnwrittenBytes(-computeProvisionalBytes(batch))
		q.mutex.Unlock()
	}
	return nil
}
