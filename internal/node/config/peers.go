package config

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

const (
	maxUpstreams         = 4
	maxReservedObservers = 16
)

// Upstream is a node from which an observer takes the chain. Its text is PUBLIC_KEY@HOST:PORT.
type Upstream struct {
	Key      chain.PublicKey
	HostPort string
}

func (u Upstream) String() string { return u.Key.String() + "@" + u.HostPort }

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *Upstream) UnmarshalText(text []byte) error {
	key, hostPort, found := strings.Cut(string(text), "@")
	if !found {
		return fmt.Errorf("upstream is %q, expected PUBLIC_KEY@HOST:PORT", text)
	}
	u.HostPort = hostPort
	return u.Key.UnmarshalText([]byte(key))
}

// validateObserverLinks checks the keys that connect observers.
func (p *Peers) validateObserverLinks(checkKey func(key string, err error)) {
	var upstreamKeys []chain.PublicKey
	for _, upstream := range p.Upstreams {
		checkKey("peers.upstreams", genesis.ValidateAddress(upstream.HostPort))
		upstreamKeys = append(upstreamKeys, upstream.Key)
	}
	checkKey("peers.upstreams", validateNodeKeys(upstreamKeys, maxUpstreams))
	checkKey("peers.reserved_observers", validateNodeKeys(p.ReservedObservers, maxReservedObservers))
	if p.ServesObservers && p.ListenAddress == "" {
		checkKey("peers.serve_observers", errors.New("value is true, expected peers.listen_address to be set"))
	}
}

func validateNodeKeys(keys []chain.PublicKey, maxCount int) error {
	if len(keys) > maxCount {
		return fmt.Errorf("list has %d entries, expected at most %d", len(keys), maxCount)
	}
	isListed := map[chain.PublicKey]bool{}
	for _, key := range keys {
		if err := sigverify.ValidatePublicKey(key); err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		} else if isListed[key] {
			return fmt.Errorf("key %s is listed twice", key)
		}
		isListed[key] = true
	}
	return nil
}
