package node

import (
	"context"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

type changeRequest struct {
	change *membership.Change
	result chan error
}

// SubmitChange passes change, whose signatures the caller has checked, to the leaders. It returns
// a *membership.Refusal if the change does not apply now. Without an error, it may still lose to another.
func (n *node) SubmitChange(ctx context.Context, change *membership.Change) error {
	request := changeRequest{change, make(chan error, 1)}
	select {
	case n.changeRequests <- request:
		return <-request.result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// getMember returns the validator at index in network. Its name is empty at a vacant index.
func getMember(network *chain.Network, index chain.ValidatorIndex) *membership.Member {
	return &membership.GetState(network).Members[index]
}

// epochVerifier checks any signature, and has the precomputed tables of the latest epoch's keys.
type epochVerifier struct {
	network *chain.Network
	current atomic.Pointer[keyedVerifier]
}

type keyedVerifier struct {
	chain.Verifier
	validators *chain.ValidatorSet
}

func newEpochVerifier(network *chain.Network) chain.Verifier { return &epochVerifier{network: network} }

// VerifyAll implements chain.Verifier.
func (v *epochVerifier) VerifyAll(checks []chain.SignatureCheck) bool {
	current, validators := v.current.Load(), v.network.GetLatest().Validators
	if current == nil || current.validators != validators {
		current = &keyedVerifier{sigverify.New(validators.Keys...), validators}
		v.current.Store(current)
	}
	return current.VerifyAll(checks)
}
