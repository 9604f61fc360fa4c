package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
	// nonceFilePath is the value of --nonce-file.
	nonceFilePath string
	// nonceChainID is the value of --nonce-chain-id, or nil.
	nonceChainID       *client.Hash
	predecessorChainID client.Hash
	// readOnlyFile, if set, receives the updates instead of the nonce file, which is not writable.
	readOnlyFile *nonceFile
	// mayHaveEarlierAttempt is set if the file of recordNonceInUserFile had this nonce or a higher one before the command.
	mayHaveEarlierAttempt bool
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

// submitTransfer passes originKey to VerifyOrigin.
func (p *payment) submitTransfer(ctx context.Context, originKey *client.Key) client.Result {
	for {
		options := client.SubmitOptions{Threshold: p.getThreshold(), Timeout: getRemainingTime(ctx),
			MaxRefusals: len(p.nodes)}
		result := p.client.Submit(p.command.Context(), p.transfer, options)
		if result.Status != client.StatusRefused || !isWorthRetrying(ctx, result.Reason) {
			return p.client.VerifyOrigin(ctx, result, originKey)
		}
		time.Sleep(retryDelay)
	}
}

func (p *payment) reportResult(result client.Result) error {
	output := buildResultOutput(result)
	output.Nonce = &p.transfer.Nonce
	switch {
	case isNonceConsumed(result):
	case result.Reason == client.ReasonNoncePruned:
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"it may be paid, in a block that the nodes have pruned; repeat the command with --nonce %d at an archive node",
			p.transfer.Nonce))
	case result.Status == client.StatusUnknown:
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"it may still become final; to retry without paying twice, repeat the command with --nonce %d", p.transfer.Nonce))
	case result.Status == client.StatusRefused && result.Reason.IsRetryable():
		result.Err = errors.Join(result.Err, fmt.Errorf("to retry without paying twice, repeat the command with --nonce %d", p.transfer.Nonce))
	}
	return p.printResult(result, output)
}

// updateRecord applies update to the sender's record in the nonce file.
func (p *payment) updateRecord(ctx context.Context, update func(*nonceRecord)) error {
	return p.updateFile(ctx, func(file *nonceFile) { update(file.findOrAddRecord(p.chainID, p.transfer.Sender)) })
}

// checkOtherChains returns an error if the payment may have been made on another chain. An export carries its effect into
// a new genesis, where signing it again would pay twice, and stale_nonce would permit that. No record of the current chain
// is an exception: the arguments do not show which of two equal payments the command retries.
func (p *payment) checkOtherChains(file *nonceFile) error {
	for _, record := range file.Accounts {
		if record.ChainID != p.chainID && record.Address == p.transfer.Sender && record.mayBeApplied(p.transfer) {
			return fmt.Errorf("by %s, this payment may have been made on chain %s. If it is a payment of the current chain, keep --nonce and "+
				"pass a new --nonce-file; omitting --nonce could pay twice. If it is one of that other chain, look up transfer %s at an archive "+
				"of that chain, and make a new payment only if it was not applied",
				file.path, record.ChainID, p.transfer.ComputeID(record.ChainID))
		}
	}
	return nil
}

// checkNonceChain returns an error if --nonce may have been chosen for another chain, although no file shows that.
// Only --nonce-chain-id or record, that of the current chain, distinguishes a payment from the retry of one before an export.
func (p *payment) checkNonceChain(record *nonceRecord) error {
	describeLookup := func(chainID client.Hash) string {
		return fmt.Sprintf("look up transfer %s at an archive of chain %s, and make a new payment only if it was not applied", p.transfer.ComputeID(chainID), chainID)
	}
	switch {
	case p.nonceChainID != nil && *p.nonceChainID != p.chainID:
		return fmt.Errorf("--nonce-chain-id is not the current chain %s; %s", p.chainID, describeLookup(*p.nonceChainID))
	case p.nonceChainID == nil && p.predecessorChainID != client.Hash{} && !record.hasPayment(p.transfer):
		return fmt.Errorf("the genesis is an export, which may include this payment. If it was first attempted on chain %s, %s. "+
			"If on an earlier chain, pass that chain's id as --nonce-chain-id to get the transfer id. "+
			"If it is a payment of the current chain, keep --nonce and add --nonce-chain-id %s",
			p.predecessorChainID, describeLookup(p.predecessorChainID), p.chainID)
	}
	return nil
}

