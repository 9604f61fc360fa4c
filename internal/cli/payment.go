package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/client"
)

const retryDelay = 250 * time.Millisecond

// payment is one run of the transfer command.
type payment struct {
	*invocation
	client  *client.Client
	network *client.Network
	wallet  *client.Wallet
	request client.Payment
	// filePath is the value of --payment-file.
	filePath string
}

// getRemainingTime returns the time until the deadline of ctx, which is positive even after it.
func getRemainingTime(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(time.Until(deadline), time.Millisecond)
}

func hasTimeForRetry(ctx context.Context) bool {
	return ctx.Err() == nil && getRemainingTime(ctx) > 2*retryDelay
}

// shouldRetry reports whether the cause of reason ends by itself and ctx leaves time for another attempt.
func shouldRetry(ctx context.Context, reason client.Reason) bool {
	switch reason {
	case client.ReasonCatchingUp, client.ReasonOverloaded, client.ReasonNotYetValid, client.ReasonUpgrading:
		return hasTimeForRetry(ctx)
	default:
		return false
	}
}

func (p *payment) buildOptions(ctx context.Context) client.SubmitOptions {
	return client.SubmitOptions{Threshold: p.getThreshold(), Timeout: getRemainingTime(ctx), MaxRefusals: len(p.nodes)}
}

// runPayment pays recipientText and prints the result.
func (p *payment) runPayment(ctx context.Context, recipientText string) (err error) {
	if p.request.Recipient, err = p.network.ParseAddress(recipientText); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	if err := client.ValidateAddress(p.request.Recipient); err != nil {
		return fmt.Errorf("--to: no key has this address: %w", err)
	}
	if err := p.request.Validate(p.network.Parameters); err != nil {
		return err
	}
	for {
		result, err := p.sendPayment(ctx, recipientText)
		switch {
		case err == nil:
			return p.reportResult(p.retryTransfer(ctx, result))
		case errors.Is(err, client.ErrUnknownRecipient), !errors.Is(err, client.ErrNoBlockTime) && !errors.Is(err, errRecipientQuery):
			return err
		case !shouldRetry(ctx, client.GetFailureReason(err)):
			result = client.Result{Status: client.StatusRefused, Reason: client.GetFailureReason(err), Err: fmt.Errorf("nothing was signed: %w", err)}
			if ctx.Err() != nil && result.Reason == client.ReasonUnreachable {
				result.Reason = client.ReasonTimeout
			}
			return p.printResult(result, buildResultOutput(result))
		}
		time.Sleep(retryDelay)
	}
}

var errRecipientQuery = errors.New("--to")

// sendPayment returns an error only if it has left no transfer that can execute.
func (p *payment) sendPayment(ctx context.Context, recipientText string) (client.Result, error) {
	var stored client.PaymentRecord
	store := client.NewFileStore(p.filePath)
	if p.filePath != "" {
		var err error
		if stored, err = store.Load(ctx); err != nil {
			return client.Result{}, err
		}
	}
	// The first run has checked the recipient of a stored transfer.
	if stored == (client.PaymentRecord{}) {
		if _, err := p.client.ResolveRecipient(ctx, recipientText); err != nil {
			return client.Result{}, fmt.Errorf("%w: %w", errRecipientQuery, err)
		}
	}
	// The options hold the deadline, so that its end is reported as a timeout and not as a cancellation.
	if p.filePath == "" {
		return p.wallet.SendPayment(p.command.Context(), p.request, p.buildOptions(ctx))
	}
	result, err := p.wallet.SendStoredPayment(p.command.Context(), store, p.request, p.buildOptions(ctx))
	if err != nil || result.IsTerminal() {
		return result, err
	}
	// Every retry needs the file's threshold, which an earlier or a concurrent run may have chosen.
	if stored, err = store.Load(p.command.Context()); err == nil {
		p.threshold = max(p.threshold, uint64(stored.Threshold))
	} else {
		result = client.Result{Status: client.StatusUnknown, ID: result.ID, Transfer: result.Transfer, Err: err}
	}
	return result, nil
}

// retryTransfer resends the transfer of result after each refusal that ends by itself.
func (p *payment) retryTransfer(ctx context.Context, result client.Result) client.Result {
	for !result.IsTerminal() && (shouldRetry(ctx, result.Reason) || p.isRefusalOutdated(ctx, result)) {
		time.Sleep(retryDelay)
		mayBeAccepted := result.Status == client.StatusUnknown
		if result = p.client.Submit(p.command.Context(), result.Transfer, p.buildOptions(ctx)); mayBeAccepted && !result.IsTerminal() {
			result.Status = client.StatusUnknown
		}
	}
	return result
}

// isRefusalOutdated reports whether a proved read has the funds that a node has missed, as one does that lacks the latest block.
func (p *payment) isRefusalOutdated(ctx context.Context, result client.Result) bool {
	if result.Reason != client.ReasonUnknownSender && result.Reason != client.ReasonInsufficientFunds {
		return false
	}
	account, err := p.client.GetAccount(ctx, result.Transfer.Sender)
	return err == nil && account.SpendableBalance >= result.Transfer.Amount+result.Transfer.MaxFee && hasTimeForRetry(ctx)
}

// reportResult adds the way to obtain a terminal result.
func (p *payment) reportResult(result client.Result) error {
	if !result.IsTerminal() {
		advice := "repeat the command"
		if p.filePath == "" {
			record := client.PaymentRecord{ChainID: p.network.ChainID, Threshold: p.getThreshold(), Transfer: result.Transfer}
			advice = fmt.Sprintf("save the next line as FILE, and repeat the command with --payment-file FILE\n%s", record.EncodeFile())
		}
		if result.Reason == client.ReasonPruned {
			advice = "add an archive as --node, and " + advice
		}
		result.Err = errors.Join(result.Err, fmt.Errorf("a block before %s may hold it; to retry without paying twice, %s",
			result.Transfer.GetExpiryTime().Format(time.RFC3339), advice))
	}
	return p.printResult(result, buildTransferOutput(p.network, result))
}
