package home

import (
	"os"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestNextKeyIsUsedIfTheKeyFileCannotBeReplaced(t *testing.T) {
	opened, nextKey := &Home{Directory: t.TempDir(), Key: keys.Generate()}, keys.Generate()
	validators, err := chain.NewValidatorSet([]chain.PublicKey{opened.Key.GetPublicKey(), keys.Generate().GetPublicKey()}, []chain.Weight{1, 99})
	testutil.RequireNoError(t, err)
	state := membershiptest.AddGovernance(&chain.Network{Validators: validators, Parameters: chain.GetDefaultParameters()})
	state, err = state.Apply([]*membership.Change{membershiptest.BuildRotation(state, 0, nextKey.GetPublicKey())}, membershiptest.BuildContext(state, 1000))
	testutil.RequireNoError(t, err)
	opened.Network = state.Network
	testutil.RequireNoError(t, nextKey.Save(opened.GetPath(NextKeyFile)))
	// A rename can replace neither a directory nor a mount point.
	testutil.RequireNoError(t, os.Mkdir(opened.GetPath(KeyFile), 0o700))

	testutil.RequireNoError(t, opened.activateNextKey())
	if opened.Key.GetPublicKey() != nextKey.GetPublicKey() || opened.KeyReplacementError == nil {
		t.Errorf("the key is %s with the error %v, expected the next key and the error of the rename", opened.Key.GetPublicKey(), opened.KeyReplacementError)
	}
}