func (p *payment) updateFile(ctx context.Context, update func(*nonceFile)) (err error) {
	if p.readOnlyFile != nil {
		update(p.readOnlyFile)
		return nil
	}
	if p.nonceFilePath == "" {
		if p.nonceFilePath, err = getDefaultNonceFilePath(p.trust.keyPath); err != nil {
			return err
		}
	}
	return updateNonceFile(ctx, p.nonceFilePath, update)
}

func (p *payment) getUserFilePath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "bulrush", p.transfer.Sender.String()+nonceFileSuffix), err
}

// checkUserFile applies checkUserRecords to the file of recordNonceInUserFile, if the user has one.
func (p *payment) checkUserFile() error {
	path, pathErr := p.getUserFilePath()
	if pathErr == nil && !isUserFileAbsent(path) {
		file, err := readNonceFile(path)
		if err != nil {
			return fmt.Errorf("%w; it may record this payment, so make it readable or pass --nonce-file", err)
		}
		return p.checkUserRecords(file)
	}
	return nil
}

// checkUserRecords is checkOtherChains for the file of recordNonceInUserFile. It also sets mayHaveEarlierAttempt.
func (p *payment) checkUserRecords(file *nonceFile) error {
	p.mayHaveEarlierAttempt = p.transfer.Nonce < file.findOrAddRecord(p.chainID, p.transfer.Sender).EvictedNonce
	return p.checkOtherChains(file)
}

// isUserFileAbsent reports whether path, a result of getUserFilePath, does not exist or is in a home
// directory without search permission, as for a service that inherits the $HOME of another user.
func isUserFileAbsent(path string) bool {
	_, fileErr := os.Stat(path)
	_, configDirectoryErr := os.Lstat(filepath.Dir(filepath.Dir(path)))
	return errors.Is(fileErr, fs.ErrNotExist) || errors.Is(fileErr, syscall.ENOTDIR) || errors.Is(configDirectoryErr, fs.ErrPermission)
}

// recordNonceInUserFile applies checkUserRecords to a file in the user's configuration directory, which
// holds the highest nonce per chain of the payments that a read-only nonce file cannot record.
func (p *payment) recordNonceInUserFile(ctx context.Context) error {
	path, err := p.getUserFilePath()
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	var otherChainErr error
	if err == nil {
		err = updateNonceFile(ctx, path, func(file *nonceFile) {
			if otherChainErr = p.checkUserRecords(file); otherChainErr == nil {
				record := file.findOrAddRecord(p.chainID, p.transfer.Sender)
				record.EvictedNonce = max(record.EvictedNonce, p.transfer.Nonce+1)
			}
		})
	}
	if err != nil {
		return fmt.Errorf("no file can record this payment, so pass a writable --nonce-file: %w", err)
	}
	return otherChainErr
}

func isNonceConsumed(result client.Result) bool {
	return result.Status == client.StatusFinal || result.ConflictID != client.Hash{}
}

