package bulkpay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	maxConcurrentQueries = 8
	retryDelay           = 250 * time.Millisecond
)

// retryQuery repeats query until Config.Timeout. Until one has succeeded, it reports a wrong URL or chain at once.
func retryQuery[T any](ctx context.Context, j *Job, query func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	for {
		value, err := query(ctx)
		if err == nil {
			j.hasReachedNode.Store(true)
			return value, nil
		}
		reason := client.GetFailureReason(err)
		if !j.hasReachedNode.Load() && !errors.Is(err, client.ErrStale) && (reason == client.ReasonUnreachable || reason == client.ReasonInvalidProof) {
			return value, err
		}
		select {
		case <-ctx.Done():
			return value, err
		case <-time.After(retryDelay):
		}
	}
}

// checkFunds requires that no transfer of the job is pending, so that the balance reflects each final row.
func (j *Job) checkFunds(account client.Account, indexes []int) error {
	var totalAmount uint64
	for _, index := range indexes {
		totalAmount += j.Rows[index].Amount
	}
	fee, rowCount := j.Network.Parameters.TransferFee, uint64(len(indexes))
	if totalAmount > account.SpendableBalance || fee > (account.SpendableBalance-totalAmount)/rowCount {
		return fmt.Errorf("insufficient funds: the unpaid rows need %d plus %d in fees, but %s can spend %d",
			totalAmount, fee*rowCount, j.Network.FormatAddress(j.Key.GetPublicKey()), account.SpendableBalance)
	}
	return nil
}

func (j *Job) needsAccount(row *Row) bool {
	return row.isHex || row.Amount < j.Network.Parameters.MinimumBalance
}

// listQueries returns the distinct recipients that need an account, either those in hex or the others.
func (j *Job) listQueries(indexes []int, isHex bool) (addresses []client.Address) {
	isListed := map[client.Address]bool{}
	for _, index := range indexes {
		if row := &j.Rows[index]; j.needsAccount(row) && row.isHex == isHex && !isListed[row.Recipient] {
			addresses, isListed[row.Recipient] = append(addresses, row.Recipient), true
		}
	}
	return addresses
}

// findMissingAccounts queries the recipients that need an account, in order, until maxErrorCount lack one that no row creates.
// An address without a checksum needs a proof.
func (j *Job) findMissingAccounts(ctx context.Context, indexes []int, isCreated map[client.Address]bool) (map[client.Address]bool, error) {
	var mutex sync.Mutex
	var errorCount atomic.Int64
	isMissing := map[client.Address]bool{}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentQueries)
	for isHex, reader := range map[bool]*client.Client{true: j.Client, false: j.TrustingClient} {
		for addresses := range slices.Chunk(j.listQueries(indexes, isHex), api.MaxAccountQueryCount) {
			group.Go(func() error {
				if groupContext.Err() != nil || errorCount.Load() >= maxErrorCount {
					return nil
				}
				exists, err := retryQuery(groupContext, j, func(ctx context.Context) ([]bool, error) { return reader.HasAccounts(ctx, addresses) })
				if err != nil {
					return fmt.Errorf("look up the recipients: %w", err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for position, address := range addresses {
					if !exists[position] {
						isMissing[address] = true
					}
					if !exists[position] && !isCreated[address] {
						errorCount.Add(1)
					}
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return isMissing, context.Cause(ctx)
}

// checkRows checks the rows at indexes against the chain's state, and returns those that can be sent now.
// A row that needs the account which another row creates waits for the next pass, because transfers have no order.
func (j *Job) checkRows(ctx context.Context, indexes []int) (readyIndexes []int, _ error) {
	sender, err := retryQuery(ctx, j, func(ctx context.Context) (client.Account, error) {
		return j.Client.GetAccount(ctx, j.Key.GetPublicKey())
	})
	if err != nil {
		return nil, fmt.Errorf("read the sender's balance: %w", err)
	}
	// isCreated has only the recipients that need an account, so that it stays small for most large files.
	isCreated := map[client.Address]bool{}
	for _, index := range indexes {
		if row := &j.Rows[index]; j.needsAccount(row) {
			isCreated[row.Recipient] = false
		}
	}
	for _, index := range indexes {
		row := &j.Rows[index]
		if _, isNeeded := isCreated[row.Recipient]; isNeeded && !j.needsAccount(row) {
			isCreated[row.Recipient] = true
		}
	}
	isMissing, err := j.findMissingAccounts(ctx, indexes, isCreated)
	if err != nil {
		return nil, err
	}
	var problems rowErrors
	for _, index := range indexes {
		row := &j.Rows[index]
		if !j.needsAccount(row) || !isMissing[row.Recipient] {
			readyIndexes = append(readyIndexes, index)
		} else if !isCreated[row.Recipient] && !problems.addError(j.describeMissingAccount(row)) {
			break
		}
	}
	return readyIndexes, errors.Join(problems.joinErrors(), j.checkFunds(sender, indexes))
}

func (j *Job) describeMissingAccount(row *Row) error {
	if row.isHex {
		return fmt.Errorf("line %d: %s has no account: %w", row.Line, row.Recipient, client.ErrUnknownRecipient)
	}
	return fmt.Errorf("line %d: amount is %d, but %s has no account, and creating one takes at least %d",
		row.Line, row.Amount, j.Network.FormatAddress(row.Recipient), j.Network.Parameters.MinimumBalance)
}
