package sigverify

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// maxPortableBatchSize bounds the library's working memory, about 1 KB per signature.
const maxPortableBatchSize = 2048

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// NewPortable returns the verifier built on curve25519-voi, which runs on every processor.
func NewPortable() chain.Verifier {
	return &verifier{verifyBatch: verifyPortable, minPartSize: 128}
}

func verifyPortable(checks []chain.SignatureCheck) bool {
	if len(checks) == 1 {
		return ed25519.VerifyWithOptions(checks[0].Key[:], checks[0].Message, checks[0].Signature[:], zip215Options)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(min(len(checks), maxPortableBatchSize))
	for part := range slices.Chunk(checks, maxPortableBatchSize) {
		// Expanded keys pay off only when they are reused across batches.
		batch.Reset().ForceNoPublicKeyExpansion()
		for _, check := range part {
			batch.AddWithOptions(check.Key[:], check.Message, check.Signature[:], zip215Options)
		}
		if !batch.VerifyBatchOnly(nil) {
			return false
		}
	}
	return true
}
