package workload_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const signingScenario = "{duration: 10s, groups: [{name: honest, count: 4}], accounts: {count: 1000}, load: {rate: 100}}"

func signSubmissions(run *record.Run, indexes ...int) []workload.SignedSubmission {
	batch := make([]workload.SignedSubmission, len(indexes))
	for position, index := range indexes {
		submission := run.Workload.GetSubmission(index)
		batch[position] = workload.SignedSubmission{Transfer: run.Book.BuildTransfer(submission, 1000), Index: index, SenderAccount: submission.Sender}
	}
	run.Book.SignTransfers(run.Network.ChainID, batch)
	return batch
}

func TestSignaturesAreValidDistinctAndIndependentOfTheirBatch(t *testing.T) {
	run, isPointUsed := recordtest.NewRun(t, signingScenario), map[[32]byte]bool{}
	for _, signed := range signSubmissions(run, 5, 6, 7, 10, 3, 4, 900, 901, 0) {
		check, point := signed.GetSignatureCheck(signed.ComputeID(run.Network.ChainID)), [32]byte(signed.Signature[:])
		if !ed25519.Verify(signed.Sender[:], check.Message, signed.Signature[:]) || isPointUsed[point] || signed != signSubmissions(run, signed.Index)[0] {
			t.Errorf("submission %d has signature %x, expected a valid one with a new R that equals the one from a batch of 1", signed.Index, signed.Signature)
		}
		isPointUsed[point] = true
	}
}

func BenchmarkSignTransfers(b *testing.B) {
	run, indexes := recordtest.NewRun(b, signingScenario), make([]int, 64)
	for index := range indexes {
		indexes[index] = index
	}
	for b.Loop() {
		signSubmissions(run, indexes...)
	}
}
