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
)

const (
	// batchSize transfers share one commit of the journal.
	batchSize = 2048
	// maxOpenBatchCount keeps transfers from being signed so early that they expire in the client.
	maxOpenBatchCount = 8
	// maxPassCount limits how often one run signs a row whose transfers keep expiring.
	maxPassCount    = 4
	batchRetryDelay = 2 * time.Second
)

// Config describes a Job. Every field but the flags and Predecessor is required.
type Config struct {
	Client *client.Client
	// TrustingClient has SkipProofs. It looks up the recipients of amounts below the minimum balance, where a false response costs one fee.
	TrustingClient *client.Client
	Network        *client.Network
	Key            *client.Key
	Rows           []Row
	JournalPath    string
	// Predecessor allows a journal of that chain, which then moves to Network. It excludes an empty journal.
	Predecessor *Predecessor
	// CSVPath is the file of Rows, and StateDirectory holds the records of all payrolls of this user.
	CSVPath, StateDirectory string
	// IsRepeated allows the rows of a CSV file that an earlier journal has paid completely.
	IsRepeated bool
	// Threshold is raised to the one in the journal, unless ReplacesThreshold is set.
	ReplacesThreshold bool
	Threshold         client.Percent
	// Timeout limits each query, and the wait for the result of each transfer.
	Timeout time.Duration
	// ReportProgress receives the number of final rows after each batch. Calls are not concurrent.
	ReportProgress func(finalCount int)
}

// Job is one run over a CSV file. Each row has at most one transfer that can execute: a transfer is
// durable in the journal before it is sent, and is replaced only after its expiry is proved.
type Job struct {
	Config
	hasReachedNode atomic.Bool

	// mutex guards the remaining fields while batches are open.
	mutex    sync.Mutex
	journal  *journal
	registry *registry
	// records is indexed like Rows. A proved expiry clears the row's record.
	records []record
	// reasons has the rows whose last submission ended without a result.
	reasons    map[int]client.Reason
	finalCount int
}

// OpenJob locks and reads the journal. It fails if that is of other rows, another key or another chain,
// if it is an outdated copy, or if another journal has these payments.
func OpenJob(config Config) (*Job, error) {
	var predecessorIDs []client.Hash
	if config.Predecessor != nil {
		predecessorIDs = append(predecessorIDs, config.Predecessor.ChainID)
	}
	opened, records, err := openJournal(config.JournalPath, journalIdentity{
		ChainID: config.Network.ChainID, Sender: config.Key.GetPublicKey(), RowsHash: hashRows(config.Rows), RowCount: uint32(len(config.Rows)),
	}, predecessorIDs...)
	if err != nil {
		return nil, err
	}
	if !config.ReplacesThreshold {
		config.Threshold = max(config.Threshold, opened.header.Threshold)
	}
	opened.header.Threshold = config.Threshold
	job := &Job{Config: config, journal: opened, records: records, reasons: map[int]client.Reason{}}
	job.finalCount = len(job.selectRows(job.isFinal))
	if job.registry, err = openRegistry(&config, opened); err != nil {
		return nil, errors.Join(err, opened.closeFile())
	}
	isOfPredecessor := opened.header.Identity.ChainID != config.Network.ChainID
	if isOfPredecessor || len(job.selectRows(hasNoResult)) != 0 {
		err = job.registry.admitJournal(config.IsRepeated)
	}
	if config.Predecessor != nil && opened.isEmpty() && err == nil {
		err = fmt.Errorf("--seal continues a journal, but %s has no transfers; pass the --out of the interrupted run, or omit --seal if no run has sent these rows", config.JournalPath)
	}
	if isOfPredecessor && err == nil {
		err = job.moveToSuccessor()
	}
	if err != nil {
		return nil, errors.Join(err, job.Close())
	}
	return job, nil
}

// Close releases the journal.
func (j *Job) Close() error { return errors.Join(j.journal.closeFile(), j.registry.lock.Close()) }

