package main

import (
	"errors"
	"net/http"
	"os/exec"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func TestTransferCommandReportsWhatWasPaid(t *testing.T) {
	w := newWorkspace(t)
	_, manifest := w.startDevnet(4)
	recipient := w.runCommand("keygen --out payee.key")
	nodes, keyFile := manifest.Validators, manifest.Accounts[0].KeyFile
	const format = "transfer --node %s --key %s --to %s --amount %d --timeout 1m"
	var commands sync.WaitGroup
	for _, node := range nodes {
		commands.Go(func() {
			if _, err := w.tryUntilAvailable(format, node.APIURL, keyFile, recipient, 4242); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	w.waitForBalance(nodes[0].APIURL, recipient, 4*4242)

	_, err := w.tryUntilAvailable(format, nodes[0].APIURL, keyFile, recipient, uint64(client.MaxAmount))
	if exit, found := errors.AsType[*exec.ExitError](err); !found || exit.ExitCode() != 3 {
		t.Errorf("the error of an overdraft is %v, expected exit status 3", err)
	}

	// A node that restarts without a quorum still returns the result that it reported.
	const storedFormat = format + " --payment-file paid.json"
	paid, err := w.tryJSONCommand(storedFormat, nodes[0].APIURL, keyFile, recipient, 77)
	testutil.RequireNoError(t, err)
	for _, node := range append(nodes, manifest.Archive) {
		killDevnetNode(t, node)
	}
	w.startNode(nodes[0].Home)
	w.waitForStatus(nodes[0].APIURL, "no_quorum", 0)
	resent, err := w.tryJSONCommand(storedFormat, nodes[0].APIURL, keyFile, recipient, 77)
	if err != nil || resent != paid {
		t.Errorf("the resend has result %+v and error %v, expected %+v", resent, err, paid)
	}
	w.requireFailure("refused: no_quorum", format, nodes[0].APIURL, keyFile, recipient, 77)
}

func TestObserverWithoutTheBlockDoesNotRefuseAPaidTransfer(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	_, _, payee := w.launchFundedNetwork()
	const format = "transfer --node %s --key payer.key --to %s --amount 5000 --payment-file paid.json"
	paid, err := w.tryJSONCommand(format, w.getURL(0), payee)
	testutil.RequireNoError(t, err)
	w.initializeHome("first", 4, "")
	observer := w.startNode(getHome("first", 4))
	w.waitForStatus(w.getURL(4), "observing", w.waitForStatus(w.getURL(0), "voting", 0).Era+3)
	w.stopProcess(observer)
	w.removeData(4, "blocks")
	w.startNode(getHome("first", 4))
	if status := w.waitForStatus(w.getURL(4), "observing", 0); status.EarliestHeight <= paid.Height {
		t.Fatalf("the observer's earliest height is %d, expected more than %d", status.EarliestHeight, paid.Height)
	}
	w.requireFailure("unknown: pruned", format, w.getURL(4), payee)
	w.runCommand(format, w.getURL(4)+","+w.getURL(0), payee)
}

func buildFullRequest(t *testing.T, manifest *devnet.Manifest, account devnet.Account, parameters *bulrushv1.GetTransferParametersResponse) *bulrushv1.SubmitRequest {
	key, err := keys.Load(account.KeyFile)
	testutil.RequireNoError(t, err)
	request := &bulrushv1.SubmitRequest{TimeoutMs: convert.ToMilliseconds(testTimeout)}
	for paymentID := range uint64(api.MaxSubmitCount) {
		signed := transfer.Transfer{
			Sender: account.Address, Recipient: manifest.Accounts[3].Address, Amount: 1,
			PaymentID: paymentID, ExpiresAt: parameters.GetExpiresAt(), MaxFee: parameters.GetFee(),
		}
		signed.Sign(manifest.ChainID, key)
		request.Transfers = append(request.Transfers, convert.EncodeTransfer(&signed))
	}
	return request
}

func TestConcurrentFullRequestsAreFinalOrRefused(t *testing.T) {
	_, manifest := newWorkspace(t).startDevnet(4)
	service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, manifest.Validators[0].APIURL)
	parameters, err := service.GetTransferParameters(t.Context(), connect.NewRequest(new(bulrushv1.GetTransferParametersRequest)))
	testutil.RequireNoError(t, err)
	var requests []*bulrushv1.SubmitRequest
	for _, account := range manifest.Accounts[:3] {
		requests = append(requests, buildFullRequest(t, &manifest, account, parameters.Msg))
	}
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() {
			response, err := service.Submit(t.Context(), connect.NewRequest(request))
			if err != nil {
				t.Error(err)
				return
			}
			for index, result := range response.Msg.GetResults() {
				if result.GetStatus() == string(api.StatusUnknown) {
					t.Errorf("transfer %d is unknown with reason %s", index, result.GetReason())
					return
				}
			}
		})
	}
	calls.Wait()
}
