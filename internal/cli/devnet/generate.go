package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
)

const (
	chainName = "devnet"
	// eraRounds makes an idle devnet pass several eras a minute.
	eraRounds        = 32
	snapshotInterval = 64
	diskCap          = 1 << 30
	// A devnet allows any change of its validators once a second.
	churnPercent, churnPeriodSeconds = 100, 1

	governanceKeyCount, governanceThreshold = 3, 2
	// keysDirectory holds the governance keys and the operator keys, which a real network keeps offline.
	keysDirectory = "governance"

	accountCount   = 8
	accountBalance = 1_000_000_000_000
	// portsPerNode are consecutive: peers, API, metrics.
	portsPerNode = 3

	archiveName       = "archive"
	accountsDirectory = "accounts"
	// The faucet and the sample transfer have their own accounts, so they change no listed one.
	faucetKeyName = "faucet"
	sampleKeyName = "sample"
	// stagingDirectory holds the genesis until every home exists.
	stagingDirectory = "staging"
)

func getValidatorName(index int) string { return "validator-" + strconv.Itoa(index) }

func getAccountName(index int) string { return "account-" + strconv.Itoa(index) }

func getKeyPath(directory, name string) string {
	return filepath.Join(directory, accountsDirectory, name+".key")
}

// generateNetwork writes the keys, the genesis and every home. directory/genesis.json appears last and marks completion.
func generateNetwork(directory string, validatorCount, requestedPort int) error {
	basePort, err := chooseBasePort(requestedPort, (validatorCount+1)*portsPerNode)
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(directory, accountsDirectory), 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s has an %s directory but no %s; delete the incomplete devnet or choose another directory", directory, accountsDirectory, genesis.FileName)
	} else if err != nil {
		return err
	}
	accounts, err := generateAccounts(directory)
	if err != nil {
		return err
	}
	nodeKeys := make([]*keys.PrivateKey, validatorCount+1)
	validators := make([]genesis.Validator, validatorCount)
	for index := range validators {
		nodeKeys[index] = keys.Generate()
		validators[index] = genesis.Validator{Name: getValidatorName(index), Key: nodeKeys[index].GetPublicKey(), Weight: 1, Address: formatAddress(basePort + index*portsPerNode)}
		if validators[index].OperatorKey, err = generateOfflineKey(directory, "operator-"+strconv.Itoa(index)); err != nil {
			return err
		}
	}
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds, parameters.SnapshotInterval = eraRounds, snapshotInterval
	parameters.ChurnPercent, parameters.ChurnPeriodSeconds = churnPercent, churnPeriodSeconds
	document := genesis.New(chainName, parameters, validators, genesis.AccountsSummary{})
	document.Governance = membership.Governance{Threshold: governanceThreshold, Keys: make([]chain.PublicKey, governanceKeyCount)}
	for index := range document.Governance.Keys {
		if document.Governance.Keys[index], err = generateOfflineKey(directory, "governance-"+strconv.Itoa(index)); err != nil {
			return err
		}
	}
	stagedPath := filepath.Join(directory, stagingDirectory, genesis.FileName)
	if _, err := genesis.BuildDocument(stagedPath, document, genesis.StreamAccounts(accounts)); err != nil {
		return err
	}
	for index, name := range listNodeNames(validatorCount) {
		settings := config.GetDefault()
		settings.API.ListenAddress = formatAddress(basePort + index*portsPerNode + 1)
		settings.Metrics.ListenAddress = formatAddress(basePort + index*portsPerNode + 2)
		settings.Storage = config.Storage{DiskCap: diskCap, Archive: name == archiveName}
		if index == 0 {
			settings.API.FaucetKeyFile = getKeyPath("..", faucetKeyName)
		}
		if _, err := home.Create(filepath.Join(directory, name), home.CreateOptions{GenesisPath: stagedPath, Key: nodeKeys[index], Config: &settings}); err != nil {
			return err
		}
	}
	genesisPath := filepath.Join(directory, genesis.FileName)
	if err := os.Rename(genesis.GetAccountsPath(stagedPath), genesis.GetAccountsPath(genesisPath)); err != nil {
		return err
	}
	return errors.Join(os.Rename(stagedPath, genesisPath), os.Remove(filepath.Dir(stagedPath)))
}

// listNodeNames returns the names of the homes: the validators, then the archive node.
func listNodeNames(validatorCount int) (names []string) {
	for index := range validatorCount {
		names = append(names, getValidatorName(index))
	}
	return append(names, archiveName)
}

func generateOfflineKey(directory, name string) (chain.PublicKey, error) {
	if err := os.MkdirAll(filepath.Join(directory, keysDirectory), 0o700); err != nil {
		return chain.PublicKey{}, err
	}
	key := keys.Generate()
	return key.GetPublicKey(), key.Save(filepath.Join(directory, keysDirectory, name+".key"))
}

func generateAccounts(directory string) (accounts []genesis.Account, err error) {
	names := []string{faucetKeyName, sampleKeyName}
	for index := range accountCount {
		names = append(names, getAccountName(index))
	}
	for _, name := range names {
		key := keys.Generate()
		if err := key.Save(getKeyPath(directory, name)); err != nil {
			return nil, err
		}
		accounts = append(accounts, genesis.Account{Address: key.GetPublicKey(), Balance: accountBalance})
	}
	return accounts, nil
}
