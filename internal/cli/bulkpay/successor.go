package bulkpay

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/client"
)

// chainEndIndex is the RowIndex of a record that ends the transfers of one chain.
const chainEndIndex = math.MaxUint32

// chainEnd starts the last record of a move to a successor.
type chainEnd struct {
	// RowIndex is chainEndIndex.
	RowIndex uint32
	ChainID  client.Hash
	// PendingCount transfers were resolved with the seal. Copies of their records precede this one, followed by as many results.
	PendingCount uint32
}

// Predecessor is the exported chain whose balances the genesis of Config.Network has.
type Predecessor struct {
	ChainID client.Hash
	// ResolveTransfer returns the result that the export proves. It has StatusUnknown if only a node of that chain can prove one.
	ResolveTransfer func(client.Transfer) client.Result
}

// endChain assigns each transfer in records that has no ended chain yet to chainID.
func (j *journal) endChain(chainID client.Hash, records []record) {
	if j.endedChainIDs == nil {
		j.endedChainIDs = map[uint32]*client.Hash{}
	}
	for index := range records {
		if state := &records[index]; !isUnsigned(state) && !j.hasEndedChain(state) {
			j.endedChainIDs[state.RowIndex] = &chainID
		}
	}
}

// hasEndedChain reports whether state is final on an exported chain.
func (j *journal) hasEndedChain(state *record) bool {
	return !isUnsigned(state) && j.endedChainIDs[state.RowIndex] != nil
}

// getChainID returns the chain for which the transfer of state was signed.
func (j *journal) getChainID(state *record) client.Hash {
	return *cmp.Or(j.endedChainIDs[state.RowIndex], &j.header.Identity.ChainID)
}

// commitChainEnd atomically commits the appended records and makes successorID the chain of all later ones. No row of records may be pending.
func (j *journal) commitChainEnd(successorID client.Hash, records []record, pendingCount int) error {
	encoded, _ := binary.Append(nil, binary.BigEndian, chainEnd{chainEndIndex, j.header.Identity.ChainID, uint32(pendingCount)}) // Every field has a fixed size.
	j.uncommitted = append(append(j.uncommitted, encoded...), make([]byte, recordSize-len(encoded))...)
	j.endChain(j.header.Identity.ChainID, records)
	j.header.Identity.ChainID = successorID
	return j.commitRecords()
}

// findRevertibleEnd returns the last record if it moves the journal from one of acceptedIDs to another chain, which then has none of its transfers.
func (j *journal) findRevertibleEnd(acceptedIDs []client.Hash) *chainEnd {
	var end chainEnd
	if slices.Contains(acceptedIDs, j.header.Identity.ChainID) || j.readRecordsAt(j.header.RecordCount-1, &end) != nil ||
		end.RowIndex != chainEndIndex || !slices.Contains(acceptedIDs, end.ChainID) || 2*uint64(end.PendingCount) >= j.header.RecordCount {
		return nil
	}
	return &end
}

// restorePendingRecords discards the results that the seal gave before end, since an export at another height can give different ones.
func (j *journal) restorePendingRecords(end *chainEnd, records []record) error {
	pending := make([]record, end.PendingCount)
	if err := j.readRecordsAt(j.header.RecordCount-1-2*uint64(end.PendingCount), pending); err != nil {
		return err
	}
	for index := range pending {
		if int(pending[index].RowIndex) >= len(records) {
			return fmt.Errorf("a pending record has the row index %d, expected less than %d", pending[index].RowIndex, len(records))
		}
		j.replaceRecord(records, &pending[index])
		j.appendRecord(&pending[index])
	}
	return nil
}

// moveToSuccessor settles every pending transfer of the exported chain, so that the unpaid rows can be signed for Config.Network.
// It changes the journal only if all of them are final or can never execute.
func (j *Job) moveToSuccessor() error {
	pendingIndexes := j.selectRows(j.isPending)
	for _, index := range pendingIndexes {
		j.journal.appendRecord(&j.records[index])
	}
	var unknownIndexes []int
	for _, index := range pendingIndexes {
		result := j.Predecessor.ResolveTransfer(j.buildTransfer(index))
		if result.Threshold = j.Threshold; !j.recordResult(index, &result) {
			unknownIndexes = append(unknownIndexes, index)
		}
	}
	if len(unknownIndexes) > 0 {
		return fmt.Errorf("--seal lacks the results of %d rows, first of line %d, so nothing was sent; repeat the command without --seal, with the --genesis and "+
			"an archive --node of the exported chain. That run stores those results even if it fails for other rows. Then repeat this command",
			len(unknownIndexes), j.Rows[unknownIndexes[0]].Line)
	}
	if err := j.journal.commitChainEnd(j.Network.ChainID, j.records, len(pendingIndexes)); err != nil {
		return err
	}
	return j.registry.recordJournal()
}
