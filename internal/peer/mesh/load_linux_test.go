package mesh

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	loadValidatorCount = 300
	loadQuorumCount    = 2 * loadValidatorCount / 3
	loadRestartCount   = 51
	loadHostCount      = 8
	loadRoleVariable   = "BULRUSH_MESH_LOAD_ROLE"
	loadStateVariable  = "BULRUSH_MESH_LOAD_STATE"
	// loadCostVariable holds the CPU time per packet, such as 30us, on top of the tunnel's system calls. The default is 0.
	loadCostVariable       = "BULRUSH_MESH_LOAD_PACKET_COST"
	loadOverloadPacketCost = 300 * time.Microsecond
)

// loadState is the memory that the processes of BenchmarkMeshLoad share.
type loadState struct {
	packetCost, packetCount atomic.Int64
	// isStalled makes every validator behave like one without a quorum.
	isPartitioned, isStalled atomic.Bool
	validators               [loadValidatorCount]struct{ connectedCount, handshakeCount, probeCount, failedDialCount atomic.Int64 }
}

func mapLoadState(b *testing.B, path string) *loadState {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	testutil.RequireNoError(b, err)
	defer file.Close()
	size := int(unsafe.Sizeof(loadState{}))
	testutil.RequireNoError(b, file.Truncate(int64(size)))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	testutil.RequireNoError(b, err)
	return (*loadState)(unsafe.Pointer(&memory[0]))
}

// BenchmarkMeshLoad runs 300 meshes, one per process, on 8 cores. Each core is a
// host whose inbound packets pass a user-space tunnel that costs CPU time and can
// drop them. It needs root, ip and taskset, creates its own network namespace and
// takes about two minutes. Run it with -benchtime 1x (journal/decisions/connection-load.md).
func BenchmarkMeshLoad(b *testing.B) {
	role, indexText, _ := strings.Cut(os.Getenv(loadRoleVariable), " ")
	index, _ := strconv.Atoi(indexText)
	statePath := os.Getenv(loadStateVariable)
	switch role {
	case "tunnel":
		runLoadTunnel(b, mapLoadState(b, statePath), index)
	case "validator":
		runLoadValidator(b, mapLoadState(b, statePath), index)
	case "driver":
		runLoadDriver(b, mapLoadState(b, statePath))
	default:
		if os.Geteuid() != 0 || runtime.NumCPU() < loadHostCount {
			b.Skipf("needs root and %d cores", loadHostCount)
		}
		b.Setenv(loadStateVariable, filepath.Join(b.TempDir(), "state"))
		driver := buildLoadCommand("driver", 0)
		driver.Stdout, driver.SysProcAttr.Cloneflags = os.Stdout, syscall.CLONE_NEWNET
		testutil.RequireNoError(b, driver.Run())
	}
}

