// Package runner executes one host's share of a scenario: it creates the homes,
// supervises the processes, applies the faults and records what happened. It
// never runs a command on another machine.
package runner

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strconv"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const (
	definitionFileName = "run.json"
	maxDefinitionSize  = 1 << 20
	chainName          = "testbed"
	loopbackHost       = "127.0.0.1"
	// DefaultBasePort is the first port of a run on several machines.
	DefaultBasePort = 7100
)

// The ports of one node, relative to its first. The ports of the hosts' proxies follow those of the last node,
// and the new peer ports of the nodes that move follow those.
const (
	peerPort = iota
	apiPort
	metricsPort
	portsPerNode
)

// Definition is everything that the hosts of one run must agree on. Each host
// saves it beside its record, so that the checker needs no further arguments.
type Definition struct {
	ScenarioName string `json:"scenario_name"`
	ScenarioText string `json:"scenario_text"`
	// Seed, if set, replaces the scenario's seed.
	Seed      *uint64            `json:"seed,omitempty"`
	Scaling   scenario.Scaling   `json:"scaling"`
	Placement scenario.Placement `json:"placement"`
	// Hosts holds the name or IP address of each entry of Plan.HostList.
	Hosts    []string `json:"hosts"`
	BasePort int      `json:"base_port"`
	// StartTime is the end of the warm-up in Unix seconds. It is 0 on one machine, which starts once its nodes are ready.
	StartTime int64 `json:"start_time"`
	// ConfigOverrides are key=value settings for the configuration of every node.
	ConfigOverrides []string `json:"config_overrides,omitempty"`
}

// BuildPlan parses and scales the scenario.
func (d *Definition) BuildPlan() (*scenario.Plan, error) {
	parsed, err := scenario.Parse([]byte(d.ScenarioText))
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", d.ScenarioName, err)
	}
	parsed.Name = d.ScenarioName
	if d.Seed != nil {
		parsed.Seed = *d.Seed
	}
	if err := parsed.Scale(d.Scaling); err != nil {
		return nil, err
	}
	return scenario.BuildPlan(parsed, d.Placement)
}

func readDefinition(path string) (*Definition, error) {
	encoded, err := fileio.ReadText(path, maxDefinitionSize)
	if err != nil {
		return nil, err
	}
	definition := new(Definition)
	if err := json.Unmarshal(encoded, definition); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return definition, nil
}

// findDefinition returns the definition that all run.json files in or below directories share.
func findDefinition(directories []string) (*Definition, error) {
	var first *Definition
	var firstPath string
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != definitionFileName {
				return err
			}
			definition, err := readDefinition(path)
			if err == nil && first == nil {
				first, firstPath = definition, path
			} else if err == nil && !first.isEqual(definition) {
				return fmt.Errorf("%s and %s describe different runs", firstPath, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if first == nil {
		return nil, fmt.Errorf("found no %s in %v", definitionFileName, directories)
	}
	return first, nil
}

func (d *Definition) isEqual(other *Definition) bool { return reflect.DeepEqual(d, other) }

// layout assigns the addresses of a run. Ports are unique across hosts, so several hosts can share one machine.
type layout struct {
	*Definition
	plan *scenario.Plan
}

func countPorts(plan *scenario.Plan) int {
	return len(plan.Nodes)*portsPerNode + len(plan.HostList) + len(plan.ListMoves())
}

func (l layout) validateLayout() error {
	if len(l.Hosts) != len(l.plan.HostList) {
		return fmt.Errorf("--hosts lists %d hosts, expected %d; the plan command prints their roles", len(l.Hosts), len(l.plan.HostList))
	}
	if maxPort := 65536 - countPorts(l.plan); l.BasePort < 1 || l.BasePort > maxPort {
		return fmt.Errorf("--base-port is %d, expected 1 to %d", l.BasePort, maxPort)
	}
	for index := range l.Hosts {
		if err := genesis.ValidateAddress(l.getProxyAddress(index)); err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
	}
	return nil
}

func (l layout) formatAddress(host string, relativePort int) string {
	return net.JoinHostPort(host, strconv.Itoa(l.BasePort+relativePort))
}

// getNodeAddress returns the address of one of a node's ports. Only its own host reaches its metrics.
func (l layout) getNodeAddress(node, port int) string {
	host := l.Hosts[l.plan.Nodes[node].Host]
	if port == metricsPort {
		host = loopbackHost
	}
	return l.formatAddress(host, node*portsPerNode+port)
}

func (l layout) getProxyAddress(hostIndex int) string {
	return l.formatAddress(l.Hosts[hostIndex], len(l.plan.Nodes)*portsPerNode+hostIndex)
}

// PrepareAccounts returns the genesis accounts of plan from cacheDirectory, and first derives them if they are missing.
func PrepareAccounts(plan *scenario.Plan, cacheDirectory string) (workload.AccountsFile, error) {
	absoluteDirectory, err := filepath.Abs(cacheDirectory)
	if err != nil {
		return workload.AccountsFile{}, err
	}
	return workload.New(plan.Scenario).PrepareFile(absoluteDirectory)
}

// GetDefaultCacheDirectory returns the per-user directory for genesis accounts.
func GetDefaultCacheDirectory() string {
	directory, err := os.UserCacheDir()
	if err != nil {
		directory = os.TempDir()
	}
	return filepath.Join(directory, "bulrush-testbed")
}

// buildRun derives the genesis and the input of the load generator, the monitor and the checker.
func (l layout) buildRun(accounts workload.AccountsFile) (*record.Run, *genesis.Document, error) {
	run := &record.Run{Plan: l.plan, Workload: workload.New(l.plan.Scenario)}
	var validators []genesis.Validator
	for _, node := range l.plan.Nodes {
		run.APIURLs = append(run.APIURLs, "http://"+l.getNodeAddress(node.Index, apiPort))
		run.MetricsURLs = append(run.MetricsURLs, "http://"+l.getNodeAddress(node.Index, metricsPort))
		if !node.IsArchive() && l.plan.IsInGenesis(node.Group) {
			validators = append(validators, genesis.Validator{
				Name: node.Name, Key: workload.DeriveNodeKey(l.plan.Seed, node.Index).GetPublicKey(),
				Weight: node.Group.Weight, Address: l.getNodeAddress(node.Index, peerPort),
			})
		}
	}
	document := genesis.New(chainName, l.plan.GetChainParameters(), validators, accounts.Summary)
	if l.plan.HasChanges() {
		addGovernance(document, l.plan.Seed)
	}
	var err error
	if run.Network, err = document.BuildNetwork(); err != nil {
		return nil, nil, err
	}
	run.Book, err = workload.LoadAddressBook(run.Workload, accounts)
	return run, document, err
}
