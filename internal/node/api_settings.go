package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

const (
	// These are the defaults of api.cpu_percent. Nobody waits for an observer.
	validatorCPUPercent = 50
	observerCPUPercent  = 90

	maxMetricsConnections = 64
	minAPIConnections     = 16
	// A validator can have an installed connection with a datagram socket, an unauthenticated and a dialed connection, and a standby.
	descriptorsPerValidator = 5
	// fixedDescriptorCount covers the mesh's further unauthenticated connections and the stores' files.
	fixedDescriptorCount = 256 + 256
)

func (n *node) newAPIScheduler() *quota.Scheduler {
	cpuPercent, processorCount := n.home.Config.API.CPUPercent, runtime.GOMAXPROCS(0)
	if !n.isValidator {
		return quota.NewScheduler(cmp.Or(cpuPercent, observerCPUPercent), processorCount)
	}
	scheduler := quota.NewScheduler(cmp.Or(cpuPercent, validatorCPUPercent), processorCount)
	scheduler.GetTransferRate = n.payments.GetTransferRate
	return scheduler
}

// reserveDescriptors returns api.max_connections, lowered to the file descriptors that storage and peers leave.
func reserveDescriptors(opened *home.Home, logger *slog.Logger) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	reservedCount := uint64(fixedDescriptorCount + maxMetricsConnections + opened.Config.Peers.MaxObservers +
		descriptorsPerValidator*opened.Network.Validators.Len())
	configuredCount := uint64(cmp.Or(opened.Config.API.MaxConnections, rpc.GetDefaultLimits().MaxConnections))
	if limit.Cur < reservedCount+minAPIConnections {
		return 0, fmt.Errorf("the limit on open files (ulimit -n) is %d, expected at least %d",
			limit.Cur, reservedCount+minAPIConnections)
	}
	if limit.Cur < reservedCount+configuredCount {
		logger.Warn("the limit on open files lowers api.max_connections",
			"open_files", limit.Cur, "max_connections", limit.Cur-reservedCount)
	}
	connectionCount := min(configuredCount, limit.Cur-reservedCount)
	quota.GrowDescriptorTable(int(reservedCount + connectionCount))
	return int(connectionCount), nil
}

// loadFaucet returns nil if the node has no faucet.
func loadFaucet(opened *home.Home) (*rpc.FaucetConfig, error) {
	settings := &opened.Config.API
	if settings.FaucetKeyFile == "" {
		return nil, nil
	}
	key, err := keys.Load(opened.GetPath(settings.FaucetKeyFile))
	if err != nil {
		return nil, fmt.Errorf("api.faucet_key_file: %w", err)
	}
	return &rpc.FaucetConfig{
		Key: key, Amount: uint64(settings.FaucetAmount), GrantsPerHour: settings.FaucetGrantsPerHour, Store: &grantLog{path: opened.GetPath(home.FaucetGrantsFile)},
	}, nil
}
