package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/types"
)

// ErrUnknownRecipient is wrapped by the error for a recipient in hex that has no account.
var ErrUnknownRecipient = errors.New("hex has no checksum, so it is accepted only for an account that exists")

// FormatAddress returns address in Bech32m, with the prefix of the network.
func (n *Network) FormatAddress(address Address) string {
	return types.FormatAddress(n.ChainID, address)
}

// ParseAddress parses the result of FormatAddress, or 64 hex digits. For a recipient, use Client.ResolveRecipient.
func (n *Network) ParseAddress(text string) (Address, error) {
	address, _, err := parseAddress(n.ChainID, n.PredecessorChainID, text)
	return address, err
}

// parseAddress accepts the prefix of the predecessor too, so that an export invalidates no published address.
func parseAddress(chainID, predecessorChainID Hash, text string) (address Address, isHex bool, err error) {
	address, isHex, err = types.ParseAddressOrHex(chainID, text)
	if errors.Is(err, types.ErrOtherNetwork) && predecessorChainID != (Hash{}) {
		if inherited, inheritedErr := types.ParseAddress(predecessorChainID, text); inheritedErr == nil {
			return inherited, false, nil
		}
	}
	return address, isHex, err
}

// ResolveRecipient parses an address that a person has entered, and refuses every change of one character.
// A Bech32m address needs no query. For 64 hex digits, it checks with GetAccount that the account exists.
func (c *Client) ResolveRecipient(ctx context.Context, text string) (Address, error) {
	address, isHex, err := parseAddress(c.network.ChainID, c.network.PredecessorChainID, text)
	if err == nil {
		err = validateRecipient(address)
	}
	if err != nil || !isHex {
		return address, err
	}
	account, err := c.GetAccount(ctx, address)
	if err != nil && !account.Exists {
		return Address{}, fmt.Errorf("check that %s has an account: %w", address, err)
	}
	if !account.Exists {
		return Address{}, fmt.Errorf("%s has no account: %w; ask the recipient for the address that starts with %s1",
			address, ErrUnknownRecipient, types.DeriveAddressPrefix(c.network.ChainID))
	}
	return address, nil
}

func validateRecipient(address Address) error {
	if err := ValidateAddress(address); err != nil {
		return fmt.Errorf("no key has the recipient's address: %w", err)
	}
	return nil
}
