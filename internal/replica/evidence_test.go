package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

func FuzzDecodeBanMessage(f *testing.F) {
	blocks := blockstoretest.NewChain(f, 4, 2, 1)
	response := encodeBanMessage(kindBanResponse, 0)
	f.Add(encodeBanMessage(kindBanRequest, 3))
	f.Add(blocks.BuildCertificate(2).Headers[0].Append(blocks.BuildCertificate(1).Headers[0].Append(response)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		validator, evidence, err := decodeBanMessage(blocks.Network, encoded)
		if err == nil && evidence != nil && (evidence.GetValidator() != validator || encoded[0] != kindBanResponse) {
			t.Errorf("message of kind %d for validator %d has evidence against %d",
				encoded[0], validator, evidence.GetValidator())
		}
	})
}
