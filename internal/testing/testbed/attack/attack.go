// Package attack runs a hostile validator as a process: the real node, with its
// components wrapped by package adversary and by the attacks on the client API
// and on the peer port. It addresses only the validators of its own genesis.
package attack

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/adversary"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const totalsInterval = 500 * time.Millisecond

// Config describes one hostile validator.
type Config struct {
	Home      string
	Seed      uint64
	Behaviors []string
	Options   map[string]string
	// GroupMembers are the indexes of the validators whose keys the attacker holds.
	GroupMembers []int
	// AttackCount, unless 0, is the number of keys with which the validator attacks. It is honest with any later one.
	AttackCount int
	// Input carries the line of WriteStartTime. The node is honest before that time, and stops when Input ends.
	Input io.Reader
	// Output receives the running totals as lines of record.Attack in JSON.
	Output io.Writer
}

// WriteStartTime tells the process behind input when to begin its attack.
func WriteStartTime(input io.Writer, startTime time.Time) error {
	_, err := fmt.Fprintln(input, startTime.UnixNano())
	return err
}

type attacker struct {
	config   Config
	settings settings
	stats    adversary.Stats
	// startNanos is the Unix time at which the attack begins.
	startNanos                          atomic.Int64
	falseResultCount, floodConnectCount atomic.Uint64
}

// Run runs the hostile validator until ctx or config.Input ends.
func Run(ctx context.Context, config Config) (err error) {
	a := &attacker{config: config}
	a.startNanos.Store(math.MaxInt64)
	if a.settings, err = parseSettings(config.Behaviors, config.Options); err != nil {
		return err
	}
	document, _, err := genesis.LoadDocument(filepath.Join(config.Home, genesis.FileName))
	if err != nil {
		return err
	}
	key, err := keys.Load(filepath.Join(config.Home, home.KeyFile))
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for startNanos := int64(0); ; a.startNanos.Store(startNanos) {
			if _, err := fmt.Fscanln(config.Input, &startNanos); err != nil {
				return
			}
		}
	}()
	go a.writeTotals(ctx)
	if slices.Contains(config.Behaviors, behaviorConnectionFlood) {
		var addresses []string
		for _, validator := range document.Validators {
			if validator.Key != key.GetPublicKey() {
				addresses = append(addresses, validator.Address)
			}
		}
		go a.floodConnections(ctx, addresses)
	}
	return a.runEpochs(ctx, key.GetPublicKey())
}

func (a *attacker) isStarted() bool { return time.Now().UnixNano() >= a.startNanos.Load() }

func (a *attacker) buildHooks(network *chain.Network, key *keys.PrivateKey) (node.Hooks, error) {
	index, found := network.Validators.FindIndex(key.GetPublicKey())
	if !found {
		return node.Hooks{}, fmt.Errorf("the key in %s is not that of a validator", a.config.Home)
	}
	accomplices := map[chain.ValidatorIndex]chain.Signer{}
	for _, member := range a.config.GroupMembers {
		accomplices[chain.ValidatorIndex(member)] = workload.DeriveNodeKey(a.config.Seed, member)
	}
	payloads := &payloadForger{maxSize: int(network.Parameters.MaxPayloadBytes)}
	protocolAttacker, err := adversary.New(adversary.Config{
		Network: network, Index: index, Signer: key, Verifier: sigverify.New(), Seed: a.config.Seed, Behaviors: listProtocolBehaviors(a.config.Behaviors),
		IsStarted: func(time.Duration) bool { return a.isStarted() }, Accomplices: accomplices, Stats: &a.stats,
		ForksPerRound: a.settings.forksPerRound, RoundInterval: time.Duration(a.settings.roundMillis) * time.Millisecond, BombSize: a.settings.bombSize,
		StuffPayload: payloads.stuffPayload, ForgePayload: payloads.forgePayload, InflatePayload: payloads.inflatePayload,
	})
	if err != nil {
		return node.Hooks{}, err
	}
	hooks := node.Hooks{
		WrapTransport: protocolAttacker.WrapTransport,
		WrapApplication: func(inner application.Application) application.Application {
			payloads.executor = inner
			return protocolAttacker.WrapApplication(inner)
		},
		WrapProcess: func(inner transport.Process) transport.Process {
			return protocolAttacker.WrapProcess(singleEpochProcess{inner.(*replica.Replica), network.Epoch})
		},
	}
	if slices.Contains(a.config.Behaviors, behaviorFalseFinality) {
		hooks.WrapBackend = func(inner api.Backend) api.Backend {
			return &falseFinalityBackend{Backend: inner, attacker: a, chainID: network.ChainID}
		}
	}
	return hooks, nil
}

// writeTotals writes periodically, because the process may be killed at any time.
func (a *attacker) writeTotals(ctx context.Context) {
	encoder := json.NewEncoder(a.config.Output)
	for ticks := time.Tick(totalsInterval); ctx.Err() == nil; <-ticks {
		totals := record.Attack{
			ForksScheduled: a.stats.ForksScheduled.Load(), ForksSigned: a.stats.ForksSigned.Load(), ForksSent: a.stats.ForksSent.Load(),
			DeliveredBytes: a.stats.BytesDelivered.Load(), Counters: map[string]uint64{},
		}
		for _, behavior := range a.config.Behaviors {
			totals.Counters[behavior] = a.countActions(behavior)
		}
		if encoder.Encode(totals) != nil {
			return
		}
	}
}

func (a *attacker) countActions(behavior string) uint64 {
	switch behavior {
	case behaviorFalseFinality:
		return a.falseResultCount.Load()
	case behaviorConnectionFlood:
		return a.floodConnectCount.Load()
	}
	return a.stats.GetActionCount(behavior)
}