// recordResult changes the refusal of a payment that may have been accepted, or that the next command resends, to unknown.
// It has a timeout of its own, because the submission may have used up that of the command.
func (p *payment) recordResult(result *client.Result, hasGivenNonce bool) {
	ctx, cancel := p.createTimeoutContext()
	defer cancel()
	if isNonceConsumed(*result) {
		// After a failure the transfer stays in the file, which is safe.
		_ = p.updateRecord(ctx, func(record *nonceRecord) { record.recordConsumedNonce(*result) })
	} else if result.Status == client.StatusRefused {
		mayBeAccepted := false
		err := p.updateRecord(ctx, func(record *nonceRecord) { mayBeAccepted = record.recordRefusal(p.transfer, hasGivenNonce) })
		if result.Err = errors.Join(result.Err, err); mayBeAccepted || p.mayHaveEarlierAttempt || err != nil {
			result.MarkPossiblyAccepted()
		}
	}
}

// payWithGivenNonce records the transfer, so that no later payment takes its id. It only reads
// a default nonce file that it cannot write, because no command without --nonce can use that file.
func (p *payment) payWithGivenNonce(ctx context.Context) error {
	p.transfer.SignPossibleRetry(p.chainID, p.key)
	isDefaultPath, isUnresolved := p.nonceFilePath == "", false
	// Without a key, another signature in the block is never stale_nonce: it may be an attempt that the file does not record.
	var originKey *client.Key
	var preceding []client.Transfer
	var otherChainErr error
	beginAttempt := func(file *nonceFile) {
		if otherChainErr = p.checkOtherChains(file); otherChainErr == nil && isDefaultPath {
			otherChainErr = p.checkUserFile()
		}
		record := file.findOrAddRecord(p.chainID, p.transfer.Sender)
		if otherChainErr = cmp.Or(otherChainErr, p.checkNonceChain(record)); otherChainErr != nil {
			return
		}
		if stored := record.beginAttempt(p.transfer); stored != nil {
			if p.transfer = stored.toTransfer(); !stored.HasGivenNonce {
				originKey = p.key
			}
		} else if record.isOwnNonce(p.transfer.Nonce) {
			// The id, if it is final, is that of the file's payment. VerifyOrigin accepts the deterministic signature for the id.
			p.transfer.Sign(p.chainID, p.key)
			originKey = p.key
		}
		preceding, isUnresolved = p.listPreceding(record, record.ProvedNonce), findTransfer(record.Unresolved, p.transfer) >= 0
	}
	err := p.updateFile(ctx, beginAttempt)
	if isDefaultPath && (errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EROFS)) {
		if p.readOnlyFile, err = readNonceFile(p.nonceFilePath); err == nil {
			if beginAttempt(p.readOnlyFile); otherChainErr == nil {
				err = p.recordNonceInUserFile(ctx)
			}
		} else {
			err = fmt.Errorf("%w; it may record this payment, so make it readable or pass another --nonce-file", err)
		}
	}
	if err = errors.Join(otherChainErr, err); err != nil && !isUnresolved {
		return fmt.Errorf("this command sent nothing: %w", err)
	}
	p.submitPreceding(ctx, preceding)
	result := p.submitTransfer(ctx, originKey)
	if result.Status == client.StatusRefused && result.Reason == client.ReasonUnknownSender {
		// The nodes may lack the block that funded the sender. readNonce waits for every block that was final before it.
		if _, err := p.readNonce(ctx); err == nil && getRemainingTime(ctx) > 2*retryDelay {
			result = p.submitTransfer(ctx, originKey)
		}
	}
	p.recordResult(&result, true)
	return p.reportResult(result)
}

