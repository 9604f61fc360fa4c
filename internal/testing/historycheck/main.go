//go:build linux

// Command historycheck runs bulrush processes under load and faults, records every API call and checks the record.
// It needs Linux and root, because each run has private network and mount namespaces.
package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

type Options struct {
	binary, outputDirectory, scenario, logLevel    string
	sourceDirectory                                string
	basePort, validatorCount, eraRounds, batchSize int
	parameter                                      int
	seed                                           uint64
	duration                                       time.Duration
	isControl                                      bool
}

const namespaceVariable = "HISTORYCHECK_IN_NAMESPACE"

func main() {
	// Pdeathsig fires when the thread that started a process ends.
	runtime.LockOSThread()
	var options Options
	flag.StringVar(&options.binary, "bulrush", "bulrush", "path of the bulrush executable")
	flag.StringVar(&options.sourceDirectory, "source-directory", ".", "the checkout from which the scenarios with wrong clocks build bulrush")
	flag.StringVar(&options.outputDirectory, "output-directory", "", "new directory for homes, logs and record.json.gz")
	flag.StringVar(&options.scenario, "scenario", "random", "one of "+strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
	flag.StringVar(&options.logLevel, "log-level", "info", "log.level of the nodes")
	flag.IntVar(&options.basePort, "base-port", 12000, "first of two ports per node")
	flag.IntVar(&options.validatorCount, "validators", 0, "validator count of the random scenario; 0 draws it")
	flag.IntVar(&options.eraRounds, "era-rounds", 0, "era_rounds of the random scenario; 0 draws it")
	flag.IntVar(&options.batchSize, "batch-size", 150, "largest request of a hot account")
	flag.IntVar(&options.parameter, "parameter", 0, "overrides the rate or duration that a scenario varies")
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the topology, the faults and the load")
	flag.DurationVar(&options.duration, "duration", 2*time.Minute, "duration of the random scenario")
	flag.BoolVar(&options.isControl, "control", false, "omit the trigger of the scenario")
	checkPath := flag.String("check", "", "check this record again")
	tamperPath := flag.String("tamper", "", "require that the checker rejects modifications of this record")
	flag.Parse()
	defer func() {
		if failure := recover(); failure != nil {
			if _, isHarnessError := failure.(harnessError); !isHarnessError {
				panic(failure)
			}
			fmt.Println("HARNESS ERROR:", failure)
			os.Exit(2)
		}
	}()
	switch {
	case *checkPath != "":
		os.Exit(reportResult(checkRecord(readRecord(*checkPath)), ""))
	case *tamperPath != "":
		os.Exit(checkTampering(*tamperPath))
	case os.Getenv(namespaceVariable) == "":
		executable, err := os.Executable()
		requireSuccess(err)
		command := exec.Command(executable, os.Args[1:]...)
		command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		err = command.Run()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == 1 {
			os.Exit(1)
		}
		requireSuccess(err)
	default:
		os.Exit(runScenario(options))
	}
}

func runScenario(options Options) (exitCode int) {
	scenario, found := scenarios[options.scenario]
	if !found {
		requireSuccess(fmt.Errorf("scenario %q does not exist", options.scenario))
	}
	runCommand("ip", "link", "set", "lo", "up")
	runTrafficControl("qdisc add dev lo ingress")
	requireSuccess(os.Mkdir(options.outputDirectory, 0o700))
	c := &Cluster{options: options, random: rand.New(rand.NewPCG(options.seed, 0)), startTime: time.Now(), record: Record{Balances: map[string]uint64{}}}
	scenario.run(c)
	c.load.isStopping.Store(true)
	c.load.clients.Wait()
	time.Sleep(1500 * time.Millisecond)
	for index, node := range c.nodes {
		if node.isRunning() && !node.isPaused {
			node.readChain(index == len(c.nodes)-1)
		}
	}
	stopNodes(syscall.SIGTERM, c.nodes...)
	warningCounts, warningPattern := map[string]int{}, regexp.MustCompile(`(?m)^.*level=(?:WARN|ERROR) msg=("[^"]*").*`)
	for _, node := range c.nodes {
		content, _ := os.ReadFile(node.logFile)
		for _, match := range warningPattern.FindAllStringSubmatch(string(content), -1) {
			if warningCounts[match[1]]++; strings.Contains(match[1], "invalid data") {
				node.recordAction("penalty", match[0])
			}
		}
		node.recordBackfills(string(content))
		node.recordRoleChanges(string(content))
		if c.topology.HasLoopDevices {
			node.unmountImage()
		}
	}
	fmt.Println("LOG WARNINGS", warningCounts)
	if os.Getenv("HISTORYCHECK_KEEP_HOMES") == "" {
		requireSuccess(os.RemoveAll(c.getPath("disks")))
	}
	writeRecord(c.getPath("record.json.gz"), &c.record)
	return reportResult(checkRecord(&c.record), scenario.rulePattern)
}

var backfillPattern = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg="fetched blocks of a gap[^"]*" gap_start=(\d+) last_height=(\d+)`)

// recordBackfills adds an event, with the first and the last height, for each part of a gap that the node has filled.
func (n *Node) recordBackfills(log string) {
	for _, match := range backfillPattern.FindAllStringSubmatch(log, -1) {
		n.recordLoggedAction(match[1], "backfill", match[2]+" "+match[3])
	}
}

// recordLoggedAction takes a time of the node's own clock.
func (n *Node) recordLoggedAction(loggedTime, action, detail string) {
	loggedAt, err := time.Parse(time.RFC3339, loggedTime)
	requireSuccess(err)
	// The log truncates times to milliseconds.
	for _, at := range n.convertClockReading(loggedAt.Sub(n.cluster.startTime) + time.Millisecond) {
		n.cluster.record.Events = append(n.cluster.record.Events, Event{Time: at, Node: n.index, Action: action, Detail: detail})
	}
}

func reportResult(checker *Checker, rulePattern string) (exitCode int) {
	checker.printReport()
	rules := slices.DeleteFunc(checker.listFailedRules(), func(rule string) bool { return !regexp.MustCompile(rulePattern).MatchString(rule) })
	if len(rules) > 0 {
		fmt.Println("RESULT: FAIL", strings.Join(rules, "; "))
		return 1
	}
	fmt.Println("RESULT: PASS")
	return 0
}

// writeRecord writes one JSON line with the record, and one for each call.
func writeRecord(path string, record *Record) {
	file, err := os.Create(path)
	requireSuccess(err)
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(compressor)
	requireSuccess(encoder.Encode(record))
	for _, call := range record.Calls {
		requireSuccess(encoder.Encode(call))
	}
	requireSuccess(errors.Join(compressor.Close(), file.Close()))
}

func readRecord(path string) *Record {
	file, err := os.Open(path)
	requireSuccess(err)
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	requireSuccess(err)
	decoder, record := json.NewDecoder(decompressor), new(Record)
	requireSuccess(decoder.Decode(record))
	for decoder.More() {
		call := new(Call)
		requireSuccess(decoder.Decode(call))
		record.Calls = append(record.Calls, call)
	}
	return record
}
