// Package devnet runs a local network with one process per node: the
// validators, the first with a faucet, and an archive node.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// DefaultValidatorCount is the size of a new devnet.
	DefaultValidatorCount = 4
	// ManifestFileName names the file that appears once the devnet is ready.
	ManifestFileName = "devnet.json"

	startTimeout = 2 * time.Minute
)

// Options configures Run. A zero count or port selects that of the existing devnet, or else a default.
type Options struct {
	// Directory holds the devnet. If it is empty, a temporary one is used and deleted afterwards.
	Directory      string
	ValidatorCount int
	BasePort       int
	// Executable is the bulrush program, and Invocation the words with which the user runs it.
	Executable, Invocation string
	Output                 io.Writer
}

// Manifest is the content of devnet.json.
type Manifest struct {
	ChainID     chain.Hash `json:"chain_id"`
	GenesisFile string     `json:"genesis_file"`
	Validators  []Node     `json:"validators"`
	Archive     Node       `json:"archive"`
	FaucetURL   string     `json:"faucet_url"`
	Accounts    []Account  `json:"accounts"`
}

// Node describes one process.
type Node struct {
	Home       string `json:"home"`
	APIURL     string `json:"api_url"`
	MetricsURL string `json:"metrics_url"`
	PID        int    `json:"pid"`
}

// Account is a funded account.
type Account struct {
	Address chain.PublicKey `json:"address"`
	KeyFile string          `json:"key_file"`
}

// Run creates or resumes a devnet and runs it until ctx ends. It does not restart a node that exits.
func Run(ctx context.Context, options Options) (err error) {
	if options.ValidatorCount < 0 || options.ValidatorCount > chain.MaxValidators {
		return fmt.Errorf("validator count is %d, expected 1 to %d", options.ValidatorCount, chain.MaxValidators)
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "bulrush-devnet-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return err
	}
	lock, err := home.LockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := os.Remove(filepath.Join(options.Directory, ManifestFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	network, err := prepareNetwork(options)
	if err != nil {
		return err
	}
	if err := runNodes(ctx, options, network); ctx.Err() == nil {
		return err
	}
	return nil
}

// prepareNetwork generates the network, or checks the options against the existing one.
func prepareNetwork(options Options) (*chain.Network, error) {
	genesisPath := filepath.Join(options.Directory, genesis.FileName)
	if _, err := os.Stat(genesisPath); errors.Is(err, fs.ErrNotExist) {
		if err := generateNetwork(options.Directory, cmp.Or(options.ValidatorCount, DefaultValidatorCount), options.BasePort); err != nil {
			return nil, err
		}
	}
	document, network, err := genesis.LoadDocument(genesisPath)
	if err != nil {
		return nil, err
	}
	if count := len(document.Validators); options.ValidatorCount != 0 && options.ValidatorCount != count {
		return nil, fmt.Errorf("the devnet in %s has %d validators, not %d; omit --validators or choose another --dir", options.Directory, count, options.ValidatorCount)
	}
	if address := document.Validators[0].Address; options.BasePort != 0 && address != formatAddress(options.BasePort) {
		return nil, fmt.Errorf("the devnet in %s starts at %s, not at port %d; omit --base-port or choose another --dir", options.Directory, address, options.BasePort)
	}
	return network, nil
}

func runNodes(ctx context.Context, options Options, network *chain.Network) error {
	fmt.Fprintf(options.Output, "Starting %d validators and an archive node in %s\n", network.Validators.Len(), options.Directory)
	var processes []*nodeProcess
	defer func() { stopNodes(processes) }()
	for _, name := range listNodeNames(network.Validators.Len()) {
		nodeHome := filepath.Join(options.Directory, name)
		settings, err := config.Load(filepath.Join(nodeHome, home.ConfigFile))
		if err != nil {
			return err
		}
		if err := waitUntilUnlocked(ctx, nodeHome); err != nil {
			return err
		}
		process, err := startNode(options.Executable, Node{Home: nodeHome, APIURL: "http://" + settings.API.ListenAddress, MetricsURL: "http://" + settings.Metrics.ListenAddress + "/metrics"})
		if err != nil {
			return err
		}
		processes = append(processes, process)
	}
	manifest, err := buildManifest(options.Directory, network, processes)
	if err != nil {
		return err
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := waitUntilReady(startContext, processes); err != nil {
		return err
	}
	for _, process := range processes {
		fmt.Fprintf(options.Output, "  %-13s %s  pid %d\n", filepath.Base(process.Home), process.APIURL, process.PID)
	}
	if err := sendSampleTransfer(startContext, options, manifest); err != nil {
		return fmt.Errorf("sample transfer: %w", err)
	}
	manifestPath := filepath.Join(options.Directory, ManifestFileName)
	if err := fileio.WriteJSON(manifestPath, manifest); err != nil {
		return err
	}
	fmt.Fprintf(options.Output, "Ready. Nodes and funded accounts are listed in %s. Press Ctrl-C to stop.\n", manifestPath)
	fmt.Fprintf(options.Output, "Open a node's URL in a browser, or try:\n  %s transfer --node %s --genesis %s --key %s --to %s --amount 5000\n",
		options.Invocation, manifest.Validators[0].APIURL, manifest.GenesisFile, manifest.Accounts[0].KeyFile,
		types.FormatAddress(manifest.ChainID, manifest.Accounts[1].Address))
	reportExits(ctx, options, processes)
	return nil
}

func buildManifest(directory string, network *chain.Network, processes []*nodeProcess) (*Manifest, error) {
	manifest := &Manifest{
		ChainID: network.ChainID, GenesisFile: filepath.Join(directory, genesis.FileName),
		Archive: processes[len(processes)-1].Node, FaucetURL: processes[0].APIURL,
	}
	for _, process := range processes[:len(processes)-1] {
		manifest.Validators = append(manifest.Validators, process.Node)
	}
	for index := range accountCount {
		keyPath := getKeyPath(directory, getAccountName(index))
		key, err := keys.Load(keyPath)
		if err != nil {
			return nil, err
		}
		manifest.Accounts = append(manifest.Accounts, Account{Address: key.GetPublicKey(), KeyFile: keyPath})
	}
	return manifest, nil
}

// reportExits prints a line for each node that exits, until ctx ends.
func reportExits(ctx context.Context, options Options, processes []*nodeProcess) {
	exits := make(chan *nodeProcess, len(processes))
	for _, process := range processes {
		go func() {
			<-process.exited
			exits <- process
		}()
	}
	for {
		select {
		case process := <-exits:
			// Ctrl-C reaches the nodes too.
			if ctx.Err() == nil {
				fmt.Fprintf(options.Output, "%s exited (%s). Restart it with: %s start --home %s\n",
					filepath.Base(process.Home), process.command.ProcessState, options.Invocation, process.Home)
			}
		case <-ctx.Done():
			return
		}
	}
}
