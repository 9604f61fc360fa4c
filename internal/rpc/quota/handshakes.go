package quota

import (
	"crypto/tls"
	"time"
)

// LimitHandshakes paces the handshakes of a server with config. A connection waits only once it has sent its
// ClientHello, and the client with the fewest handshakes goes first. A rate.Limiter would keep the
// tokens of the connections that are evicted while they wait.
func LimitHandshakes(config *tls.Config, handshakesPerSecond int) {
	const cpuPercent = 50
	scheduler := NewScheduler(cpuPercent, 1)
	budget := time.Second * cpuPercent / 100 * time.Duration(classLimits[ClassIdle].budgetPercent) / 100
	cost := budget / time.Duration(handshakesPerSecond)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		client := ParseClient(hello.Conn.RemoteAddr().String())
		return nil, scheduler.NewTask(hello.Context(), client, ClassIdle).waitAndCharge(cost)
	}
}
