package main

import (
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A client that signs in advance resends its whole backlog after a failover. The load generator never does, since it signs at capacity.
func TestFloodOfExpiredTransfersAfterAFailoverIsSettledBesideNewPayments(t *testing.T) {
	testutil.RequireLongTests(t)
	const floodCount = 10_000
	w := newWorkspace(t)
	recipient := w.runCommand("keygen --out payee.key")
	_, manifest := w.startDevnet(4)
	nodes, payer := manifest.Validators, manifest.Accounts[1]
	key, err := keys.Load(payer.KeyFile)
	testutil.RequireNoError(t, err)
	network, err := client.LoadGenesis(manifest.GenesisFile)
	testutil.RequireNoError(t, err)
	address, err := network.ParseAddress(recipient)
	testutil.RequireNoError(t, err)
	w.requireTransfer(nodes[0].APIURL, payer.KeyFile, recipient, 5000)

	expiresAt, flood := uint64(time.Now().Unix()+1), make([]client.Transfer, floodCount)
	for index := range flood {
		signed := transfer.Transfer{Sender: payer.Address, Recipient: address, Amount: 1, PaymentID: uint64(index), ExpiresAt: expiresAt, MaxFee: network.Parameters.TransferFee}
		signed.Sign(manifest.ChainID, key)
		flood[index] = client.Transfer(signed)
	}
	time.Sleep(time.Until(flood[0].GetExpiryTime().Add(time.Second)))
	// Two further blocks take the block time past the expiry.
	w.requireTransfer(nodes[1].APIURL, payer.KeyFile, recipient, 10)
	w.requireTransfer(nodes[1].APIURL, payer.KeyFile, recipient, 10)
	killDevnetNode(t, nodes[0])

	floodClient, err := client.New(client.Config{Network: network, Nodes: []string{nodes[0].APIURL, nodes[1].APIURL, nodes[2].APIURL}})
	testutil.RequireNoError(t, err)
	defer floodClient.Close()
	var sender sync.WaitGroup
	sender.Go(func() {
		for _, result := range floodClient.SubmitMany(t.Context(), flood, client.SubmitOptions{Timeout: testTimeout}) {
			if result.Status != client.StatusExpired {
				t.Errorf("an expired transfer has the result %+v, expected a proved expiry", result)
				return
			}
		}
	})
	defer sender.Wait()
	stopLoad := startLoad(t, &manifest)
	w.requireTransfer(nodes[1].APIURL, payer.KeyFile, recipient, 7)
	sender.Wait()
	if count := len(stopLoad()); count < len(manifest.Accounts) {
		t.Errorf("%d new payments became final, expected one for each account", count)
	}
	w.waitForBalance(nodes[1].APIURL, recipient, 5027)
}
