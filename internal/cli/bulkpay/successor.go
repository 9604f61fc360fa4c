package bulkpay

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bulrush-network/bulrush/client"
)

// chainEndIndex is the RowIndex of a record that ends the transfers of one chain. The id of that chain follows it.
const chainEndIndex = math.MaxUint32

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
func (j *journal) commitChainEnd(successorID client.Hash, records []record) error {
	encoded := append(binary.BigEndian.AppendUint32(nil, chainEndIndex), j.header.Identity.ChainID[:]...)
	j.uncommitted = append(append(j.uncommitted, encoded...), make([]byte, recordSize-len(encoded))...)
	j.endChain(j.header.Identity.ChainID, records)
	j.header.Identity.ChainID = successorID
	return j.commitRecords()
}

// moveToSuccessor settles every pending transfer of the exported chain, so that the unpaid rows can be signed for Config.Network.
// It changes the journal only if all of them are final or can never execute.
func (j *Job) moveToSuccessor() error {
	var unknownIndexes []int
	for _, index := range j.selectRows(j.isPending) {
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
	if err := j.journal.commitChainEnd(j.Network.ChainID, j.records); err != nil {
		return err
	}
	return j.registry.recordJournal()
}
