package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// addPredecessor makes the genesis of ledger that of an exported chain's successor. The chain id stays the same.
func addPredecessor(ledger *rpctest.Chain) {
	ledger.Genesis = bytes.Replace(ledger.Genesis, []byte("{"), fmt.Appendf(nil, `{"predecessor_chain_id":"%s",`, Hash{7}), 1)
}

func readFirstDepositPage(ctx context.Context, client *Client, selected DepositRange) (DepositPage, error) {
	for page, err := range client.StreamDeposits(ctx, selected) {
		return page, err
	}
	return DepositPage{}, errors.New("the stream is empty")
}

func TestPositionOfAnotherChainIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 4)
		first, _ := startClient(t, ledger, Config{}, nil)
		addPredecessor(ledger)
		successor, _ := startClient(t, ledger, Config{}, nil)
		chainID := ledger.Network.ChainID
		for name, selected := range listDepositRanges() {
			for _, testCase := range []struct {
				client        *Client
				from          Position
				expectedError error
			}{
				{first, Position{Height: 2}, nil},
				{first, Position{Height: 2, ChainID: Hash{7}}, ErrForeignPosition},
				{successor, Position{}, nil},
				{successor, Position{Height: 2, ChainID: chainID}, nil},
				{successor, Position{Height: 2}, ErrForeignPosition},
				{successor, Position{Height: 1, Index: 1}, ErrForeignPosition},
				{successor, Position{Height: 2, ChainID: Hash{7}}, ErrForeignPosition},
			} {
				selected.From = testCase.from
				page, err := readFirstDepositPage(t.Context(), testCase.client, selected)
				if !errors.Is(err, testCase.expectedError) || (err == nil && page.Next.ChainID != chainID) {
					t.Errorf("%s from %+v continues at %+v with error %v, expected error %v", name, selected.From, page.Next, err, testCase.expectedError)
				}
			}
		}
		request := HistoryRequest{Address: getTestAddress(2), Limit: 1}
		page, err := successor.ListAccountTransfers(t.Context(), request)
		if err != nil || page.Next.ChainID != chainID {
			t.Fatalf("the history continues at %+v with error %v, expected a position of chain %s", page.Next, err, chainID)
		}
		request.From = Position{Height: 2, ChainID: Hash{7}}
		if _, err := successor.ListAccountTransfers(t.Context(), request); !errors.Is(err, ErrForeignPosition) {
			t.Errorf("error is %v, expected ErrForeignPosition", err)
		}
	})
}

func TestTimeBeforeTheGenesisOfASuccessorIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, address := rpctest.NewChain(t, "test"), getTestAddress(0)
		createdAt := parseNetwork(t, ledger).CreatedAt
		time.Sleep(5 * time.Second)
		for paymentID := range uint64(3) {
			ledger.Order(ledger.SignTransfer(0, paymentID, 1))
		}
		first, _ := startClient(t, ledger, Config{}, nil)
		addPredecessor(ledger)
		successor, _ := startClient(t, ledger, Config{}, nil)
		for instant, expectedError := range map[time.Time]error{createdAt.Add(-time.Hour): ErrBeforeGenesis, createdAt.Add(2 * time.Second): nil} {
			_, heightErr := successor.FindLastHeight(t.Context(), instant)
			_, balanceErr := successor.ProveBalance(t.Context(), address, instant)
			_, statementErr := successor.ProveStatement(t.Context(), address, instant, time.Time{})
			// An earlier release wrote such a file for any time.
			statement, err := first.ProveStatement(t.Context(), address, instant, time.Time{})
			expectNoError(t, err)
			contents, err := first.EncodeBalanceFile(t.Context(), statement)
			expectNoError(t, err)
			_, _, fileErr := VerifyBalanceFile(contents, parseNetwork(t, ledger), 0)
			for name, err := range map[string]error{"height": heightErr, "balance": balanceErr, "statement": statementErr, "file": fileErr} {
				if !errors.Is(err, expectedError) {
					t.Errorf("the %s at %s has error %v, expected %v", name, instant, err, expectedError)
				}
			}
		}
	})
}
