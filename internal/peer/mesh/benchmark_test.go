package mesh

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func measureLiveMemory() float64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkRelay sends one 8 KB message to 299 peers and includes the cost of
// receiving it. Run it with -cpu 1. A wrapped connection takes the path that starts one goroutine per peer for each flush.
func BenchmarkRelay(b *testing.B) {
	const peerCount = 299
	for name, dial := range map[string]DialFunc{"direct": Dial, "goroutine_per_peer": new(faultyLink).dialPeer} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, peerCount+1)
			disableTimers := func(durations *timing) {
				durations.probeInterval, durations.secondDialerDelay, durations.minBackoff = time.Hour, 0, time.Hour
				durations.maxBackoff, durations.handshakeRate = time.Hour, eventRate{}
			}
			var receivers []*Mesh
			for index := 1; index <= peerCount; index++ {
				config := f.buildConfig(index)
				config.Dial = refuseDials
				receiver := f.startMesh(config, disableTimers)
				receiver.getPeers()[0].budget.own.bytes.SetLimit(rate.Inf)
				receiver.getPeers()[0].budget.own.messages.SetLimit(rate.Inf)
				receivers = append(receivers, receiver)
				testutil.WaitUntil(b, testTimeout, "its dials have failed", func() bool { return receiver.GetStats().FailedDialCount == peerCount })
			}
			config := f.buildConfig(0)
			config.Dial = dial
			memoryBefore := measureLiveMemory()
			sender := f.startMesh(config, disableTimers)
			for _, receiver := range receivers {
				waitUntilConnected(b, sender, receiver)
			}
			relayMessage := func(message []byte) {
				for target := range transport.PeerID(peerCount) {
					sender.Send(target+1, transport.LaneLive, message)
				}
				sender.Flush()
				for _, receiver := range receivers {
					receiveData(b, receiver.Live)
				}
			}
			// A large message in each direction grows the TLS read buffers to their full size.
			large := make([]byte, 200<<10)
			relayMessage(large)
			for _, receiver := range receivers {
				receiver.Send(0, transport.LaneLive, large)
				receiveData(b, sender.Live)
			}
			memoryPerEnd := (measureLiveMemory() - memoryBefore) / (2 * peerCount)
			shard := make([]byte, 8000)
			b.ReportAllocs()
			startTime := testutil.GetProcessTime(b)
			for b.Loop() {
				relayMessage(shard)
			}
			b.ReportMetric(float64(testutil.GetProcessTime(b)-startTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(memoryPerEnd/1024, "KiB/connection-end")
		})
	}
}

// BenchmarkHandshake measures both ends of a TLS handshake over loopback TCP. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	for name, adjustConfig := range map[string]func(*tls.Config){
		"x25519":         func(*tls.Config) {},
		"default_curves": func(config *tls.Config) { config.CurvePreferences = nil },
		"resumed": func(config *tls.Config) {
			config.SessionTicketsDisabled, config.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
		},
	} {
		b.Run(name, func(b *testing.B) {
			config, err := buildTLSConfig(keys.Generate(), chain.Hash{}, supportedVersions)
			testutil.RequireNoError(b, err)
			adjustConfig(config)
			listener, results := openListener(b), make(chan error)
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					_, writeError := tls.Server(conn, config).Write([]byte{1})
					results <- errors.Join(writeError, conn.Close())
				}
			}()
			resumedCount := 0
			for b.Loop() {
				conn, err := net.Dial("tcp", listener.Addr().String())
				testutil.RequireNoError(b, err)
				client := tls.Client(conn, config)
				_, err = client.Read(make([]byte, 1))
				testutil.RequireNoError(b, errors.Join(err, <-results, conn.Close()))
				if client.ConnectionState().DidResume {
					resumedCount++
				}
			}
			b.ReportMetric(float64(resumedCount)/float64(b.N), "resumed/op")
		})
	}
}

func BenchmarkDerivePreambleKey(b *testing.B) {
	own, other := keys.Generate(), keys.Generate().GetPublicKey()
	for b.Loop() {
		_, err := derivePreambleKey(own, other)
		testutil.RequireNoError(b, err)
	}
}
