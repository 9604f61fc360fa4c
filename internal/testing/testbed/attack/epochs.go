package attack

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// attackDelay is the time for which a reinstated attacker is honest.
const attackDelay = 15 * time.Second

var errEpochEnded = errors.New("the validator set of the attack has changed")

// runEpochs runs the node, and opens it again at each change of the validator set, because an adversary knows only one.
func (a *attacker) runEpochs(ctx context.Context, key chain.PublicKey) error {
	for keyCount := 1; ; {
		opened, err := home.Open(a.config.Home)
		if err != nil {
			return err
		}
		if opened.Key.GetPublicKey() != key {
			key, keyCount = opened.Key.GetPublicKey(), keyCount+1
			a.startNanos.Store(time.Now().Add(attackDelay).UnixNano())
		}
		if a.config.AttackCount != 0 && keyCount > a.config.AttackCount {
			a.startNanos.Store(math.MaxInt64)
		}
		hooks, err := a.buildHooks(opened.Network, opened.Key)
		if err = errors.Join(err, opened.Close()); err == nil {
			err = node.Run(ctx, node.Options{Home: a.config.Home, Hooks: hooks})
		}
		if !errors.Is(err, errEpochEnded) {
			return err
		}
	}
}

// singleEpochProcess fails with errEpochEnded once its replica has left epoch.
type singleEpochProcess struct {
	*replica.Replica
	epoch chain.Epoch
}

func (p singleEpochProcess) HandleMessage(now time.Duration, peer transport.PeerID, message []byte) error {
	return p.checkEpoch(p.Replica.HandleMessage(now, peer, message))
}

func (p singleEpochProcess) Advance(now time.Duration) (time.Duration, error) {
	deadline, err := p.Replica.Advance(now)
	return deadline, p.checkEpoch(err)
}

func (p singleEpochProcess) checkEpoch(err error) error {
	if errors.Is(err, replica.ErrRoleChanged) || (err == nil && p.GetNetwork().Epoch != p.epoch) {
		return errEpochEnded
	}
	return err
}
