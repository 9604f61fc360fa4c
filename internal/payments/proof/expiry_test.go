package proof_test

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestEveryLinkOfAnExpiryIsVerified(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	chainID := ledger.Network.ChainID
	ordered, expired := ledger.SignTransfer(0, 1, 5), ledger.SignTransfer(0, 2, 5)
	expired.ExpiresAt = ordered.ExpiresAt
	signTransfer := func(changed *transfer.Transfer) { changed.Sign(chainID, rpctest.DeriveKey("account", 0)) }
	signTransfer(&expired)
	seal := transfer.BuildSeal(chainID, transfer.Segment{
		KeyRange: transfer.KeyRange{End: transfer.Key{ExpiresAt: ordered.ExpiresAt + 1}},
		Keys:     []transfer.Key{ordered.GetKey(ordered.ComputeID(chainID))},
	})
	commit := chain.Commit{Height: 1, IsExtended: true, Time: 1000 * chain.Timestamp(ordered.ExpiresAt+1), SealRoot: seal.GetRoot()}
	for name, change := range map[string]func(*proof.Expiry){
		"":                 func(*proof.Expiry) {},
		"ordered transfer": func(e *proof.Expiry) { e.Transfer = ordered },
		"omitted key":      func(e *proof.Expiry) { e.Transfer, e.Absence.Keys = ordered, nil },
		"later expiry":     func(e *proof.Expiry) { e.Transfer.ExpiresAt++; signTransfer(&e.Transfer) },
		"extended range":   func(e *proof.Expiry) { e.Transfer.ExpiresAt++; e.Absence.End.ExpiresAt++; signTransfer(&e.Transfer) },
		"nonce":            func(e *proof.Expiry) { e.Transfer.ExpiresAt = 0; signTransfer(&e.Transfer) },
		"unsigned variant": func(e *proof.Expiry) { e.Transfer = ordered; e.Transfer.MaxFee++ },
		"no absence":       func(e *proof.Expiry) { e.Absence = nil },
		"no certificate":   func(e *proof.Expiry) { e.Chain.Certificate = nil },
		"half the weight":  func(e *proof.Expiry) { e.Chain.Certificate = ledger.Certify(commit, 2) },
		"unlinked commit": func(e *proof.Expiry) {
			e.Chain = api.CommitChain{Commits: []chain.Commit{commit}, Certificate: ledger.Certify(chain.Commit{Height: 2, IsExtended: true, Time: commit.Time}, 4)}
		},
	} {
		changed := proof.Expiry{Transfer: expired, Chain: api.CommitChain{Certificate: ledger.Certify(commit, 4)}}
		changed.Absence, _ = seal.ProveAbsence(expired.GetKey(expired.ComputeID(chainID)))
		change(&changed)
		if _, err := changed.Verify(newHistory(ledger.Network), 1); (name == "" && err != nil) || (name != "" && !errors.Is(err, chain.ErrInvalid)) {
			t.Errorf("case %q: error is %v", name, err)
		}
	}
}
