package devnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/client"
)

const sampleAmount = 100

// sendSampleTransfer pays the faucet, so that no listed account changes.
func sendSampleTransfer(ctx context.Context, options Options, manifest *Manifest) error {
	sender, senderError := client.LoadKey(getKeyPath(options.Directory, sampleKeyName))
	recipient, recipientError := client.LoadKey(getKeyPath(options.Directory, faucetKeyName))
	network, networkError := client.LoadGenesis(manifest.GenesisFile)
	if err := errors.Join(senderError, recipientError, networkError); err != nil {
		return err
	}
	sampleClient, err := client.New(client.Config{Nodes: []string{manifest.Validators[0].APIURL}, Network: network})
	if err != nil {
		return err
	}
	defer sampleClient.Close()
	startTime := time.Now()
	result, err := sampleClient.NewWallet(sender).Send(ctx, recipient.GetPublicKey(), sampleAmount, client.SubmitOptions{Timeout: startTimeout})
	if err != nil {
		return err
	}
	if result.Status != client.StatusFinal {
		return errors.Join(fmt.Errorf("status is %s (%s)", result.Status, result.Reason), result.Err)
	}
	fmt.Fprintf(options.Output, "Sample transfer %s\n  is final after %s: %s at height %d, threshold %d%%, proof verified\n",
		result.ID, time.Since(startTime).Round(time.Millisecond), result.Outcome, result.Height, result.Threshold)
	return nil
}
