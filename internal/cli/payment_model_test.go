package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type nodeFault int

const (
	faultNone nodeFault = iota
	faultRefusal
	faultLostTransfer
	faultLostResult
	// With faultOwnSignature a node reports that the submitted signature was ordered, and with faultOtherSignature another valid one.
	faultOwnSignature
	faultOtherSignature
	faultCount
)

// modelBackend responds at once, so that no step depends on a timeout.
type modelBackend struct {
	*rpctest.Chain
	mutex    sync.Mutex
	fault    nodeFault
	nonceLag uint64
	// forged holds the transfer that the node reports for an id.
	forged map[client.Hash]transfer.Transfer
}

func (b *modelBackend) setFault(fault nodeFault, nonceLag uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.fault, b.nonceLag, b.forged = fault, nonceLag, map[client.Hash]transfer.Transfer{}
}

func (b *modelBackend) GetAccount(ctx context.Context, address client.Address) (api.Account, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	account, err := b.Chain.GetAccount(ctx, address)
	account.Nonce -= min(account.Nonce, b.nonceLag)
	return account, err
}

func (b *modelBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, signed := range request.Transfers {
		result := b.submitTransfer(ctx, signed)
		result.RequestIndex = index
		deliver([]api.Result{result})
	}
}

func (b *modelBackend) submitTransfer(ctx context.Context, signed transfer.Transfer) api.Result {
	// A client does not retry this reason at its only node.
	unknown, id := api.Result{Status: api.StatusUnknown, Reason: api.ReasonNoncePruned}, signed.ComputeID(b.Network.ChainID)
	if b.fault == faultRefusal {
		return api.Result{Status: api.StatusRefused, Reason: api.ReasonUnknownSender}
	}
	if b.fault != faultLostTransfer {
		b.Order(signed)
	}
	conflict := b.FindConflict(signed)
	if b.fault == faultLostTransfer || b.fault == faultLostResult || conflict == nil {
		return unknown
	}
	result, err := b.LookupTransfer(ctx, id, client.DefaultThreshold, true)
	if err != nil {
		return api.Result{Status: api.StatusRefused, Reason: api.ReasonStaleNonce, Conflict: conflict}
	}
	if b.fault == faultOtherSignature {
		(*client.Transfer)(&signed).SignRandomized(b.Network.ChainID, client.DeriveKey([32]byte(rpctest.DeriveKey("account", 0).ToEd25519())))
	}
	if b.fault != faultNone {
		b.forged[id], result.SignaturePrefix = signed, signed.GetSignaturePrefix()
	}
	return result
}

func (b *modelBackend) ReadBlock(ctx context.Context, height client.Height, threshold client.Percent, _ bool) (*api.Block, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	block, err := b.Chain.ReadBlock(ctx, height, threshold, true)
	for index := 0; err == nil && index < len(block.Entries); index++ {
		if forged, found := b.forged[block.Entries[index].ID]; found {
			block.Entries[index].Transfer = &forged
		}
	}
	return block, err
}

func (b *modelBackend) ReadPayload(ctx context.Context, height client.Height, threshold client.Percent) ([]byte, error) {
	block, err := b.ReadBlock(ctx, height, threshold, true)
	if err != nil {
		return nil, err
	}
	var transfers []transfer.Transfer
	for _, entry := range block.Entries {
		transfers = append(transfers, *entry.Transfer)
	}
	return rpctest.EncodePayload(transfers...), nil
}

// payFunction makes a new payment of 10 if retried is nil.
type payFunction func(retried *client.Transfer) client.Result

func (f *fixture) startModelNode() (backend *modelBackend, url string) {
	backend = &modelBackend{Chain: f.ledger}
	return backend, f.ledger.StartServer(f.t, rpc.Config{Backend: backend, Limits: rpc.Limits{RequestsPerSecond: 1_000_000}}).URL
}

func (f *fixture) buildCommandPayer(url, nonceFileSuffix string) payFunction {
	return func(retried *client.Transfer) client.Result {
		arguments := f.buildTransferArguments(url, "--json", "--timeout", "1m", "--nonce-file", f.keyPath+nonceFileSuffix)
		if retried != nil {
			arguments = append(arguments, "--nonce", fmt.Sprint(retried.Nonce))
		}
		text, err := f.runCommand(arguments...)
		var output resultOutput
		if json.Unmarshal([]byte(text), &output) != nil || output.Nonce == nil {
			f.t.Fatalf("the command printed %q with error %v, expected a result with a nonce", text, err)
		}
		return client.Result{Status: output.Status, Reason: output.Reason, Transfer: client.Transfer{Nonce: *output.Nonce}}
	}
}

