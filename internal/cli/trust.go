package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
)

const (
	genesisVariable = "BULRUSH_GENESIS"
	// accountsDirectory is the directory of a devnet's key files. The genesis is in its parent.
	accountsDirectory = "accounts"
)

var errNoGenesis = errors.New("no trusted genesis: pass --genesis FILE or --chain-id HEX, set " + genesisVariable + ", or put " + genesis.FileName + " beside the key file")

// trustFlags select the genesis that proofs are checked against.
type trustFlags struct {
	genesisPath string
	chainID     string
	anchor      client.Anchor
	// keyPath is the value of --key, if the command has that flag.
	keyPath string
	// isPinOptional lets a command that decides no payment use a remote node's genesis, with a warning.
	isPinOptional bool
}

func (i *invocation) addGenesisFlag() {
	i.command.Flags().StringVar(&i.trust.genesisPath, "genesis", "", "the trusted genesis.json (default $"+genesisVariable+")")
	i.command.Flags().TextVar(&i.trust.anchor, "anchor", client.Anchor{}, "the `ANCHOR` of a later epoch to trust than the genesis, as bulrush governance list prints it")
}

func (i *invocation) addTrustFlags() {
	i.addGenesisFlag()
	i.command.Flags().StringVar(&i.trust.chainID, "chain-id", "", "the trusted chain id; the genesis is then downloaded and checked against it")
}

func (i *invocation) addKeyFlag() {
	i.command.Flags().StringVar(&i.trust.keyPath, "key", "", "the sender's key file (required); a genesis.json beside it is the trusted genesis,\n"+
		"unless --genesis, --chain-id or $"+genesisVariable+" is set")
}

// findGenesisPath returns the path of the pinned genesis, or "".
func (t *trustFlags) findGenesisPath() string {
	if t.genesisPath != "" || t.chainID != "" {
		return t.genesisPath
	}
	if path := os.Getenv(genesisVariable); path != "" || t.keyPath == "" {
		return path
	}
	keyPath, _ := filepath.Abs(t.keyPath) // On failure, the relative path serves.
	directories := []string{filepath.Dir(cmp.Or(keyPath, t.keyPath))}
	if filepath.Base(directories[0]) == accountsDirectory {
		directories = append(directories, filepath.Dir(directories[0]))
	}
	for _, directory := range directories {
		path := filepath.Join(directory, genesis.FileName)
		if _, err := os.Lstat(path); err == nil {
			return path
		}
	}
	return ""
}

func (t *trustFlags) isPinned() bool { return t.chainID != "" || t.findGenesisPath() != "" }

// resolveNetwork returns the result of resolveGenesis with the anchor of --anchor.
func (i *invocation) resolveNetwork(ctx context.Context, inspector *client.Inspector) (*client.Network, error) {
	network, err := i.resolveGenesis(ctx, inspector)
	if err == nil {
		network.Anchor = cmp.Or(i.trust.anchor, network.Anchor)
	}
	return network, err
}

// resolveGenesis returns the pinned genesis. Without a pin it accepts the genesis
// of nodes on this machine only, because a node that chooses the genesis can prove anything.
func (i *invocation) resolveGenesis(ctx context.Context, inspector *client.Inspector) (*client.Network, error) {
	var chainID *client.Hash
	if i.trust.chainID != "" {
		chainID = new(client.Hash)
		if err := parseHex(chainID, i.trust.chainID, "--chain-id"); err != nil {
			return nil, err
		}
	}
	if path := i.trust.findGenesisPath(); path != "" {
		network, err := client.LoadGenesis(path)
		if err == nil && chainID != nil && network.ChainID != *chainID {
			return nil, fmt.Errorf("%s has chain id %s, but --chain-id is %s", path, network.ChainID, chainID)
		}
		return network, err
	}
	if chainID == nil && slices.ContainsFunc(i.nodes, isRemoteURL) {
		if !i.trust.isPinOptional {
			return nil, errNoGenesis
		}
		i.command.PrintErrln("warning: checking against the node's own genesis; pass --genesis FILE or --chain-id HEX unless you trust the node")
	}
	return inspector.FetchNetwork(ctx, chainID)
}

func isRemoteURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil {
		return true
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // A host name yields the zero address, which is not loopback.
	return !address.IsLoopback() && !strings.EqualFold(parsed.Hostname(), "localhost")
}
