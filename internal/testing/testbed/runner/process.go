package runner

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/attack"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	logFileName = "node.log"
	// exitLogSize is how much of the log's end explains an unexpected exit.
	exitLogSize = 1500
	// stopTimeout is how long a node may take to exit after SIGTERM.
	stopTimeout = 30 * time.Second
)

// supervisor owns the successive processes of one node.
type supervisor struct {
	*scenario.Node
	host *host
	home string
	// coreList is the argument of taskset, or empty if the node may use every core.
	coreList string
	// current is the latest process, which may have exited.
	current atomic.Pointer[process]
}

type process struct {
	command *exec.Cmd
	// input stays open while the runner lives. The process stops when it closes.
	input io.WriteCloser
	// exited is closed once command.ProcessState is set.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stopWithSignal sends signal and waits for the exit. It kills a process that outlasts stopTimeout.
func (p *process) stopWithSignal(signal syscall.Signal) {
	p.isExitExpected.Store(true)
	// A signal fails only if the process has exited. A paused one handles SIGTERM after SIGCONT.
	_, _ = p.command.Process.Signal(signal), p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = p.command.Process.Kill()
		<-p.exited
	}
}

func (s *supervisor) getLogPath() string { return filepath.Join(s.home, logFileName) }

func (s *supervisor) buildCommand() *exec.Cmd {
	if !s.Group.IsHostile() {
		return s.newCommand(s.host.options.NodeExecutable, "start", "--home", s.home, "--"+devnet.StopOnInputCloseFlag)
	}
	arguments := []string{"attack", "--home", s.home, "--seed", strconv.FormatUint(s.host.plan.Seed, 10)}
	if count := s.host.plan.CountReinstatements(s.Group); count != 0 {
		arguments = append(arguments, "--attack-count", strconv.Itoa(count))
	}
	for _, behavior := range s.Group.Behaviors {
		arguments = append(arguments, "--behavior", behavior)
	}
	for key, value := range s.Group.Options {
		arguments = append(arguments, "--option", key+"="+value)
	}
	for _, node := range s.host.plan.Nodes {
		if node.Group == s.Group {
			arguments = append(arguments, "--group-member", strconv.Itoa(node.Index))
		}
	}
	return s.newCommand(s.host.options.AttackExecutable, arguments...)
}

// startProcess starts the node. An exit that stopWithSignal did not cause is recorded as unexpected.
func (s *supervisor) startProcess() error {
	logFile, err := os.OpenFile(s.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	started := &process{command: s.buildCommand(), exited: make(chan struct{})}
	started.command.Stderr = logFile
	// A separate process group keeps a terminal's SIGINT from reaching the node before the runner.
	started.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if started.input, err = started.command.StdinPipe(); err != nil {
		return err
	}
	output, err := started.command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := started.command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	s.current.Store(started)
	s.sendAttackTime()
	go func() {
		defer close(started.exited)
		s.readAttackTotals(output)
		_ = started.command.Wait() // The result is in command.ProcessState.
		if !started.isExitExpected.Load() {
			s.recordUnexpectedExit(started)
		}
	}()
	return nil
}

// sendAttackTime tells an attacker when to begin, if the start time of the run is known.
func (s *supervisor) sendAttackTime() {
	if startTime := s.host.startTime.Load(); startTime != nil && s.Group.IsHostile() {
		// A write fails only if the process has exited, which is recorded separately.
		_ = attack.WriteStartTime(s.current.Load().input, startTime.Add(s.AttackStart))
	}
}

// readAttackTotals records the last totals that an attacker printed before it exited.
func (s *supervisor) readAttackTotals(output io.Reader) {
	var totals record.Attack
	for lines := bufio.NewScanner(output); lines.Scan(); {
		_ = json.Unmarshal(lines.Bytes(), &totals) // A line that SIGKILL truncated changes nothing.
	}
	if s.Group.IsHostile() {
		totals.Node = s.Index
		s.host.recorder.AddAttack(totals)
	}
}

// shutDownProcess sends SIGTERM and expects a clean exit. A process that has just
// started may die of the signal, because it has no handler yet.
func (s *supervisor) shutDownProcess(running *process) {
	running.stopWithSignal(syscall.SIGTERM)
	if state := running.command.ProcessState; !state.Success() && state.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		s.recordUnexpectedExit(running)
	}
}

func (s *supervisor) recordUnexpectedExit(exited *process) {
	s.host.addEvent(record.Event{Kind: record.EventUnexpectedExit, Node: s.Index, Detail: s.describeExit(exited)})
}

func (s *supervisor) describeExit(exited *process) string {
	excerpt, err := readExcerpt(s.getLogPath(), 0, exitLogSize)
	if err != nil {
		excerpt = []byte(err.Error())
	}
	return fmt.Sprintf("%s; the log ends with: %s", exited.command.ProcessState, excerpt)
}

// readExcerpt returns the first headSize and the last tailSize bytes of a file.
func readExcerpt(path string, headSize, tailSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size <= headSize+tailSize {
		return io.ReadAll(io.NewSectionReader(file, 0, size))
	}
	return io.ReadAll(io.MultiReader(io.NewSectionReader(file, 0, headSize), strings.NewReader("\n[...]\n"), io.NewSectionReader(file, size-tailSize, tailSize)))
}
