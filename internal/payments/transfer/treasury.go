package transfer

import (
	"crypto/ed25519"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
)

// TreasuryAddress receives the fees. It is the text "Bulrush treasury", zeros and the lowest last
// byte for which it encodes no point of the curve, so nobody has its key.
var TreasuryAddress = chain.PublicKey{'B', 'u', 'l', 'r', 'u', 's', 'h', ' ', 't', 'r', 'e', 'a', 's', 'u', 'r', 'y', 31: 2}

// A spend is an ordinary transfer from the treasury, so it has the usual proofs and history entries, and
// executes at most once. It is signed with a published key, whose seed is TreasuryAddress, only so that
// no batch of signatures has an exception. Its authority is IsApprovedSpend.
var (
	spendPrivateKey = ed25519.NewKeyFromSeed(TreasuryAddress[:])
	spendPublicKey  = chain.PublicKey(spendPrivateKey.Public().(ed25519.PublicKey))
)

type spendSigner struct{}

func (spendSigner) Sign(message []byte) chain.Signature {
	return chain.Signature(ed25519.Sign(spendPrivateKey, message))
}

// GetSpendExpiry returns the expiry of the spends of network's epoch. Their window begins with the epoch.
func GetSpendExpiry(network *chain.Network) uint64 {
	return network.StartTime.ToSeconds() + network.Parameters.GetExpiryWindowSeconds()
}

// buildSpend returns the unsigned transfer of the spend at index of epoch.
func buildSpend(epoch *membership.State, index int) Transfer {
	return Transfer{
		Sender: TreasuryAddress, Recipient: epoch.Spends[index].Recipient, Amount: epoch.Spends[index].Amount, MaxFee: MaxAmount,
		PaymentID: uint64(epoch.Network.Epoch)<<32 | uint64(index), ExpiresAt: GetSpendExpiry(epoch.Network),
	}
}

// BuildSpends returns the transfers that the changes at the start of epoch have approved.
func BuildSpends(epoch *membership.State) []Transfer {
	spends := make([]Transfer, len(epoch.Spends))
	for index := range spends {
		spends[index] = buildSpend(epoch, index)
		spends[index].Sign(epoch.Network.ChainID, spendSigner{})
	}
	return spends
}

// IsApprovedSpend reports whether t is, apart from its signature, one of the BuildSpends of network or of an earlier epoch.
func (t *Transfer) IsApprovedSpend(network *chain.Network) bool {
	// The expiry bounds the search, because it does not fall from epoch to epoch.
	for network.Epoch > chain.Epoch(t.PaymentID>>32) && GetSpendExpiry(network) >= t.ExpiresAt {
		network = network.Previous
	}
	epoch, hasState := network.Membership.(*membership.State)
	if !hasState || uint64(uint32(t.PaymentID)) >= uint64(len(epoch.Spends)) {
		return false
	}
	approved := buildSpend(epoch, int(uint32(t.PaymentID)))
	approved.Signature = t.Signature
	return *t == approved
}
