package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/client"
)

const retryDelay = 500 * time.Millisecond

// payment is the state of a transfer command. It signs at most once, so every attempt has the same id.
type payment struct {
	*invocation
	client   *client.Client
	chainID  client.Hash
	key      *client.Key
	transfer client.Transfer
}

func getRemainingTime(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(time.Until(deadline), time.Millisecond)
}

// isWorthRetrying reports whether a refusal ends by itself and ctx leaves time for another attempt.
func isWorthRetrying(ctx context.Context, reason client.Reason) bool {
	return (reason == client.ReasonCatchingUp || reason == client.ReasonOverloaded) && getRemainingTime(ctx) > 2*retryDelay
}

func (p *payment) readNonce(ctx context.Context) (uint64, error) {
	for {
		nonce, err := p.client.GetNonce(ctx, p.transfer.Sender)
		if err == nil || !isWorthRetrying(ctx, client.GetFailureReason(err)) {
			return nonce, err
		}
		time.Sleep(retryDelay)
	}
}

func (p *payment) submitTransfer(ctx context.Context) client.Result {
	for {
		options := client.SubmitOptions{Threshold: p.getThreshold(), Timeout: getRemainingTime(ctx),
			MaxRefusals: len(p.nodes)}
		result := p.client.Submit(p.command.Context(), p.transfer, options)
		if result.Status != client.StatusRefused || !isWorthRetrying(ctx, result.Reason) {
			return result
		}
		time.Sleep(retryDelay)
	}
}

func (p *payment) reportResult(result client.Result) error {
	output := buildResultOutput(result)
	output.Nonce = &p.transfer.Nonce
	switch {
	case result.Reason == client.ReasonNoncePruned:
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"it may be paid, in a block that the nodes have pruned; repeat the command with --nonce %d at an archive node",
			p.transfer.Nonce))
	case result.Status == client.StatusUnknown:
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"it may still become final; to retry without paying twice, repeat the command with --nonce %d", p.transfer.Nonce))
	}
	return p.printResult(result, output)
}

func (p *payment) payWithGivenNonce(ctx context.Context) error {
	p.transfer.Sign(p.chainID, p.key)
	return p.reportResult(p.submitTransfer(ctx))
}

// payWithNextNonce holds the lock of the nonce file until the result is known.
// The transfer is in the file before it is sent, so a killed command keeps its nonce.
func (p *payment) payWithNextNonce(ctx context.Context, path string) (err error) {
	if path == "" {
		path, err = getDefaultNonceFilePath(p.trust.keyPath)
		if err != nil {
			return err
		}
	}
	releaseKeyFile, err := lockKeyFile(ctx, p.trust.keyPath)
	if err != nil {
		return err
	}
	defer releaseKeyFile()
	file, err := openNonceFile(ctx, path)
	if err != nil {
		return err
	}
	defer file.releaseLock()
	reportedNonce, err := p.readNonce(ctx)
	if err != nil {
		result := client.Result{Status: client.StatusRefused, Reason: client.GetFailureReason(err), Err: err}
		return p.printResult(result, buildResultOutput(result))
	}
	record := file.findOrAddRecord(p.chainID, p.transfer.Sender)
	nonce, preceding := record.chooseNonce(reportedNonce)
	for _, earlier := range preceding {
		p.client.SubmitAsync(earlier, client.SubmitOptions{Timeout: getRemainingTime(ctx)}, func(client.Result) {})
	}
	if len(preceding) >= maxUnresolvedCount {
		p.client.Submit(ctx, preceding[len(preceding)-1], client.SubmitOptions{})
		return fmt.Errorf("this payment was not sent: %s had %d transfers without a result, which were resent", path,
			len(preceding))
	}
	p.transfer.Nonce = nonce
	p.transfer.Sign(p.chainID, p.key)
	record.Unresolved = append(record.Unresolved, storedTransfer(p.transfer))
	if err := file.writeRecords(); err != nil {
		return fmt.Errorf("this payment was not sent: %w", err)
	}

	result := p.submitTransfer(ctx)
	if result.Status != client.StatusFinal && reportedNonce < record.ProvedNonce {
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"the nodes report the next nonce %d, but %s records %d; remove that file if the network restarted from its genesis",
			reportedNonce, path, record.ProvedNonce))
	}
	record.recordResult(result)
	// If the write fails, the transfer stays in the file and the next command resends it.
	if err := file.writeRecords(); err != nil && result.Status == client.StatusRefused {
		result.Status, result.Err = client.StatusUnknown, errors.Join(result.Err, err)
	}
	return p.reportResult(result)
}
