package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{Use: "keygen --out FILE", Short: "Create a validator or account key and print its address, which is valid on every network", Args: cobra.NoArgs}
	path := addRequiredFlag(command, "out", "the key file to create; an existing file is never replaced")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := fileio.CreateDirectory(filepath.Dir(*path), 0o700); err != nil {
			return err
		}
		key := keys.Generate()
		if err := key.Save(*path); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), types.FormatPortableAddress(key.GetPublicKey()))
		return nil
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init --home DIR --genesis FILE [--key FILE]", Short: "Create a node's home directory", Args: cobra.NoArgs,
		Long: "Copies the genesis into DIR, writes config.toml and creates the signing state. The node is a validator if its\n" +
			"key is in the current validator set, and otherwise an observer. A key or configuration that DIR already holds is kept.",
	}
	directory := addHomeFlag(command)
	genesisPath := addRequiredFlag(command, "genesis", "the network's genesis.json, with accounts.bin beside it")
	keyPath := command.Flags().String("key", "", "key file to copy into DIR (default DIR/node.key, or a new key)")
	isRecovery := command.Flags().Bool("recover", false, "the key has or had another home on this chain: this one signs only after the chain grants it the lease")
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
		role := "an observer, because its key is not in the genesis. It validates once a change adds the key"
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
			settings, err := (&home.Home{Directory: filepath.Dir(arguments[0])}).LoadConfig(arguments[0])
			if err != nil {
				return err
			}
			if err := node.CheckReferences(filepath.Dir(arguments[0]), settings); err != nil {
				return fmt.Errorf("configuration %s: %w", arguments[0], err)
			}
			return settings.WriteTOML(command.OutOrStdout())
		},
	}
}

func newDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "discard-signing-state --home DIR", Short: "Make a home that was restored from a disk snapshot safe to start", Args: cobra.NoArgs,
		Long: "A restored signing state may lack units that the validator signed later, and signing again would equivocate.\n" +
			"This deletes it. The validator then catches up and signs nothing until the chain has granted it a new lease.",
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
		fmt.Fprintf(command.OutOrStdout(), "Discarded the signing state of %s. The validator will sign nothing until the chain has granted it a new lease.\n", *directory)
		return nil
	}
	return command
}

func newConfirmMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm-moved-home --home DIR", Args: cobra.NoArgs,
		Short: "Let a moved home resume its signing lease, for a stalled chain",
		Long: "A copied home looks like an old backup, so it signs only under a new lease, which a stalled chain cannot grant.\n" +
			"This command states that the original process had ended before the copy, and never runs again.\n" +
			"If that is false, the validator can sign twice and be banned. Never run it on a restored backup.",
	}
	directory := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := home.ConfirmMove(*directory); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Confirmed the signing state. Run: bulrush start --home %s\n", *directory)
		return nil
	}
	return command
}

func newRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rebuild-signing-state --home DIR [--accept-risk]", Args: cobra.NoArgs,
		Short: "Rebuild a stopped validator's lost signing state from its peers, to resume a stalled chain",
		Long: "A validator without signing state needs a new lease. If the others are no quorum, the chain cannot grant one.\n" +
			"This command fetches the validator's own units from its peers, so that it continues after them at its next start.\n" +
			"It refuses unless every validator responds, and those that kept their signing state weigh over a third.\n" +
			"A standby does not respond for its holder.\n" +
			"If a hostile validator withholds a unit of this key, the validator signs twice and is banned.\n" +
			"Without --accept-risk, it only checks the responses.",
	}
	directory := addHomeFlag(command)
	var options node.RebuildOptions
	flags := command.Flags()
	flags.BoolVar(&options.AcceptsRisk, "accept-risk", false, "rebuild, at the risk of a ban if a response is false")
	flags.StringSliceVar(&options.ExcludedNames, "exclude", nil,
		"names of validators that need not respond, because their processes and data no longer exist")
	flags.StringSliceVar(&options.LostNames, "lost", nil,
		"names of validators that may respond without their signing state, because the homes that had it no longer exist")
	flags.DurationVar(&options.ResponseTimeout, "response-timeout", 15*time.Second, "the longest wait for the responses")
	flags.DurationVar(&options.FetchTimeout, "fetch-timeout", 5*time.Minute, "the longest wait for blocks and units")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.ResponseTimeout <= 0 || options.FetchTimeout <= 0 {
			return fmt.Errorf("--response-timeout is %s and --fetch-timeout is %s, expected positive durations",
				options.ResponseTimeout, options.FetchTimeout)
		}
		ctx, stop := createSignalContext(command)
		defer stop()
		options.Home, options.Output = *directory, command.OutOrStdout()
		err := node.RebuildSigningState(ctx, options)
		if errors.Is(err, node.ErrRiskNotAccepted) {
			return fmt.Errorf("%w; to rebuild it, repeat the command with --accept-risk", err)
		} else if err != nil {
			return err
		}
		fmt.Fprintf(options.Output, "Rebuilt the signing state. Run: bulrush start --home %s\n", *directory)
		return nil
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export --home DIR --out FILE [--draft]", Short: "Retire a stopped node and write its balances as an account list for a new genesis", Args: cobra.NoArgs,
		Long: "The export includes every block that this validator can have helped to finalize, and the home never signs for its chain again.\n" +
			"Once validators with a third of the weight have exported, the chain cannot finalize payments that its successor lacks.\n" +
			"The home can still start, follow the chain, serve reads and be exported again.",
	}
	directory := addHomeFlag(command)
	path := addRequiredFlag(command, "out", "the CSV file to create")
	isDraft := command.Flags().Bool("draft", false, "only list the finalized balances: the home keeps signing, and genesis build refuses the file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		summary, err := node.ExportAccounts(*directory, *path, *isDraft)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", *path)
		if summary.SealRoot != (chain.Hash{}) {
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %[1]s%s. Publish both with the new genesis, for `bulrush resolve --seal` and `bulrush history --seal`.\n",
				*path+node.SealFileSuffix, proof.SealTransfersSuffix)
		}
		printExport(command.OutOrStdout(), &summary)
		if !*isDraft {
			fmt.Fprintf(command.OutOrStdout(), "%s is retired: it never signs for this chain again.\n", *directory)
		}
		return nil
	}
	return command
}
