package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
)

// reasonOrdered reports a transfer that the exported chain has ordered before the blocks of its seal.
const reasonOrdered client.Reason = "ordered"

const oldNodeAdvice = "run `bulrush resolve` with the --genesis and a --node of the exported chain"

// resolveWithLastSeal prints whether the exported chain ended without the transfer in the payment file at path.
func (i *invocation) resolveWithLastSeal(path, sealPath string) error {
	seal, err := i.loadLastSeal(sealPath)
	if err != nil {
		return err
	}
	record, err := client.NewFileStore(path).Load(i.command.Context())
	switch {
	case err != nil:
		return err
	case record == client.PaymentRecord{}:
		return fmt.Errorf("%s is missing or empty", path)
	case record.ChainID != seal.ChainID:
		return fmt.Errorf("%s is for chain %s, but the seal is for chain %s", path, record.ChainID, seal.ChainID)
	}
	result := resolveTransferWithSeal(seal, record.Transfer)
	return i.printResult(result, buildTransferOutput(&client.Network{ChainID: seal.ChainID}, result))
}

// resolveTransferWithSeal returns the result of a transfer of the seal's chain. It has no threshold.
func resolveTransferWithSeal(seal *proof.LastSeal, signed client.Transfer) client.Result {
	result := client.Result{ID: signed.ComputeID(seal.ChainID), Transfer: signed, Status: client.StatusUnknown}
	block, index := seal.FindOutcome(result.ID)
	switch isCovered, isOrdered := seal.LookupTransfer(signed.ExpiresAt, result.ID); {
	case block != nil:
		result.Status, result.Outcome, result.Height, result.Index = client.StatusFinal, block.Outcomes[index], block.Commit.Height, uint32(index)
		if block.Commit.IsExtended {
			result.Time, result.Fee = block.Commit.Time.ToTime(), seal.Fees[block.Commit.Epoch]
		}
	case !isCovered:
		result.Reason, result.Err = client.ReasonPruned, errors.New("a block before the export has sealed the transfer; "+oldNodeAdvice)
	case isOrdered:
		result.Reason, result.Err = reasonOrdered, errors.New("the exported chain has ordered the transfer; for its outcome, "+oldNodeAdvice)
	default:
		result.Status = client.StatusExpired
	}
	return result
}

// loadLastSeal reads the seal file at path, which the trusted genesis must cover.
func (i *invocation) loadLastSeal(path string) (*proof.LastSeal, error) {
	genesisPath := i.trust.findGenesisPath()
	if genesisPath == "" {
		return nil, errors.New("--seal needs --genesis or " + genesisVariable + ": the genesis.json of the exported chain's successor")
	}
	document, _, err := genesis.LoadDocument(genesisPath)
	if err != nil {
		return nil, err
	}
	if document.PredecessorSealRoot == (client.Hash{}) {
		return nil, fmt.Errorf("%s has no predecessor_seal_root, expected a genesis that was built from the export without --accept-risk", genesisPath)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--seal: %w", err)
	}
	defer file.Close()
	seal, err := proof.ReadLastSeal(file, document.PredecessorSealRoot, document.PredecessorCommit.Hash)
	if err != nil {
		return nil, fmt.Errorf("--seal %s: %w", path, err)
	}
	return seal, nil
}
