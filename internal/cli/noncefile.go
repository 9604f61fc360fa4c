package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	nonceFileVersion  = 1
	nonceFileSuffix   = ".nonces"
	maxNonceFileBytes = 4 << 20
)

// nonceFile is the part of a KEY.nonces file of an earlier release that names payments without a result.
type nonceFile struct {
	Version  int           `json:"version"`
	Accounts []nonceRecord `json:"accounts"`
}

// nonceRecord is the state of one account on one chain.
type nonceRecord struct {
	ChainID client.Hash `json:"chain_id"`
	// Unresolved were neither final nor refused. Released were refused or signed with --nonce, and
	// a node may have kept them. Duplicates have a consumed nonce, but no proof that they consumed it.
	Unresolved []client.Transfer `json:"unresolved"`
	Released   []client.Transfer `json:"released"`
	Duplicates []client.Transfer `json:"duplicates"`
}

// readNonceFile returns nil for a JSON object of another kind.
func readNonceFile(path string) (*nonceFile, error) {
	contents, err := fileio.ReadText(path, maxNonceFileBytes)
	if err != nil {
		return nil, err
	}
	var file nonceFile
	if err = fileio.ValidateJSON(contents); err == nil {
		err = json.Unmarshal(contents, &file)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is no valid payment file or nonce file: %w", path, err)
	case file.Accounts == nil:
		return nil, nil
	case file.Version != nonceFileVersion:
		return nil, fmt.Errorf("nonce file %s has version %d, expected %d", path, file.Version, nonceFileVersion)
	default:
		return &file, nil
	}
}

// resolveNonceFile prints the result of each payment that the file has no result for.
func (i *invocation) resolveNonceFile(ctx context.Context, connected *client.Client, network *client.Network, file *nonceFile) error {
	var failures []error
	activationNonces, paymentCount := map[client.Address]uint64{}, 0
	for _, record := range file.Accounts {
		for _, signed := range slices.Concat(record.Unresolved, record.Released, record.Duplicates) {
			paymentCount++
			result := client.Result{Status: client.StatusUnknown, Reason: reasonOtherChain,
				Err: fmt.Errorf("it is for chain %s, so resolve it at an archive of that chain", record.ChainID)}
			if record.ChainID == network.ChainID {
				result = i.resolveNonceTransfer(ctx, connected, network, &signed, activationNonces)
			}
			result.ID, result.Transfer = signed.ComputeID(record.ChainID), signed
			if err := i.printResult(result, buildTransferOutput(network, result)); !result.IsTerminal() {
				failures = append(failures, fmt.Errorf("transfer %s: %w", result.ID, err))
			}
		}
	}
	i.command.PrintErrf("the file has %s without a recorded result\n", formatCount(paymentCount, "payment"))
	return errors.Join(failures...)
}

// resolveNonceTransfer reports a transfer as expired if its nonce was unused when rules version 2 began, since no later
// block can order it. A used nonce takes the transfer's own proof. activationNonces caches the proved nonces.
func (i *invocation) resolveNonceTransfer(
	ctx context.Context, connected *client.Client, network *client.Network, signed *client.Transfer, activationNonces map[client.Address]uint64,
) client.Result {
	result, lookupErr := connected.LookupTransfer(ctx, signed.ComputeID(network.ChainID), i.getThreshold())
	if lookupErr == nil && result.Status == client.StatusFinal {
		return result
	}
	nonce, isCached := activationNonces[signed.Sender]
	if !isCached {
		var err error
		if nonce, err = connected.GetActivationNonce(ctx, signed.Sender); err != nil {
			return client.Result{Status: client.StatusUnknown, Reason: client.GetFailureReason(err), Err: errors.Join(err, lookupErr)}
		}
		activationNonces[signed.Sender] = nonce
	}
	if signed.Nonce >= nonce {
		return client.Result{Status: client.StatusExpired, Threshold: client.DefaultThreshold}
	}
	return client.Result{Status: client.StatusUnknown, Reason: client.ReasonPruned, Err: errors.Join(lookupErr, fmt.Errorf(
		"nonce %d was used, but no node proves this transfer; the sender's history at an archive shows which one used it", signed.Nonce))}
}
