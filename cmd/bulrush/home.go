package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
)

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{Use: "keygen --out FILE", Short: "Create a validator or account key and print its public key, which is the address", Args: cobra.NoArgs}
	path := addRequiredFlag(command, "out", "the key file to create; an existing file is never replaced")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := os.MkdirAll(filepath.Dir(*path), 0o700); err != nil {
			return err
		}
		key := keys.Generate()
		if err := key.Save(*path); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), key.GetPublicKey())
		return nil
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init --home DIR --genesis FILE [--key FILE]", Short: "Create a node's home directory", Args: cobra.NoArgs,
		Long: "Copies the genesis into DIR, writes config.toml and creates the signing state. The node is a validator if its\n" +
			"key is in the genesis, and otherwise an observer. A key or configuration that DIR already holds is kept.",
	}
	directory := addHomeFlag(command)
	genesisPath := addRequiredFlag(command, "genesis", "the network's genesis.json, with accounts.bin beside it")
	keyPath := command.Flags().String("key", "", "key file to copy into DIR (default DIR/node.key, or a new key)")
	isRecovery := command.Flags().Bool("recover", false, "the key has run on this chain before and its home is lost: create no signing state")
	apiAddress := command.Flags().String("api-address", "", "sets api.listen_address (default "+config.GetDefault().API.ListenAddress+")")
	metricsAddress := command.Flags().String("metrics-address", "", "sets metrics.listen_address (default "+config.GetDefault().Metrics.ListenAddress+")")
	isArchive := command.Flags().Bool("archive", false, "sets storage.archive: keep and index every block")
	command.RunE = func(command *cobra.Command, _ []string) error {
		document, network, err := genesis.Validate(*genesisPath)
		if err != nil {
			return err
		}
		options := home.CreateOptions{GenesisPath: *genesisPath, OmitSigningState: *isRecovery}
		if *apiAddress != "" || *metricsAddress != "" || *isArchive {
			options.EditConfig = func(settings *config.Config) {
				settings.API.ListenAddress = cmp.Or(*apiAddress, settings.API.ListenAddress)
				settings.Metrics.ListenAddress = cmp.Or(*metricsAddress, settings.Metrics.ListenAddress)
				settings.Storage.Archive = *isArchive || settings.Storage.Archive
			}
		}
		if *keyPath != "" {
			if options.Key, err = keys.Load(*keyPath); err != nil {
				return err
			}
		}
		publicKey, err := home.Create(*directory, options)
		if err != nil {
			return err
		}
		role := "an observer, because its key is not in the genesis"
		if index, found := network.Validators.FindIndex(publicKey); found {
			role = "validator " + document.Validators[index].Name
		}
		fmt.Fprintf(command.OutOrStdout(), "Initialized %s as %s.\nchain id    %s\npublic key  %s\nReview %s, then run: bulrush start --home %s\n",
			*directory, role, network.ChainID, publicKey, filepath.Join(*directory, home.ConfigFile), *directory)
		return nil
	}
	return command
}

func newCheckConfigCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check-config FILE", Short: "Check a config.toml and print it with the defaults filled in", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.Load(arguments[0])
			if err != nil {
				return err
			}
			return settings.WriteTOML(command.OutOrStdout())
		},
	}
}

func newDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "discard-signing-state --home DIR", Short: "Make a home that was restored from a backup safe to start", Args: cobra.NoArgs,
		Long: "A restored signing state may lack units that the validator signed later, and signing again would equivocate.\n" +
			"This deletes it. The validator then catches up and signs nothing before the era after next.",
	}
	directory := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		opened, err := home.Open(*directory)
		if err != nil {
			return err
		}
		defer opened.Close()
		if err := opened.DiscardSigningState(); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Discarded the signing state of %s. The validator will sign nothing until the era after next.\n", *directory)
		return nil
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export --home DIR --out FILE", Short: "Write a stopped node's finalized balances as an account list for a new genesis", Args: cobra.NoArgs,
	}
	directory := addHomeFlag(command)
	path := addRequiredFlag(command, "out", "the CSV file to create")
	command.RunE = func(command *cobra.Command, _ []string) error {
		summary, err := node.ExportAccounts(*directory, *path)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", *path)
		printExport(command.OutOrStdout(), &summary)
		return nil
	}
	return command
}