func (f *fixture) buildWalletPayer(url string, restartsForEachCall bool) payFunction {
	network, err := client.ParseGenesis(f.ledger.Genesis)
	testutil.RequireNoError(f.t, err)
	connected, err := client.New(client.Config{Network: network, Nodes: []string{url}, RetryDelay: time.Millisecond})
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(connected.Close)
	var wallet *client.Wallet
	return func(retried *client.Transfer) client.Result {
		if wallet == nil || restartsForEachCall {
			wallet = connected.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
		}
		options := client.SubmitOptions{MaxRefusals: 1, Timeout: time.Minute}
		if retried != nil {
			return wallet.Submit(f.t.Context(), *retried, options)
		}
		result, err := wallet.Send(f.t.Context(), rpctest.DeriveKey("account", 1).GetPublicKey(), 10, options)
		testutil.RequireNoError(f.t, err)
		return result
	}
}

type modelPayment struct {
	pay                            payFunction
	transfer                       *client.Transfer
	wasUnknown, wasFinal, wasStale bool
}

// submitPayment checks the new result against the earlier ones.
func (p *modelPayment) submitPayment(t *testing.T) {
	result := p.pay(p.transfer)
	p.transfer = &result.Transfer
	switch {
	case result.Status == client.StatusFinal:
		p.wasFinal = true
	case result.Status == client.StatusUnknown:
		p.wasUnknown = true
	case result.Reason == client.ReasonStaleNonce:
		p.wasStale = true
	case p.wasUnknown || p.wasFinal:
		t.Errorf("nonce %d: a payment that may have been accepted is refused with %s", p.transfer.Nonce, result.Reason)
	}
	if p.wasFinal && p.wasStale {
		t.Errorf("nonce %d: a payment was both final and stale", p.transfer.Nonce)
	}
}

func TestReportedPaymentsEqualTheReceivedAmount(t *testing.T) {
	staleCount := 0
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			backend, url := f.startModelNode()
			programs := []payFunction{f.buildCommandPayer(url, ".first"), f.buildCommandPayer(url, ".second"), f.buildWalletPayer(url, false), f.buildWalletPayer(url, true)}
			var payments []*modelPayment
			for range 50 {
				backend.setFault(nodeFault(random.IntN(int(faultCount))), random.Uint64N(3))
				if len(payments) == 0 || random.IntN(2) == 0 {
					payments = append(payments, &modelPayment{pay: programs[random.IntN(len(programs))]})
					payments[len(payments)-1].submitPayment(t)
				} else {
					payments[random.IntN(len(payments))].submitPayment(t)
				}
			}
			backend.setFault(faultNone, 0)
			slices.SortStableFunc(payments, func(a, b *modelPayment) int { return cmp.Compare(a.transfer.Nonce, b.transfer.Nonce) })
			reportedAmount := uint64(0)
			for _, payment := range payments {
				switch payment.submitPayment(t); {
				case payment.wasFinal:
					reportedAmount += 10
				case payment.wasStale:
					staleCount++
				default:
					t.Errorf("nonce %d: an honest node left the payment undecided", payment.transfer.Nonce)
				}
			}
			f.expectPaidTotal(reportedAmount)
		})
	}
	if staleCount == 0 {
		t.Error("no two payments had one nonce")
	}
}

func expectStatus(t *testing.T, result client.Result, status client.Status, reason client.Reason) {
	t.Helper()
	if result.Status != status || result.Reason != reason {
		t.Errorf("the result is %s with reason %q, expected %s with reason %q", result.Status, result.Reason, status, reason)
	}
}

// runWithEachPayer gives a command, a wallet and a restarting wallet a fixture each.
func runWithEachPayer(t *testing.T, check func(t *testing.T, f *fixture, backend *modelBackend, pay payFunction)) {
	for index, name := range []string{"command", "wallet", "restarting wallet"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			backend, url := f.startModelNode()
			check(t, f, backend, []payFunction{f.buildCommandPayer(url, ".own"), f.buildWalletPayer(url, false), f.buildWalletPayer(url, true)}[index])
		})
	}
}

