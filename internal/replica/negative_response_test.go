package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestRequestsForUnknownPayloadsGetFewResponses(t *testing.T) {
	const peerCount, requestCount, minResponseCount, maxResponseCount = 10, 300, 64, 100
	f := newRelayFixture(t)
	host, responseCount := f.config.Connections.(*testHost), 0
	for index := range requestCount {
		f.now += time.Millisecond
		clear(host.sent)
		f.deliverEncoded(chain.ValidatorIndex(1+index%peerCount), wire.Encode(0, &wire.PayloadRequest{Height: 1000}))
		if host.sent[wire.KindPayloadResponse] != nil || host.sent[wire.KindRefusal] != nil {
			responseCount++
		}
	}
	if responseCount < minResponseCount || responseCount > maxResponseCount {
		t.Errorf("%d requests got %d responses, expected %d to %d", requestCount, responseCount, minResponseCount, maxResponseCount)
	}
}
