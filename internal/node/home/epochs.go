package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

// LoadEpochs sets Epochs, and replaces Network, which is the genesis, by the latest epoch. It needs no lock.
func (h *Home) LoadEpochs() (err error) {
	if h.Epochs, err = epochstore.Open(storage.OSFS{}, h.GetPath(EpochsDirectory), h.Network, sigverify.New()); err == nil {
		h.Network = h.Epochs.GetNetwork()
	}
	return err
}

// HasNextKey reports whether NextKeyFile holds a key of network's set.
func (h *Home) HasNextKey(network *chain.Network) bool {
	next, _ := h.loadNextKey(network)
	return next != nil
}

// CheckValidatorKey returns an error if the validator that had Key has another key in network, and NextKeyFile does not hold that.
func (h *Home) CheckValidatorKey(network *chain.Network) error {
	validatorKeys := membership.ListValidatorKeys(network, h.Key.GetPublicKey())
	if len(validatorKeys) == 0 || validatorKeys[0] == h.Key.GetPublicKey() {
		return nil
	}
	index, isInSet := network.Validators.FindIndex(validatorKeys[0])
	if !isInSet || h.HasNextKey(network) {
		return nil
	}
	return fmt.Errorf("validator %s now has the key %s, so this home can neither vote nor take over until %s holds that key, with mode 0600",
		membership.GetState(network).Members[index].Name, validatorKeys[0], NextKeyFile)
}

// loadNextKey returns nil if there is no NextKeyFile, or if its key is not in network's set.
func (h *Home) loadNextKey(network *chain.Network) (*keys.PrivateKey, error) {
	next, err := keys.Load(h.GetPath(NextKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if _, isInSet := network.Validators.FindIndex(next.GetPublicKey()); !isInSet {
		return nil, nil
	}
	return next, nil
}

// activateNextKey replaces a retired key by NextKeyFile once that is in the set. The rename erases
// the retired key, with which a thief could help to continue an old epoch.
func (h *Home) activateNextKey() error {
	if !membership.GetState(h.Network).IsRetired(h.Key.GetPublicKey()) {
		return nil
	}
	next, err := h.loadNextKey(h.Network)
	if next == nil {
		return err
	}
	h.Key = next
	if h.KeyReplacementError = os.Rename(h.GetPath(NextKeyFile), h.GetPath(KeyFile)); h.KeyReplacementError != nil {
		return nil //nolint:nilerr // A mounted file cannot be replaced, and the validator must still vote.
	}
	return storage.OSFS{}.SyncDirectory(h.Directory)
}
