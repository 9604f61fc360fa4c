package devnet

import (
	"net"
	"runtime"
	"testing"
)

func TestFindFreePortsNeverOverlaps(t *testing.T) {
	const portCount = 40
	t.Cleanup(func() {
		for lock := range blockLocks.Range {
			_ = lock.(net.PacketConn).Close()
		}
		blockLocks.Clear()
	})
	isReturned := map[int]bool{}
	for range 60 {
		basePort, err := FindFreePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		for port := basePort; port < basePort+portCount; port++ {
			if isReturned[port] {
				t.Fatalf("port %d was returned twice", port)
			}
			isReturned[port] = true
		}
		runtime.GC()
	}
}
