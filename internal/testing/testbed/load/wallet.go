package load

import (
	"context"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const walletPaymentInterval = 100 * time.Millisecond

// sendWalletPayments repeats one payment until the end of the load or of ctx. Each comes from a new wallet, as from
// a new process, so wallets that derived the id from the payment would give two of them the result of the first.
func sendWalletPayments(ctx context.Context, run *record.Run, recorder *record.Recorder) error {
	payment, exists := run.Workload.FindWalletPayment()
	if !exists {
		return nil
	}
	connected, err := client.New(client.Config{Nodes: run.APIURLs[:len(run.Plan.ListValidators())], Network: run.BuildClientNetwork()})
	if err != nil {
		return err
	}
	defer connected.Close()
	key := run.Workload.DeriveAccountKey(payment.Sender).ToEd25519()
	for next := -run.Plan.WarmUp; run.SleepUntil(ctx, next) && run.GetOffset() < run.Plan.Duration; {
		next = run.GetOffset() + walletPaymentInterval
		result, err := connected.NewWallet(key).Send(ctx, run.Book.GetAddress(payment.Recipient), payment.Amount, client.SubmitOptions{})
		if err != nil {
			continue // Nothing was sent.
		}
		recorder.Update(func(host *record.Host) {
			host.WalletPayments = append(host.WalletPayments, record.Submission{
				ExpiresAt: uint32(result.Transfer.ExpiresAt), Result: classifyResponse(&result), Outcome: result.Outcome,
				Threshold: result.Threshold, Height: uint32(result.Height), Position: result.Index,
			})
		})
	}
	return nil
}
