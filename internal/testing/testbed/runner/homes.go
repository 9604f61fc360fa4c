package runner

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// buildConfig returns the shipped defaults with the scenario's settings, the overrides and the node's addresses.
func (h *host) buildConfig(node *scenario.Node) (config.Config, error) {
	values := map[string]string{
		"storage.disk_cap": h.plan.DiskCap.String(), "consensus.threshold_percent": fmt.Sprint(node.Group.Threshold),
		"runtime.memory_limit": (h.plan.MemoryCap / 4 * 3).String(),
	}
	for _, override := range h.ConfigOverrides {
		key, value, found := strings.Cut(override, "=")
		if !found {
			return config.Config{}, fmt.Errorf("--set is %q, expected section.key=value", override)
		}
		values[key] = value
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value := values[key]
		if _, err := strconv.ParseFloat(value, 64); err != nil && value != "true" && value != "false" {
			value = strconv.Quote(value)
		}
		fmt.Fprintf(&text, "%s = %s\n", key, value)
	}
	settings, err := config.Parse([]byte(text.String()))
	if err != nil {
		return config.Config{}, fmt.Errorf("--set: %w", err)
	}
	settings.Storage.Archive = node.IsArchive()
	settings.Peers.ListenAddress = mesh.DeriveListenAddress(h.getNodeAddress(node.Index, peerPort))
	settings.API.ListenAddress = mesh.DeriveListenAddress(h.getNodeAddress(node.Index, apiPort))
	settings.Metrics.ListenAddress = h.getNodeAddress(node.Index, metricsPort)
	settings.Peers.Addresses = map[string]string{}
	for _, target := range h.plan.ListValidators() {
		if proxyHost, found := h.rules.FindProxyHost(node.Index, target.Index); found && target.Index != node.Index {
			settings.Peers.Addresses[target.Name] = h.getProxyAddress(proxyHost)
		}
	}
	return settings, nil
}

// prepareHomes creates the homes of this host's nodes in h.directory and deletes
// those of any other run. It keeps those of the same run and then sets h.isResumed.
func (h *host) prepareHomes(document *genesis.Document, accounts workload.AccountsFile) error {
	definitionPath := filepath.Join(h.directory, definitionFileName)
	if previous, err := readDefinition(definitionPath); err == nil && h.StartTime != 0 && previous.isEqual(h.Definition) {
		h.isResumed = true
		return nil
	}
	if lateness := time.Since(time.Unix(h.StartTime, 0)) + h.plan.WarmUp; h.StartTime != 0 && lateness > 0 {
		return fmt.Errorf("--start-time is %d, so the warm-up of %v began %v ago", h.StartTime, h.plan.WarmUp, lateness.Round(time.Second))
	}
	if err := os.RemoveAll(h.directory); err != nil {
		return err
	}
	genesisPath := filepath.Join(h.directory, genesis.FileName)
	// The homes hard-link the symbolic link, so the accounts are never copied.
	if err := errors.Join(os.MkdirAll(h.directory, 0o755), document.Save(genesisPath), os.Symlink(accounts.Path, genesis.GetAccountsPath(genesisPath))); err != nil {
		return err
	}
	for _, node := range h.nodes {
		settings, err := h.buildConfig(node.Node)
		if err != nil {
			return err
		}
		options := home.CreateOptions{GenesisPath: genesisPath, Key: workload.DeriveNodeKey(h.plan.Seed, node.Index), Config: &settings, SharesAccounts: true}
		if _, err := home.Create(node.home, options); err != nil {
			return err
		}
	}
	// The definition is written last, so it implies complete homes.
	return fileio.WriteJSON(definitionPath, h.Definition)
}
