package transfer

import "github.com/bulrush-network/bulrush/internal/chain"

// TreasuryAddress receives the fees. It is the text "Bulrush treasury", zeros and the lowest last
// byte for which it encodes no point of the curve, so no signature is valid for it.
var TreasuryAddress = chain.PublicKey{'B', 'u', 'l', 'r', 'u', 's', 'h', ' ', 't', 'r', 'e', 'a', 's', 'u', 'r', 'y', 31: 2}
