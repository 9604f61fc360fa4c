//go:build linux

// Command promisecheck injects faults into bulrush processes, records every response of their JSON API, and
// checks the record. It follows the documented formats and shares no code with the product. Only package
// payout, which is part of the system under test, uses the Go client. See docs/testing.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/promisecheck/payout"
)

const (
	exitViolation    = 1
	exitHarnessError = 2
	// namespaceVariable is set in the child process that runs in a private mount namespace.
	namespaceVariable = "PROMISECHECK_IN_MOUNT_NAMESPACE"
)

type Options struct {
	binary           string
	seed             uint64
	basePort         int
	outputDirectory  string
	duration         time.Duration
	validatorCount   int
	eraRounds        int
	snapshotInterval int
	restartsOnStall  bool
	logLevel         string
	payoutCount      int
}

func main() { os.Exit(runMain()) }

func runMain() (exitCode int) {
	defer func() {
		value := recover()
		if failure, isHarnessError := value.(harnessError); isHarnessError {
			fmt.Fprintln(os.Stderr, "HARNESS ERROR:", failure.error)
			exitCode = exitHarnessError
		} else if value != nil {
			panic(value)
		}
	}()
	if configuration := os.Getenv(workerVariable); configuration != "" {
		requireSuccess(payout.RunWorker(configuration, os.Stdout))
		return 0
	}
	var options Options
	flag.StringVar(&options.binary, "bulrush", "bulrush", "path of the bulrush executable")
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the accounts, transfers and fault schedule")
	flag.IntVar(&options.basePort, "base-port", 10000, fmt.Sprintf("first of %d loopback ports", portCount))
	flag.StringVar(&options.outputDirectory, "output-directory", "", "new directory for logs and record.json.gz (default: a temporary one, deleted if the run passes)")
	flag.DurationVar(&options.duration, "duration", time.Minute, "time after which a repeating workload starts no further iteration")
	flag.IntVar(&options.validatorCount, "validators", 0, "override the workload's validator count (4 to 10)")
	flag.IntVar(&options.eraRounds, "era-rounds", 0, "override the workload's era_rounds")
	flag.IntVar(&options.snapshotInterval, "snapshot-interval", 0, "override the workload's snapshot_interval")
	flag.StringVar(&options.logLevel, "log-level", "info", "log.level of the nodes")
	flag.BoolVar(&options.restartsOnStall, "restart-on-stall", false, "after a stall, restart all nodes and log whether finality resumes")
	flag.IntVar(&options.payoutCount, "payouts", 50000, "number of payments of the workload payouts")
	workloadName := flag.String("workload", "steady", "workload name; see -list")
	listsWorkloads := flag.Bool("list", false, "list the workloads")
	checkPath := flag.String("check", "", "check this record.json.gz instead of running a workload")
	tamperPath := flag.String("tamper", "", "verify that the checker rejects modified copies of this passing record.json.gz")
	flag.Parse()

	switch {
	case *listsWorkloads:
		for _, workload := range workloads {
			fmt.Printf("%-28s %s\n", workload.name, workload.description)
		}
		return 0
	case *checkPath != "":
		record, err := readRecord(*checkPath)
		requireSuccess(err)
		return checkRecord(record).printReport()
	case *tamperPath != "":
		return runTamperTests(*tamperPath)
	}
	index := slices.IndexFunc(workloads, func(workload Workload) bool { return workload.name == *workloadName })
	if index < 0 {
		requireSuccess(fmt.Errorf("-workload is %q, expected a name from -list", *workloadName))
	}
	if count := options.validatorCount; count != 0 && (count < 4 || count > 10) {
		requireSuccess(fmt.Errorf("-validators is %d, expected 4 to 10", count))
	}
	if workloads[index].disk != diskDirectory && os.Getenv(namespaceVariable) == "" {
		return runInMountNamespace()
	}
	return runWorkload(options, workloads[index])
}

// runInMountNamespace executes this command again, so that its mounts are private and end with it.
func runInMountNamespace() int {
	executable, err := os.Executable()
	requireSuccess(err)
	command := exec.Command(executable, os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err = command.Run()
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitError.ExitCode()
	} else if err != nil {
		requireSuccess(fmt.Errorf("create a mount namespace, which requires CAP_SYS_ADMIN: %w", err))
	}
	return 0
}

func runWorkload(options Options, workload Workload) int {
	var err error
	isTemporary := options.outputDirectory == ""
	if isTemporary {
		options.outputDirectory, err = os.MkdirTemp("", "promisecheck-")
	} else {
		err = os.Mkdir(options.outputDirectory, 0o700)
	}
	requireSuccess(err)
	options.outputDirectory, err = filepath.Abs(options.outputDirectory)
	requireSuccess(err)
	fmt.Printf("workload %s, seed %d, output directory %s\n", workload.name, options.seed, options.outputDirectory)

	c := newCluster(options, workload)
	defer func() { killNodes(c.nodes...) }()
	c.createNetwork()
	startNodes(excludeNodes(c.nodes, c.twin)...)
	for _, node := range c.nodes {
		node.startReaders()
	}
	c.load.startWorkers()
	hasRecovered := c.injectFaults()

	// The idle period lets accepted transfers become final without a resend.
	c.load.isPaused.Store(true)
	time.Sleep(5 * time.Second)
	c.auditAccounts()
	c.isStopping.Store(true)
	c.clients.Wait()
	c.record.SettlementHeight = c.getHighestFinalHeight()
	if hasRecovered {
		c.settleTransfers()
		c.auditCertificates()
	}
	time.Sleep(time.Second)
	c.auditBlocks()
	killNodes(c.nodes...)
	c.auditExports()

	requireSuccess(writeRecord(c.getPath("record.json.gz"), &c.record))
	exitCode := checkRecord(&c.record).printReport()
	if exitCode != 0 {
		return exitCode
	}
	if c.removeDisks(); isTemporary {
		requireSuccess(os.RemoveAll(options.outputDirectory))
	}
	return 0
}