func TestRetryAfterALaterPaymentKeepsItsSignature(t *testing.T) {
	runWithEachPayer(t, func(t *testing.T, f *fixture, backend *modelBackend, pay payFunction) {
		backend.setFault(faultLostTransfer, 0)
		lost := pay(nil)
		backend.setFault(faultNone, 0)
		f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
		expectStatus(t, pay(nil), client.StatusFinal, "")
		expectStatus(t, pay(&lost.Transfer), client.StatusRefused, client.ReasonStaleNonce)
	})
}

func TestUndecidablePaymentStaysUnknown(t *testing.T) {
	runWithEachPayer(t, func(t *testing.T, f *fixture, backend *modelBackend, pay payFunction) {
		backend.setFault(faultLostTransfer, 0)
		lost := pay(nil)
		backend.setFault(faultNone, 0)
		f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--nonce", "0")...)
		for range 2 {
			expectStatus(t, pay(&lost.Transfer), client.StatusUnknown, client.ReasonNonceConflict)
		}
	})
}

func TestFalseSignatureDecidesNoPayment(t *testing.T) {
	runWithEachPayer(t, func(t *testing.T, f *fixture, backend *modelBackend, pay payFunction) {
		f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
		backend.setFault(faultOwnSignature, 1)
		expectStatus(t, pay(nil), client.StatusUnknown, client.ReasonInvalidProof)
		backend.setFault(faultOtherSignature, 0)
		expectStatus(t, pay(nil), client.StatusUnknown, client.ReasonInvalidProof)
		f.expectPaidTotal(20)
	})
}

func TestPossiblyAcceptedPaymentIsNeverRefused(t *testing.T) {
	runWithEachPayer(t, func(t *testing.T, _ *fixture, backend *modelBackend, pay payFunction) {
		backend.setFault(faultRefusal, 0)
		first := pay(nil)
		expectStatus(t, first, client.StatusRefused, client.ReasonUnknownSender)
		backend.setFault(faultLostResult, 0)
		expectStatus(t, pay(&first.Transfer), client.StatusUnknown, client.ReasonNoncePruned)
		for range 2 {
			backend.setFault(faultRefusal, 0)
			expectStatus(t, pay(&first.Transfer), client.StatusUnknown, client.ReasonUnknownSender)
			backend.setFault(faultNone, 0)
			expectStatus(t, pay(nil), client.StatusFinal, "")
		}
	})
}

func TestRetryOfAnEvictedPaymentIsUnknown(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+".own", func(file *nonceFile) {
		lost := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
		record := file.findOrAddRecord(f.ledger.Network.ChainID, lost.Sender)
		for ; lost.Nonce <= maxUnresolvedCount; lost.Nonce++ {
			record.Unresolved = append(record.Unresolved, buildStoredTransfer(lost))
			record.recordConsumedNonce(client.Result{Status: client.StatusRefused, Transfer: lost})
		}
	}))
	expectStatus(t, f.buildCommandPayer(f.url, ".own")(new(client.Transfer)), client.StatusUnknown, client.ReasonNonceConflict)
}

func TestGivenNonceWithoutARecordIsUnknownForARandomizedSignature(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	for range 2 {
		expectStatus(t, f.buildCommandPayer(f.url, ".other")(new(client.Transfer)), client.StatusUnknown, client.ReasonNonceConflict)
	}
}

func TestGivenNonceWithoutARecordReportsNoEqualPayment(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--nonce", "0")...)
	for range 2 {
		expectStatus(t, f.buildCommandPayer(f.url, ".other")(new(client.Transfer)), client.StatusUnknown, client.ReasonNonceConflict)
		f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--nonce", "0")...)
	}
	f.expectPaidTotal(10)
}

func TestGivenNonceBelowTheProvedNonceIsFinalOnlyForItsOwnFile(t *testing.T) {
	f := newFixture(t)
	payers := []payFunction{f.buildCommandPayer(f.url, ".first"), f.buildCommandPayer(f.url, ".second")}
	owners := []int{0, 0, 1, 0, 1, 1}
	for _, owner := range owners {
		expectStatus(t, payers[owner](nil), client.StatusFinal, "")
	}
	for nonce, owner := range owners {
		retried := &client.Transfer{Nonce: uint64(nonce)}
		expectStatus(t, payers[1-owner](retried), client.StatusUnknown, client.ReasonNonceConflict)
		expectStatus(t, payers[owner](retried), client.StatusFinal, "")
	}
}

