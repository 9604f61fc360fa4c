package quota

import (
	"crypto/tls"
	"hash/maphash"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// LimitHandshakes paces the handshakes of a server with config. A connection waits only once it has sent
// its ClientHello, and clients take turns, so the backlog of one delays another by a single handshake.
func LimitHandshakes(config *tls.Config, handshakesPerSecond int) {
	limiter, seed := rate.NewLimiter(rate.Limit(handshakesPerSecond), handshakesPerSecond/10+1), maphash.MakeSeed()
	var clientLocks [clientBucketCount]*semaphore.Weighted
	for index := range clientLocks {
		clientLocks[index] = semaphore.NewWeighted(1)
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		client := ParseClient(hello.Conn.RemoteAddr().String())
		lock := clientLocks[maphash.Comparable(seed, client)%clientBucketCount]
		if err := lock.Acquire(hello.Context(), 1); err != nil {
			return nil, err
		}
		defer lock.Release(1)
		return nil, limiter.Wait(hello.Context())
	}
}
