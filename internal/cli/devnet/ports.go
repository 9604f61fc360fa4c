package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"

	"github.com/bulrush-network/bulrush/internal/node/config"
)

const (
	// Random ports lie below the ephemeral range of Linux.
	minRandomPort, maxRandomPort = 10_000, 32_000
	portBlockSize                = 32
	maxPortAttempts              = 100
)

// blockLocks keeps the garbage collector from closing the sockets of reservePorts.
var blockLocks sync.Map

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkPorts returns an error unless count ports from basePort on can be bound on loopback.
func checkPorts(basePort, count int) error {
	if basePort < 1 || basePort+count-1 > 65535 {
		return fmt.Errorf("base port is %d, expected 1 to %d for %d ports", basePort, 65536-count, count)
	}
	for port := basePort; port < basePort+count; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("the devnet needs ports %d to %d: %w", basePort, basePort+count-1, err)
		}
		_ = listener.Close()
	}
	return nil
}

// FindFreePorts returns the first of count consecutive loopback ports that are free, at a random
// position. No other call, in any process, returns one of them until this process ends.
func FindFreePorts(count int) (basePort int, err error) {
	for range maxPortAttempts {
		basePort = minRandomPort + portBlockSize*rand.IntN((maxRandomPort-minRandomPort-count)/portBlockSize)
		if err = reservePorts(basePort, count); err == nil {
			break
		}
	}
	return basePort, err
}

// reservePorts locks each block by binding its first UDP port, which leaves the TCP ports available.
func reservePorts(basePort, count int) (err error) {
	var locks []net.PacketConn
	for port := basePort; port < basePort+count && err == nil; port += portBlockSize {
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", formatAddress(port)); err == nil {
			locks = append(locks, lock)
		}
	}
	if err == nil {
		err = checkPorts(basePort, count)
	}
	for _, lock := range locks {
		if err == nil {
			blockLocks.Store(lock, nil)
		} else {
			_ = lock.Close()
		}
	}
	return err
}

func chooseBasePort(requested, count int) (int, error) {
	if requested != 0 {
		return requested, checkPorts(requested, count)
	}
	if checkPorts(config.DefaultPeerPort, count) == nil {
		return config.DefaultPeerPort, nil
	}
	return FindFreePorts(count)
}
