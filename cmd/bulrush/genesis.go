package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
)

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "genesis", Short: "Register a validator, and build or validate a genesis", Args: cobra.NoArgs,
		// Without a Run function, cobra would accept an unknown subcommand.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newRegisterCommand(), newBuildCommand(), newValidateCommand())
	return command
}

func newRegisterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "register --key FILE --chain NAME --name NAME --address HOST:PORT", Short: "Print a signed registration for the coordinator", Args: cobra.NoArgs,
	}
	keyPath := addRequiredFlag(command, "key", "the validator's key file")
	chainName := addRequiredFlag(command, "chain", "the name of the new chain")
	name := addRequiredFlag(command, "name", "the validator's name")
	address := addRequiredFlag(command, "address", "the host:port at which other validators reach this one")
	weight := command.Flags().Uint64("weight", 1, "voting weight, as agreed with the coordinator")
	operatorKey := command.Flags().String("operator-key", "", "the public key of a key file that you keep offline; it can rotate the validator's key, or leave")
	exportPath := command.Flags().String("export", "", "your own export of the chain that this one replaces; the build then counts its weight, and refuses an earlier one")
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := keys.Load(*keyPath)
		if err != nil {
			return err
		}
		var exported genesis.OwnExport
		if command.Flags().Changed("export") {
			if exported, err = readOwnExport(*exportPath); err != nil {
				return fmt.Errorf("--export: %w", err)
			}
		}
		validator := genesis.Validator{Name: *name, Weight: chain.Weight(*weight), Address: *address}
		if command.Flags().Changed("operator-key") {
			if validator.OperatorKey, err = cli.ParsePublicKey(*operatorKey); err != nil {
				return fmt.Errorf("--operator-key: %w", err)
			}
		}
		registration, err := genesis.SignRegistration(key, *chainName, validator, exported)
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(registration)
	}
	return command
}

// readOwnExport needs only the first line of the export at path.
func readOwnExport(path string) (genesis.OwnExport, error) {
	file, err := os.Open(path)
	if err != nil {
		return genesis.OwnExport{}, err
	}
	defer file.Close()
	list, err := genesis.OpenAccountList(file)
	if err != nil {
		return genesis.OwnExport{}, err
	}
	if list.Export == nil {
		return genesis.OwnExport{}, fmt.Errorf("%s is a plain list, expected a file from bulrush export", path)
	}
	return list.Export.GetOwnExport(path), checkNoDraft(list.Export)
}

// addOtherExports appends the exports at paths to exports, unless one is later than export or contradicts it.
func addOtherExports(exports []genesis.OwnExport, paths []string, export *genesis.Export) ([]genesis.OwnExport, error) {
	for _, path := range paths {
		if export == nil {
			return nil, errors.New("--other-export: the account list is a plain list, expected an export")
		}
		own, err := readOwnExport(path)
		if err == nil {
			err = export.CheckOwnExport(own)
		}
		if err != nil {
			return nil, fmt.Errorf("--other-export: %w", err)
		}
		exports = append(exports, own)
	}
	return exports, nil
}

// setPredecessor makes document the successor of export, and returns a sentence on the weight that has exported.
// An export that may omit final blocks needs acceptsRisk, and its seal is left out, since it would call their transfers expired.
func setPredecessor(document *genesis.Document, export *genesis.Export, others []genesis.OwnExport, acceptsRisk bool) (string, error) {
	document.PredecessorChainID, document.PredecessorCommit = export.ChainID, export.GetCommit()
	weight, totalWeight, err := export.CheckRetiredWeight(others)
	switch {
	case err == nil:
		document.PredecessorSealRoot = export.SealRoot
		return fmt.Sprintf("Weight %d of %d signs no later block, so no final transfer is missing.", weight, totalWeight), nil
	case acceptsRisk:
		return "warning: the genesis may omit final transfers, and has no seal root: " + err.Error(), nil
	}
	return "", fmt.Errorf("%w\nAdd exports with `genesis register --export` or --other-export. "+
		"Only if those homes are lost, pass --accept-risk to omit such blocks", err)
}

