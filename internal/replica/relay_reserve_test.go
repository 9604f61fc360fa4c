package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Validator 1 exhausts a budget that it shares with validator 3, directly before each message of validator 3.
func TestFloodDoesNotExcludeAnotherPeerFromARelayBudget(t *testing.T) {
	query := wire.Encode(fixtureEra, &wire.StartupQuery{})
	for name, encodeMessage := range map[string]func(startupFixture, chain.ValidatorIndex) []byte{
		"forwarded request": func(_ startupFixture, sender chain.ValidatorIndex) []byte {
			return (&relayedMessage{source: sender, target: 2, inner: query}).encodeMessage()
		},
		"replayed request": func(f startupFixture, _ chain.ValidatorIndex) []byte {
			message := &relayedMessage{source: 2, inner: query}
			message.signature = testkit.NewSigner(2).Sign(message.buildSigningMessage(f.config.Network.ChainID))
			return message.encodeMessage()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStartupFixture(t, true)
			sent := f.config.Connections.(*testHost).sent
			deliverMessageFrom := func(sender chain.ValidatorIndex) (hasSent bool) {
				clear(sent)
				encoded := encodeMessage(f, sender)
				testutil.RequireNoError(t, f.HandleMessage(f.now, transport.PeerID(sender), encoded))
				return sent[encoded[0]] != nil
			}
			for range 10 {
				f.now += time.Second
				for range relayBurst {
					deliverMessageFrom(1)
				}
				if deliverMessageFrom(1) {
					t.Fatalf("at %s: validator 1 has exceeded relayBurst", f.now)
				}
				if !deliverMessageFrom(3) {
					t.Fatalf("at %s: the message of validator 3 was dropped", f.now)
				}
			}
		})
	}
}

func TestReservesOfManySendersAreLimitedTogether(t *testing.T) {
	f, acceptedCount := newStartupFixture(t, true), 0
	for sender := range chain.ValidatorIndex(300) {
		if f.relayLimiter.tryChargeShared(f.now, 2, roleForwardedTarget, sender) {
			acceptedCount++
		}
	}
	if expected := relayBurst + maxRelayDeficit; acceptedCount != expected {
		t.Errorf("%d messages were accepted, expected %d", acceptedCount, expected)
	}
	for index := range acceptedCount + 1 {
		for _, role := range []relayRole{roleDeliveringRelay, roleForwardedSource} {
			if isAccepted := f.relayLimiter.tryCharge(f.now, 1, role); isAccepted != (index < acceptedCount) {
				t.Fatalf("role %d: isAccepted is %t for message %d, and a relay sends %d", role, isAccepted, index, acceptedCount)
			}
		}
	}
}

// The colluders send as much as the relay accepts, directly before each message of validator 1.
// The shares of 99 colluders last for 300 s, in which all senders get equal parts.
func TestColludingSendersDoNotExcludeAnotherPeerFromARelayBudget(t *testing.T) {
	const validatorCount, target = 300, 2
	blocks := blockstoretest.NewChain(t, validatorCount, 20, 1)
	for _, colluderCount := range []chain.ValidatorIndex{3, 10, 99} {
		config, host := newConfig(t, blocks, 20)
		relay, forwardedCount := openReplica(t, config), 0
		deliverRequestFrom := func(sender chain.ValidatorIndex) (isForwarded bool) {
			clear(host.sent)
			testutil.RequireNoError(t, relay.HandleMessage(relay.now, transport.PeerID(sender),
				(&relayedMessage{source: sender, target: target, inner: []byte{wire.KindStartupQuery}}).encodeMessage()))
			if isForwarded = host.sent[KindRelayedMessage] != nil; isForwarded {
				forwardedCount++
			}
			return isForwarded
		}
		for second := range 400 {
			relay.now += time.Second
			for index := range colluderCount {
				for isForwarded := true; isForwarded; {
					isForwarded = deliverRequestFrom(target + 1 + index)
				}
			}
			if second >= 390 && !deliverRequestFrom(1) {
				t.Errorf("%d colluders: the request of validator 1 was dropped in second %d", colluderCount, second)
			}
			if maxCount := relayBurst + maxRelayDeficit + second*minRelayRate; forwardedCount > maxCount {
				t.Fatalf("%d requests were forwarded until second %d, expected at most %d", forwardedCount, second, maxCount)
			}
		}
	}
}