// payWithNextNonce holds the lock of the key file until the result is known.
// The transfer is in the nonce file before it is sent, so a killed command keeps its nonce.
func (p *payment) payWithNextNonce(ctx context.Context) error {
	releaseKeyFile, err := lockKeyFile(ctx, p.trust.keyPath)
	if err != nil {
		return fmt.Errorf("this payment was not sent: %w", err)
	}
	defer releaseKeyFile()
	reportedNonce, err := p.readNonce(ctx)
	if err != nil {
		result := client.Result{Status: client.StatusRefused, Reason: client.GetFailureReason(err),
			Err: fmt.Errorf("this payment was not signed, so repeat the command without --nonce: %w", err)}
		if ctx.Err() != nil && result.Reason == client.ReasonUnreachable {
			result.Reason = client.ReasonTimeout
		}
		return p.printResult(result, buildResultOutput(result))
	}
	var preceding []client.Transfer
	var provedNonce uint64
	err = p.updateRecord(ctx, func(record *nonceRecord) {
		provedNonce, preceding = record.ProvedNonce, p.signNextTransfer(record, reportedNonce)
	})
	isSigned := len(preceding) < maxUnresolvedCount
	if errors.Is(err, errWriteUncertain) && isSigned {
		return p.reportResult(client.Result{ID: p.transfer.ComputeID(p.chainID), Status: client.StatusUnknown, Reason: client.ReasonCanceled, Err: err})
	} else if err != nil {
		return fmt.Errorf("this payment was not sent: %w", err)
	}
	p.submitPreceding(ctx, preceding)
	if !isSigned {
		p.client.Submit(ctx, preceding[len(preceding)-1], client.SubmitOptions{})
		return fmt.Errorf("this payment was not sent: %s had %d transfers without a result, which were resent", p.nonceFilePath,
			len(preceding))
	}

	result := p.submitTransfer(ctx, p.key)
	if result.Status != client.StatusFinal && reportedNonce < provedNonce {
		result.Err = errors.Join(result.Err, fmt.Errorf(
			"the nodes report the next nonce %d, but %s records %d; remove that file if the network restarted from its genesis",
			reportedNonce, p.nonceFilePath, provedNonce))
	}
	p.recordResult(&result, false)
	return p.reportResult(result)
}

// signNextTransfer returns the transfers that must precede the payment, in ascending order of nonce.
// Unless there are maxUnresolvedCount of them, it signs the payment and adds it to record.
func (p *payment) signNextTransfer(record *nonceRecord, reportedNonce uint64) []client.Transfer {
	firstNonce := max(reportedNonce, record.ProvedNonce)
	record.chooseNonce(&p.transfer, firstNonce)
	preceding := p.listPreceding(record, firstNonce)
	if len(preceding) < maxUnresolvedCount {
		p.transfer.SignRandomized(p.chainID, p.key)
		record.Unresolved = append(record.Unresolved, buildStoredTransfer(p.transfer))
	}
	return preceding
}

// listPreceding returns the transfers from firstNonce on that the payment waits for, in ascending order of nonce:
// the unresolved ones, and a transfer of 1 to the sender for each nonce that chooseNonce skipped. The caller must send them.
func (p *payment) listPreceding(record *nonceRecord, firstNonce uint64) (preceding []client.Transfer) {
	for index := range record.Unresolved {
		if stored := &record.Unresolved[index]; firstNonce <= stored.Nonce && stored.Nonce < p.transfer.Nonce {
			stored.AttemptCount++ // The command that signed it may still be running, and must not report a refusal.
			preceding = append(preceding, stored.toTransfer())
		}
	}
	for _, nonce := range record.SkippedNonces {
		if !record.isReserved(nonce) {
			filler := client.Transfer{Sender: p.transfer.Sender, Recipient: p.transfer.Sender, Amount: 1, Nonce: nonce}
			filler.Sign(p.chainID, p.key)
			preceding = append(preceding, filler)
		}
	}
	slices.SortFunc(preceding, func(a, b client.Transfer) int { return cmp.Compare(a.Nonce, b.Nonce) })
	return slices.DeleteFunc(preceding, func(earlier client.Transfer) bool {
		return earlier.Nonce < firstNonce || earlier.Nonce >= p.transfer.Nonce
	})
}

func (p *payment) submitPreceding(ctx context.Context, preceding []client.Transfer) {
	for _, earlier := range preceding {
		p.client.SubmitAsync(earlier, client.SubmitOptions{Timeout: getRemainingTime(ctx)}, func(client.Result) {})
	}
}