func TestRefusedGivenNonceStaysUnknownAfterALaterPayment(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	backend, url := f.startModelNode()
	pay := f.buildCommandPayer(url, ".other")
	backend.setFault(faultRefusal, 0)
	expectStatus(t, pay(new(client.Transfer)), client.StatusRefused, client.ReasonUnknownSender)
	backend.setFault(faultNone, 0)
	expectStatus(t, pay(&client.Transfer{Nonce: 1}), client.StatusFinal, "")
	expectStatus(t, pay(new(client.Transfer)), client.StatusUnknown, client.ReasonNonceConflict)
}

func TestGivenNonceIsUnknownWithoutAProofOfItsSignature(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	backend, url := f.startModelNode()
	backend.setFault(faultOwnSignature, 0)
	expectStatus(t, f.buildCommandPayer(url, ".other")(new(client.Transfer)), client.StatusUnknown, client.ReasonInvalidProof)
}

func TestDeterministicRecordOfAnEarlierVersionIsFinal(t *testing.T) {
	f := newFixture(t)
	sent := f.ledger.SignTransfer(0, 0, 10)
	f.ledger.Order(sent)
	testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+".own", func(file *nonceFile) {
		file.findOrAddRecord(f.ledger.Network.ChainID, sent.Sender).beginAttempt(client.Transfer(sent))
	}))
	for range 2 {
		expectStatus(t, f.buildCommandPayer(f.url, ".own")(new(client.Transfer)), client.StatusFinal, "")
	}
}

func TestOwnNoncesMergeIntoBoundedRanges(t *testing.T) {
	var record nonceRecord
	for _, nonce := range []uint64{5, 3, 0, 4, 4, 7} {
		record.addOwnNonce(nonce)
	}
	if expected := []nonceRange{{0, 0}, {3, 5}, {7, 7}}; !slices.Equal(record.OwnNonces, expected) {
		t.Errorf("OwnNonces is %v, expected %v", record.OwnNonces, expected)
	}
	for index := range uint64(maxOwnRangeCount) {
		record.addOwnNonce(10 + 2*index)
	}
	if len(record.OwnNonces) != maxOwnRangeCount || record.isOwnNonce(7) || !record.isOwnNonce(10) {
		t.Errorf("OwnNonces has %d ranges from %v, expected %d from nonce 10", len(record.OwnNonces), record.OwnNonces[0], maxOwnRangeCount)
	}
}

func TestUnresolvedPaymentOfAnotherChainIsNotSignedAgain(t *testing.T) {
	f := newFixture(t)
	testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+".own", func(file *nonceFile) {
		lost := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
		file.findOrAddRecord(client.Hash{1}, lost.Sender).Unresolved = []storedTransfer{buildStoredTransfer(lost)}
	}))
	if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce-file", f.keyPath+".own", "--nonce", "0")...); err == nil {
		t.Errorf("the command printed %q, expected an error", output)
	}
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--nonce-file", f.keyPath+".own")...)
}

func TestGivenNonceWithoutAResultSurvivesALaterPayment(t *testing.T) {
	f := newFixture(t)
	testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+".own", func(file *nonceFile) {
		lost := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
		record := file.findOrAddRecord(client.Hash{1}, lost.Sender)
		record.beginAttempt(lost)
		record.recordConsumedNonce(client.Result{Status: client.StatusFinal, Transfer: client.Transfer(f.ledger.SignTransfer(0, 1, 10))})
	}))
	if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce-file", f.keyPath+".own", "--nonce", "0")...); err == nil {
		t.Errorf("the command printed %q, expected an error", output)
	}
}

func TestConflictOfALaterNonceLeavesAnEarlierPaymentFinal(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	f.expectJSON(true, formatLine(`{"nonce":1}`), f.buildTransferArguments(f.url, "--nonce-file", f.keyPath+".other")...)
	if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce", "1")...); err == nil {
		t.Fatalf("the command printed %q, expected a conflict", output)
	}
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--nonce", "0")...)
}