func checkNoDraft(export *genesis.Export) error {
	if export.IsDraft {
		return errors.New("the export is a draft, so its home can still sign later blocks; export again without --draft")
	}
	return nil
}

func newBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "build --chain NAME --accounts FILE --out DIR REGISTRATION...", Short: "Build a genesis from registrations and an account list", Args: cobra.MinimumNArgs(1),
		Long: "Writes DIR/genesis.json and DIR/accounts.bin. Each build has another chain id. Validators are numbered in the order of the arguments.\n" +
			"The account list is a CSV file with the columns address (of any network, or hex) and balance (digits only),\n" +
			"or a file from bulrush export, whose totals are checked and which needs --commit-hash.\n" +
			"Unless governance has halted the exported chain, validators with a third of its weight must have exported too.",
	}
	chainName := addRequiredFlag(command, "chain", "the name of the new chain")
	listPath := addRequiredFlag(command, "accounts", "the account list")
	directory := addRequiredFlag(command, "out", "the output directory")
	parameters, flags := chain.GetDefaultParameters(), command.Flags()
	flags.Uint32Var((*uint32)(&parameters.EraRounds), "era-rounds", uint32(parameters.EraRounds), "rounds per era")
	flags.Uint32Var(&parameters.Window, "window", parameters.Window, "units that a validator may sign ahead of a quorum")
	flags.Uint32Var(&parameters.MaxPayloadBytes, "max-payload-bytes", parameters.MaxPayloadBytes, "limit on the transfers of one block")
	flags.Uint64Var(&parameters.MinimumBalance, "minimum-balance", parameters.MinimumBalance, "smallest amount that creates an account")
	flags.BoolVar(&parameters.LockMinimumBalance, "lock-minimum-balance", parameters.LockMinimumBalance,
		"keep the minimum balance in each account that a transfer creates")
	commitHash := flags.String("commit-hash", "", "the commit hash of the highest export, as the operators agreed; required with an export")
	otherExportPaths := flags.StringArray("other-export", nil, "the export of a validator whose registration names none; repeat it for each")
	acceptsRisk := flags.Bool("accept-risk", false, "build although under a third of the weight has exported, so that final transfers may be missing")
	allowsHeavyValidator := flags.Bool("allow-heavy-validator", false, "permit a third of the weight or more for one of four or more validators")
	flags.Uint64Var(&parameters.TransferFee, "transfer-fee", parameters.TransferFee, "the fee of each transfer, which goes to the treasury")
	flags.Uint32Var(&parameters.ExpiryWindowSeconds, "expiry-window-seconds", parameters.ExpiryWindowSeconds, "the period before its expiry in which a transfer can execute")
	flags.Uint32Var(&parameters.ReplayCapacity, "replay-capacity", parameters.ReplayCapacity, "limit on the executed transfers that have not expired yet")
	flags.Uint64Var((*uint64)(&parameters.SnapshotInterval), "snapshot-interval", uint64(parameters.SnapshotInterval), "blocks between ledger snapshots")
	flags.Uint32Var(&parameters.ChurnPercent, "churn-percent", uint32(parameters.GetChurnPercent()), "limit on the weight that joins, and on the weight that leaves, in one churn period")
	flags.Uint32Var(&parameters.ChurnPeriodSeconds, "churn-period-seconds", uint32(parameters.GetChurnPeriodSeconds()), "the period of --churn-percent")
	flags.Uint32Var(&parameters.TrustPeriodSeconds, "trust-period-seconds", uint32(parameters.GetTrustPeriodSeconds()), "the time for which a client trusts a validator set after it was last current")
	governanceKeys := flags.StringSlice("governance-key", nil, "a public key that can sign changes of the validators and parameters; repeat it for each key")
	governanceThreshold := flags.Int("governance-threshold", 0, "the number of governance keys that must sign a change (default: more than half)")
	command.RunE = func(command *cobra.Command, registrationPaths []string) error {
		// In a genesis file, 0 stands for the default.
		if parameters.ExpiryWindowSeconds == 0 || parameters.ReplayCapacity == 0 {
			return fmt.Errorf("--expiry-window-seconds is %d and --replay-capacity is %d, expected positive values",
				parameters.ExpiryWindowSeconds, parameters.ReplayCapacity)
		}
		if parameters.ChurnPercent == 0 || parameters.ChurnPeriodSeconds == 0 || parameters.TrustPeriodSeconds == 0 {
			return errors.New("--churn-percent, --churn-period-seconds and --trust-period-seconds must be positive")
		}
		governance, err := cli.ParseGovernance(*governanceKeys, *governanceThreshold)
		if err != nil {
			return fmt.Errorf("--governance-key: %w", err)
		}
		listFile, err := os.Open(*listPath)
		if err != nil {
			return fmt.Errorf("--accounts: %w", err)
		}
		defer listFile.Close()
		list, err := genesis.OpenAccountList(listFile)
		if err == nil && (list.Export != nil || flags.Changed("commit-hash")) {
			err = checkExport(list.Export, *commitHash)
		}
		if err != nil {
			return err
		}
		validators, exports, err := genesis.LoadRegistrationsWithExports(*chainName, registrationPaths, list.Export)
		if err == nil {
			exports, err = addOtherExports(exports, *otherExportPaths, list.Export)
		}
		if err != nil {
			return err
		}
		var unowned genesis.UnownedAddresses
		path, output := filepath.Join(*directory, genesis.FileName), command.OutOrStdout()
		document := genesis.New(*chainName, parameters, validators, genesis.AccountsSummary{})
		document.Governance = governance
		var weightReport string
		if list.Export != nil {
			if weightReport, err = setPredecessor(document, list.Export, exports, *acceptsRisk); err != nil {
				return err
			}
		}
		if heavy, isAvoidable, err := document.ListHeavyValidators(); err != nil {
			return err
		} else if len(heavy) != 0 && isAvoidable && !*allowsHeavyValidator {
			return fmt.Errorf("%s; have it register again with a lower --weight, or pass --allow-heavy-validator", heavy[0])
		}
		if _, err := genesis.BuildDocument(path, document, genesis.RequireSupply(parameters, unowned.ScanAccounts(list.Accounts))); err != nil {
			return err
		}
		if err := printGenesis(output, document); err != nil {
			return err
		}
		if unowned.Count > 0 {
			fmt.Fprintf(output, "warning: no key can spend from %d of the accounts, such as this one: %v\n",
				unowned.Count, unowned.Example)
		}
		printAccountSource(output, list.Export, weightReport)
		return nil
	}
	return command
}

