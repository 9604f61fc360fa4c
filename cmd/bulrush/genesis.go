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
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := keys.Load(*keyPath)
		if err != nil {
			return err
		}
		registration, err := genesis.SignRegistration(key, *chainName, genesis.Validator{Name: *name, Weight: chain.Weight(*weight), Address: *address})
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(registration)
	}
	return command
}

func newBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "build --chain NAME --accounts FILE --out DIR REGISTRATION...", Short: "Build a genesis from registrations and an account list", Args: cobra.MinimumNArgs(1),
		Long: "Writes DIR/genesis.json and DIR/accounts.bin. Validators are numbered in the order of the arguments.\n" +
			"The account list is a CSV file with the columns address (hex) and balance (digits only),\n" +
			"or a file from bulrush export, whose origin is printed and whose totals are checked.",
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
	commitHash := flags.String("commit-hash", "", "require an export with this commit hash, as the operators agreed")
	flags.Uint64Var((*uint64)(&parameters.SnapshotInterval), "snapshot-interval", uint64(parameters.SnapshotInterval), "blocks between ledger snapshots")
	command.RunE = func(command *cobra.Command, registrationPaths []string) error {
		validators, err := genesis.LoadRegistrations(*chainName, registrationPaths)
		if err != nil {
			return err
		}
		listFile, err := os.Open(*listPath)
		if err != nil {
			return fmt.Errorf("--accounts: %w", err)
		}
		defer listFile.Close()
		list, err := genesis.OpenAccountList(listFile)
		if err == nil && flags.Changed("commit-hash") {
			err = checkCommitHash(list.Export, *commitHash)
		}
		if err == nil && list.Export != nil {
			err = list.Export.CheckSuccessor(*chainName, parameters, validators)
		}
		if err != nil {
			return err
		}
		var unowned genesis.UnownedAddresses
		path, output := filepath.Join(*directory, genesis.FileName), command.OutOrStdout()
		document := genesis.New(*chainName, parameters, validators, genesis.AccountsSummary{})
		if list.Export != nil {
			document.PredecessorChainID = list.Export.ChainID
		}
		if _, err := genesis.BuildDocument(path, document, unowned.ScanAccounts(list.Accounts)); err != nil {
			return err
		}
		if err := printGenesis(output, document); err != nil {
			return err
		}
		if unowned.Count > 0 {
			fmt.Fprintf(output, "warning: no key can spend from %d of the accounts, such as this one: %v\n",
				unowned.Count, unowned.Example)
		}
		printAccountSource(output, list.Export, flags.Changed("commit-hash"))
		return nil
	}
	return command
}

func checkCommitHash(export *genesis.Export, expected string) error {
	if export == nil {
		return errors.New("--commit-hash: the account list is a plain list, which states no commit hash")
	}
	if !strings.EqualFold(export.CommitHash.String(), strings.TrimSpace(expected)) {
		return fmt.Errorf("--commit-hash is %q, but the export is of chain %s at height %d with commit hash %s",
			expected, export.ChainName, export.Height, export.CommitHash)
	}
	return nil
}

func printAccountSource(output io.Writer, export *genesis.Export, isCommitHashChecked bool) {
	if export == nil {
		fmt.Fprintln(output, "\nThe accounts come from a plain list, which states no origin or totals to check.")
		return
	}
	fmt.Fprintln(output, "\nThe accounts come from a complete export:")
	printExport(output, export)
	if !isCommitHashChecked {
		fmt.Fprintf(output, "warning: the export omits every transfer above height %d; compare that height "+
			"with the other operators' exports, and pass the agreed --commit-hash\n", export.Height)
	}
}

func printExport(output io.Writer, export *genesis.Export) {
	fmt.Fprintf(output, "origin       %s (%s)\nheight       %d\ncommit hash  %s\naccounts     %d\nsupply       %d\n",
		export.ChainName, export.ChainID, export.Height, export.CommitHash,
		export.Accounts.Count, export.Accounts.Supply)
}

func newValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use: "validate FILE", Short: "Check a genesis.json and the accounts.bin beside it, and print a summary", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			document, _, err := genesis.Validate(arguments[0])
			if err != nil {
				return err
			}
			return printGenesis(command.OutOrStdout(), document)
		},
	}
}

func printGenesis(output io.Writer, document *genesis.Document) error {
	network, err := document.BuildNetwork()
	if err != nil {
		return err
	}
	set := network.Validators
	fmt.Fprintf(output, "chain     %s\nchain id  %s\naccounts  %d\nsupply    %d\n\n", document.ChainName, network.ChainID, document.Accounts.Count, document.Accounts.Supply)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "INDEX\tNAME\tWEIGHT\tADDRESS\tKEY")
	for index, validator := range document.Validators {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\n", index, validator.Name, validator.Weight, validator.Address, validator.Key)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	nameByAddress := map[string]string{}
	for _, validator := range document.Validators {
		if !set.IsQuorum(set.TotalWeight - validator.Weight) {
			fmt.Fprintf(output, "warning: %s holds a third of the weight or more, so the network stops without it\n", validator.Name)
		}
		if otherName, found := nameByAddress[validator.Address]; found {
			fmt.Fprintf(output, "warning: %s and %s have the same address %s\n", otherName, validator.Name, validator.Address)
		}
		nameByAddress[validator.Address] = validator.Name
	}
	return nil
}
