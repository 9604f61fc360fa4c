package client

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// foreignGenesisBackend serves the genesis and the genesis accounts of foreign.
type foreignGenesisBackend struct {
	*rpctest.Chain
	foreign *rpctest.Chain
}

func (b foreignGenesisBackend) GetGenesis() []byte { return b.foreign.GetGenesis() }

func (b foreignGenesisBackend) ReadGenesisChunk(index uint32) ([]byte, error) {
	return b.foreign.ReadGenesisChunk(index)
}

func TestOnlyNodeCannotProveABalanceWithAnotherGenesis(t *testing.T) {
	t.Parallel()
	ledger, foreign := buildChain(t, 1), rpctest.NewChainWithFillers(t, "test", 1)
	client, _ := startClient(t, ledger, Config{}, foreignGenesisBackend{ledger, foreign})
	chunk, err := foreign.ReadGenesisChunk(0)
	expectNoError(t, err)
	// Only foreign has the last account, and ledger reports InitialBalance for every address.
	const recordSize = 40
	_, err = client.GetAccount(t.Context(), Address(chunk[len(chunk)-recordSize:]))
	expectInvalid(t, "an account of another genesis", err)
}