func buildLoadCommand(role string, index int, prefix ...string) *exec.Cmd {
	arguments := append(prefix, os.Args[0], "-test.run=^$", "-test.bench=MeshLoad", "-test.benchtime=1x")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%s %d", loadRoleVariable, role, index))
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// startLoadProcess returns a function that kills the process.
func startLoadProcess(b *testing.B, role string, index int) func() {
	var allowed unix.CPUSet
	testutil.RequireNoError(b, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < loadHostCount; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	command := buildLoadCommand(role, index, "taskset", "-c", cores[index%loadHostCount])
	testutil.RequireNoError(b, command.Start())
	killProcess := func() { _, _ = command.Process.Kill(), command.Wait() }
	b.Cleanup(killProcess)
	return killProcess
}

func runLoadDriver(b *testing.B, state *loadState) {
	script := "ip link set lo up"
	for host := range loadHostCount {
		script += fmt.Sprintf("; ip address add 10.1.%[1]d.1/32 dev lo; ip tuntap add dev tunnel%[1]d mode tun"+
			"; ip link set tunnel%[1]d txqueuelen 10000 up; ip route add 10.2.%[1]d.1/32 dev tunnel%[1]d", host)
	}
	testutil.RequireNoError(b, exec.Command("sh", "-ec", script).Run())
	packetCost, _ := time.ParseDuration(os.Getenv(loadCostVariable))
	state.packetCost.Store(int64(packetCost))
	for host := range loadHostCount {
		startLoadProcess(b, "tunnel", host)
	}
	var killFunctions []func()
	for index := range loadValidatorCount {
		killFunctions = append(killFunctions, startLoadProcess(b, "validator", index))
	}
	measureLoadPhase(state, "start", 40*time.Second, true)
	time.Sleep(10 * time.Second)
	measureLoadPhase(state, "steady", 10*time.Second, false)

	for index := range loadRestartCount {
		killFunctions[index]()
		state.validators[index].connectedCount.Store(0)
	}
	time.Sleep(5 * time.Second)
	for index := range loadRestartCount {
		startLoadProcess(b, "validator", index)
	}
	measureLoadPhase(state, "restart", 20*time.Second, true)

	state.isPartitioned.Store(true)
	state.isStalled.Store(true)
	time.Sleep(15 * time.Second)
	measureLoadPhase(state, "partition", 5*time.Second, false)
	state.isPartitioned.Store(false)
	measureLoadPhase(state, "heal", 20*time.Second, true)

	state.packetCost.Store(int64(loadOverloadPacketCost))
	measureLoadPhase(state, "overload", 15*time.Second, false)
	state.packetCost.Store(int64(packetCost))
	measureLoadPhase(state, "recovery", 20*time.Second, true)
}

// measureLoadPhase prints the means per validator. The peak is that of the validators that never restart.
func measureLoadPhase(state *loadState, name string, duration time.Duration, endsWhenComplete bool) {
	type totals struct{ connections, quorums, handshakes, liveHandshakes, probes, failedDials, packets float64 }
	readTotals := func() (sum totals) {
		for index := range state.validators {
			counts := &state.validators[index]
			sum.connections += float64(counts.connectedCount.Load())
			sum.handshakes += float64(counts.handshakeCount.Load())
			sum.probes += float64(counts.probeCount.Load())
			sum.failedDials += float64(counts.failedDialCount.Load())
			if counts.connectedCount.Load() >= loadQuorumCount {
				sum.quorums++
			}
			if index >= loadRestartCount {
				sum.liveHandshakes += float64(counts.handshakeCount.Load()) / (loadValidatorCount - loadRestartCount)
			}
		}
		sum.packets = float64(state.packetCount.Load())
		return sum
	}
	const count, sampleInterval = loadValidatorCount, 250 * time.Millisecond
	start, first := time.Now(), readTotals()
	last, quorumTime, peakRate := first, "never", 0.0
	for time.Since(start) < duration && (!endsWhenComplete || last.connections < 0.999*count*(count-1)) {
		time.Sleep(sampleInterval)
		current := readTotals()
		peakRate, last = max(peakRate, (current.liveHandshakes-last.liveHandshakes)/sampleInterval.Seconds()), current
		if quorumTime == "never" && last.quorums == count {
			quorumTime = fmt.Sprintf("%.1fs", time.Since(start).Seconds())
		}
	}
	seconds := time.Since(start).Seconds()
	fmt.Printf("%-9s %4.1fs quorums=%s connections=%.0f handshakes=%.0f peak=%.0f/s probes=%.1f/s failed_dials=%.1f/s packets=%.0f/s\n",
		name, seconds, quorumTime, last.connections/count, (last.handshakes-first.handshakes)/count, peakRate,
		(last.probes-first.probes)/count/seconds, (last.failedDials-first.failedDials)/count/seconds, (last.packets-first.packets)/count/seconds)
}

// runLoadTunnel turns a packet from 10.1.source.1 to 10.2.host.1 into one from
// 10.2.source.1 to 10.1.host.1, which has the same checksums.
func runLoadTunnel(b *testing.B, state *loadState, host int) {
	// With 37 validators on its core, the tunnel needs a higher priority to get the share that it has beside 10.
	runtime.LockOSThread()
	testutil.RequireNoError(b, unix.Setpriority(unix.PRIO_PROCESS, 0, -6))
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	testutil.RequireNoError(b, err)
	request, err := unix.NewIfreq(fmt.Sprintf("tunnel%d", host))
	testutil.RequireNoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	testutil.RequireNoError(b, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	for packet := make([]byte, 2048); ; {
		size, err := unix.Read(descriptor, packet)
		if err != nil || packet[0]>>4 != 4 {
			continue
		}
		state.packetCount.Add(1)
		cost := time.Duration(state.packetCost.Load())
		isDropped := state.isPartitioned.Load() && int(packet[14])%2 != host%2
		if isDropped {
			cost /= 2
		}
		for start := time.Now(); time.Since(start) < cost; {
		}
		if !isDropped {
			packet[13], packet[17] = 2, 1
			_, _ = unix.Write(descriptor, packet[:size])
		}
	}
}

// runLoadValidator exchanges a small message with the leader of each round.
// Without a quorum it sends one to every peer in each 30th round instead.
func runLoadValidator(b *testing.B, state *loadState, self int) {
	const roundDuration, stalledRoundCount = 250 * time.Millisecond, 30
	config := Config{Dial: func(ctx context.Context, _ transport.PeerID, address string) (net.Conn, error) {
		dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 1, byte(self%loadHostCount), 1)}}
		dialer.Control = func(network, address string, rawConn syscall.RawConn) error {
			_ = rawConn.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
			return setSocketOptions(network, address, rawConn)
		}
		return dialer.DialContext(ctx, "tcp", address)
	}}
	var publicKeys []chain.PublicKey
	var weights []chain.Weight
	for index := range loadValidatorCount {
		key := keys.FromSeed([32]byte{byte(index), byte(index >> 8)})
		if index == self {
			config.Key = key
		}
		publicKeys, weights = append(publicKeys, key.GetPublicKey()), append(weights, 1)
		config.Addresses = append(config.Addresses, Address{HostPort: fmt.Sprintf("10.2.%d.1:%d", index%loadHostCount, 7000+index), IsPinned: true})
	}
	validators, err := chain.NewValidatorSet(publicKeys, weights)
	testutil.RequireNoError(b, err)
	config.Network = &chain.Network{ChainID: chain.Hash{1}, Validators: validators}
	config.Listener, err = Listen(fmt.Sprintf("10.1.%d.1:%d", self%loadHostCount, 7000+self))
	testutil.RequireNoError(b, err)
	mesh, err := New(config)
	testutil.RequireNoError(b, err)
	mesh.SetUrgent(true)
	mesh.Start()
	message, counts := make([]byte, 150), &state.validators[self]
	for previous := (Stats{}); ; {
		time.Sleep(time.Until(time.Now().Truncate(roundDuration).Add(roundDuration)))
		round := int(time.Now().UnixNano() / int64(roundDuration))
		for _, found := mesh.Live.Receive(); found; _, found = mesh.Live.Receive() {
		}
		connectedCount := 0
		for id := range transport.PeerID(loadValidatorCount) {
			if mesh.IsConnected(id) {
				connectedCount++
			}
		}
		isUrgent := connectedCount < loadQuorumCount || state.isStalled.Load()
		mesh.SetUrgent(isUrgent)
		for id := range loadValidatorCount {
			if leader := round % loadValidatorCount; isUrgent && (round+self)%stalledRoundCount == 0 || !isUrgent && (id == leader || self == leader) {
				mesh.Send(transport.PeerID(id), transport.LaneLive, message)
			}
		}
		mesh.Flush()
		stats := mesh.GetStats()
		counts.connectedCount.Store(int64(connectedCount))
		counts.handshakeCount.Add(int64(stats.HandshakeCount - previous.HandshakeCount))
		counts.probeCount.Add(int64(stats.ProbeCount - previous.ProbeCount))
		counts.failedDialCount.Add(int64(stats.FailedDialCount - previous.FailedDialCount))
		previous = stats
	}
}
