package attack

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxFloodConnections keeps the attacker within its limit of file descriptors.
	maxFloodConnections = 4096
	floodTimeout        = 10 * time.Second
	// floodTargetCount concentrates the flood, so that it exceeds each target's limit of pending connections.
	floodTargetCount = 4
	floodPayloadSize = 512
)

// floodConnections opens unauthenticated connections to the peer ports of a few
// of addresses. Half of them stay silent, and half send random bytes.
func (a *attacker) floodConnections(ctx context.Context, addresses []string) {
	addresses = addresses[:min(len(addresses), floodTargetCount)]
	limiter := rate.NewLimiter(rate.Limit(a.settings.connectionsPerSecond), 1+a.settings.connectionsPerSecond/100)
	semaphore := make(chan struct{}, maxFloodConnections)
	for index := 0; limiter.Wait(ctx) == nil; index++ {
		if !a.isStarted() {
			continue
		}
		semaphore <- struct{}{}
		go func() {
			defer func() { <-semaphore }()
			a.holdConnection(addresses[index/2%len(addresses)], index%2 == 0)
		}()
	}
}

// holdConnection returns when the target closes the connection, or after floodTimeout. Failures are expected.
func (a *attacker) holdConnection(address string, isSilent bool) {
	connection, err := net.DialTimeout("tcp", address, floodTimeout)
	if err != nil {
		return
	}
	defer connection.Close()
	a.floodConnectCount.Add(1)
	_ = connection.SetDeadline(time.Now().Add(floodTimeout))
	if !isSilent {
		_, _ = io.CopyN(connection, rand.Reader, floodPayloadSize)
	}
	_, _ = io.Copy(io.Discard, connection)
}