func checkExport(export *genesis.Export, expected string) error {
	if export == nil {
		return errors.New("--commit-hash: the account list is a plain list, which states no commit hash")
	}
	if err := checkNoDraft(export); err != nil {
		return err
	}
	if expected == "" {
		return fmt.Errorf("an export needs --commit-hash: this one omits every transfer above height %d, "+
			"so compare the heights of all operators' exports, and pass the commit hash of the highest", export.Height)
	}
	if !strings.EqualFold(export.CommitHash.String(), strings.TrimSpace(expected)) {
		return fmt.Errorf("--commit-hash is %q, but the export is of chain %s at height %d with commit hash %s",
			expected, export.ChainName, export.Height, export.CommitHash)
	}
	return nil
}

func printAccountSource(output io.Writer, export *genesis.Export, weightReport string) {
	if export == nil {
		fmt.Fprintln(output, "\nThe accounts come from a plain list, which states no origin or totals to check.")
		return
	}
	fmt.Fprintln(output, "\nThe accounts come from an export:")
	printExport(output, export)
	fmt.Fprintln(output, weightReport)
}

func printExport(output io.Writer, export *genesis.Export) {
	fmt.Fprintf(output, "origin       %s (%s)\nheight       %d\ncommit hash  %s\naccounts     %d\nsupply       %d\n",
		export.ChainName, export.ChainID, export.Height, export.CommitHash,
		export.Accounts.Count, export.Accounts.Supply)
	if export.SealRoot != (chain.Hash{}) {
		fmt.Fprintf(output, "seal root    %s\n", export.SealRoot)
	}
	if retirement := export.Retirement; retirement != (genesis.Retirement{}) {
		fmt.Fprintf(output, "weight       %d of %d\n", retirement.Weight, retirement.TotalWeight)
	}
}

func newValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "validate FILE", Short: "Check a genesis.json and the accounts.bin beside it, and print a summary with the parameters", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			document, _, err := genesis.Validate(arguments[0])
			if err != nil {
				return err
			}
			if err := printGenesis(command.OutOrStdout(), document); err != nil {
				return err
			}
			return genesis.CheckSupply(document.Parameters, document.Accounts.Supply)
		},
	}
}

// printParameters writes rows of two cells, and an empty line.
func printParameters(table io.Writer, document *genesis.Document) {
	if commit := document.PredecessorCommit; commit != (genesis.ExportedCommit{}) {
		fmt.Fprintf(table, "predecessor\t%s\nexported height\t%d\nexported commit hash\t%s\nexported seal root\t%s\n\n",
			document.PredecessorChainID, commit.Height, commit.Hash, document.PredecessorSealRoot)
	}
	parameters := document.Parameters
	windowSeconds, capacity := parameters.GetExpiryWindowSeconds(), uint64(parameters.GetReplayCapacity())
	for _, row := range []struct {
		name  string
		value any
	}{
		{"rules_version", uint64(parameters.Rules)},
		{"era_rounds", uint64(parameters.EraRounds)},
		{"window", parameters.Window},
		{"max_payload_bytes", parameters.MaxPayloadBytes},
		{"snapshot_interval", uint64(parameters.SnapshotInterval)},
		{"minimum_balance", parameters.MinimumBalance},
		{"lock_minimum_balance", parameters.LockMinimumBalance},
		{"transfer_fee", parameters.TransferFee},
		{"expiry_window_seconds", windowSeconds},
		{"replay_capacity", fmt.Sprintf("%d (%d transfers/s at the longest expiry)", capacity, capacity/windowSeconds)},
		{"churn_percent", parameters.GetChurnPercent()},
		{"churn_period_seconds", parameters.GetChurnPeriodSeconds()},
		{"trust_period_seconds", parameters.GetTrustPeriodSeconds()},
		{"governance", document.Governance.Describe()},
	} {
		fmt.Fprintf(table, "%s\t%v\n", row.name, row.value)
	}
	fmt.Fprintln(table)
}

func printGenesis(output io.Writer, document *genesis.Document) error {
	network, err := document.BuildNetwork()
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "chain     %s\nchain id  %s\naccounts  %d\nsupply    %d\n\n", document.ChainName, network.ChainID, document.Accounts.Count, document.Accounts.Supply)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printParameters(table, document)
	fmt.Fprintln(table, "INDEX\tNAME\tWEIGHT\tADDRESS\tKEY")
	for index, validator := range document.Validators {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\n", index, validator.Name, validator.Weight, validator.Address, validator.Key)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	heavy, _, err := document.ListHeavyValidators()
	if err != nil {
		return err
	}
	for _, description := range heavy {
		fmt.Fprintln(output, "warning:", description)
	}
	nameByAddress := map[string]string{}
	for _, validator := range document.Validators {
		if otherName, found := nameByAddress[validator.Address]; found {
			fmt.Fprintf(output, "warning: %s and %s have the same address %s\n", otherName, validator.Name, validator.Address)
		}
		nameByAddress[validator.Address] = validator.Name
	}
	return nil
}