// MarkFinished records that every row is final, and that the user has the results.
func (j *Job) MarkFinished() error { return j.registry.markFinished() }

// HasStarted reports whether any run may have sent a transfer.
func (j *Job) HasStarted() bool { return !j.journal.isEmpty() }

// isFinal holds at any threshold for a row of an exported chain, whose transfer would pay it again on the successor.
func (j *Job) isFinal(state *record) bool {
	return state.Threshold >= j.Threshold || j.journal.hasEndedChain(state)
}

func (j *Job) isPending(state *record) bool { return !isUnsigned(state) && !j.isFinal(state) }
func hasNoResult(state *record) bool        { return state.Threshold == 0 }
func isUnsigned(state *record) bool         { return state.ExpiresAt == 0 }

func (j *Job) selectRows(isSelected func(*record) bool) (indexes []int) {
	for index := range j.records {
		if isSelected(&j.records[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// PayRows resolves the stored transfers, and then checks and pays the remaining rows. It returns nil once every row is final.
func (j *Job) PayRows(ctx context.Context) error {
	if err := j.sendBatches(ctx, j.selectRows(j.isPending), j.resubmitBatch); err != nil {
		return err
	}
	for passCount := 0; ; passCount++ {
		indexes := j.selectRows(isUnsigned)
		if len(indexes) == 0 {
			return nil
		}
		if passCount == maxPassCount {
			return fmt.Errorf("the transfers of %d rows keep expiring", len(indexes))
		}
		indexes, err := j.checkRows(ctx, indexes)
		if err != nil {
			return err
		}
		if err := j.sendBatches(ctx, indexes, j.signAndSubmitBatch); err != nil {
			return err
		}
	}
}

// sendBatches starts no batch after one has failed, but lets the open ones reach their results.
func (j *Job) sendBatches(ctx context.Context, indexes []int, sendBatch func(context.Context, []int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxOpenBatchCount)
	for batch := range slices.Chunk(indexes, batchSize) {
		group.Go(func() error {
			if err := context.Cause(groupContext); err != nil {
				return err
			}
			return sendBatch(ctx, batch)
		})
	}
	if err := group.Wait(); err != nil {
		_ = j.journal.commitRecords() // A lost result is obtained again by the next run.
		return err
	}
	return j.journal.commitRecords()
}

func (j *Job) signAndSubmitBatch(ctx context.Context, indexes []int) error {
	wallet, transfers := j.Client.NewWallet(j.Key), make([]client.Transfer, 0, len(indexes))
	for _, index := range indexes {
		row := &j.Rows[index]
		signed, err := retryQuery(ctx, j, func(ctx context.Context) (client.Transfer, error) {
			return wallet.SignPayment(ctx, client.Payment{Recipient: row.Recipient, Amount: row.Amount, Reference: row.Reference.String()})
		})
		if err != nil {
			return fmt.Errorf("sign line %d: %w", row.Line, err)
		}
		transfers = append(transfers, signed)
	}
	if err := j.storeTransfers(indexes, transfers); err != nil {
		return fmt.Errorf("store the signed transfers: %w", err)
	}
	return j.submitBatch(ctx, indexes, transfers)
}

func (j *Job) storeTransfers(indexes []int, transfers []client.Transfer) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for position, index := range indexes {
		signed := &transfers[position]
		j.records[index] = record{RowIndex: uint32(index), PaymentID: signed.PaymentID, ExpiresAt: signed.ExpiresAt, MaxFee: signed.MaxFee}
		j.journal.appendRecord(&j.records[index])
	}
	if err := j.journal.commitRecords(); err != nil {
		return err
	}
	return j.registry.recordJournal()
}

// resubmitBatch sends the transfers of an earlier run. Ed25519 is deterministic, so they get the same signatures.
func (j *Job) resubmitBatch(ctx context.Context, indexes []int) error {
	transfers := make([]client.Transfer, len(indexes))
	for position, index := range indexes {
		transfers[position] = j.buildTransfer(index)
		transfers[position].Sign(j.Network.ChainID, j.Key)
	}
	return j.submitBatch(ctx, indexes, transfers)
}

// buildTransfer returns the row's stored transfer, without its signature.
func (j *Job) buildTransfer(index int) client.Transfer {
	row, state := &j.Rows[index], &j.records[index]
	return client.Transfer{
		Sender: j.Key.GetPublicKey(), Recipient: row.Recipient, Amount: row.Amount, Reference: row.Reference,
		PaymentID: state.PaymentID, ExpiresAt: state.ExpiresAt, MaxFee: state.MaxFee,
	}
}

// submitTransfers repeats a batch that a raised fee has made invalid or that no node had space for, until it expires or Timeout has passed.
func (j *Job) submitTransfers(ctx context.Context, transfers []client.Transfer) []client.Result {
	options, deadline := client.SubmitOptions{Threshold: j.Threshold, Timeout: j.Timeout}, time.Now().Add(j.Timeout)
	results := j.Client.SubmitMany(ctx, transfers, options)
	mustRepeat := func(result client.Result) bool {
		return result.Reason == client.ReasonFeeTooLow || result.Reason == client.ReasonOverloaded
	}
	for slices.ContainsFunc(results, mustRepeat) && time.Now().Before(deadline) {
		select {
		case <-ctx.Done():
			return results
		case <-time.After(batchRetryDelay):
			results = j.Client.SubmitMany(ctx, transfers, options)
		}
	}
	return results
}

// submitBatch sends stored transfers, and returns an error unless each is final or expired.
func (j *Job) submitBatch(ctx context.Context, indexes []int, transfers []client.Transfer) (err error) {
	results := j.submitTransfers(ctx, transfers)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for position, index := range indexes {
		result := &results[position]
		if !result.IsTerminal() {
			j.reasons[index] = result.Reason
		}
		switch {
		case j.recordResult(index, result):
		case err == nil && result.Reason == client.ReasonPruned:
			err = fmt.Errorf("the nodes have pruned the result of line %d; add an archive as --node", j.Rows[index].Line)
		case err == nil:
			err = errors.Join(fmt.Errorf("the transfer of line %d has no result at --threshold %d, for the reason %s", j.Rows[index].Line, j.Threshold, result.Reason), result.Err)
		}
	}
	j.ReportProgress(j.finalCount)
	return err
}

// recordResult appends the record for a final or expired result of the row at index. It reports whether result is one.
func (j *Job) recordResult(index int, result *client.Result) bool {
	state := &j.records[index]
	switch result.Status {
	case client.StatusFinal:
		state.Outcome, state.Threshold, state.Height, state.TimeMillis, state.Fee = result.Outcome, result.Threshold, result.Height, result.Time.UnixMilli(), result.Fee
		j.finalCount++
	case client.StatusExpired:
		*state = record{RowIndex: uint32(index)}
	default:
		return false
	}
	j.journal.appendRecord(state)
	return true
}

// GetResult returns what is known about the row at index. A row that is not final has StatusUnknown,
// even if it has no transfer, because a later run can pay it and be killed before it reports that.
func (j *Job) GetResult(index int) client.Result {
	state, result := &j.records[index], client.Result{Status: client.StatusUnknown, Reason: j.reasons[index]}
	if !isUnsigned(state) {
		result.Transfer = j.buildTransfer(index)
		result.ID = result.Transfer.ComputeID(j.journal.getChainID(state))
	}
	if j.isFinal(state) {
		result.Status, result.Outcome, result.Threshold, result.Height = client.StatusFinal, state.Outcome, state.Threshold, state.Height
		result.Time, result.Fee = time.UnixMilli(state.TimeMillis).UTC(), state.Fee
	}
	return result
}
