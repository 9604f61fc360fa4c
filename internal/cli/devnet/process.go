package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/home"
)

const (
	// StopOnInputCloseFlag is the flag of `start` that ends a node when its
	// standard input closes. It ties a child to the devnet even if that is killed.
	StopOnInputCloseFlag = "stop-on-input-close"

	logFileName     = "node.log"
	logTailSize     = 1024
	stopTimeout     = 10 * time.Second
	pollingInterval = 50 * time.Millisecond
	probeTimeout    = 2 * time.Second
)

// nodeProcess is one child process.
type nodeProcess struct {
	Node
	command *exec.Cmd
	input   io.Closer
	// exited is closed once the process has ended.
	exited chan struct{}
}

// waitUntilUnlocked waits for a node of a killed devnet, which may still be shutting down.
func waitUntilUnlocked(ctx context.Context, nodeHome string) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		lock, err := home.LockDirectory(nodeHome)
		if err == nil {
			return lock.Close()
		}
		if !errors.Is(err, home.ErrInUse) || ctx.Err() != nil {
			return err
		}
		time.Sleep(pollingInterval)
	}
}

func startNode(executable string, node Node) (*nodeProcess, error) {
	logFile, err := os.OpenFile(node.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	process := &nodeProcess{Node: node, command: exec.Command(executable, "start", "--home", node.Home, "--"+StopOnInputCloseFlag), exited: make(chan struct{})}
	process.command.Stdout, process.command.Stderr = logFile, logFile
	if process.input, err = process.command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := process.command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Home, err)
	}
	process.PID = process.command.Process.Pid
	go func() {
		_ = process.command.Wait() // The result is in command.ProcessState.
		close(process.exited)
	}()
	return process, nil
}

func (n *Node) getLogPath() string { return filepath.Join(n.Home, logFileName) }

// stopNodes ends all processes together, and kills those that take longer than stopTimeout.
func stopNodes(processes []*nodeProcess) {
	for _, process := range processes {
		_ = process.input.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, process := range processes {
		select {
		case <-process.exited:
		case <-ctx.Done():
			_ = process.command.Process.Kill()
			<-process.exited
		}
	}
}

// waitUntilReady returns once every node has been ready. It fails as soon as one has exited.
func waitUntilReady(ctx context.Context, processes []*nodeProcess) error {
	for index := 0; index < len(processes); {
		err := processes[index].checkReady(ctx)
		for _, process := range processes {
			select {
			case <-process.exited:
				return fmt.Errorf("%s exited during start-up (%s); the end of %s:\n%s", filepath.Base(process.Home), process.command.ProcessState, process.getLogPath(), process.readLogTail())
			default:
			}
		}
		if err == nil {
			index++
			continue
		}
		select {
		case <-time.After(pollingInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", processes[index].Home, err)
		}
	}
	return nil
}

func (p *nodeProcess) checkReady(ctx context.Context) error {
	// The deadline of ctx must not replace the node's own explanation.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.APIURL+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, logTailSize))
		return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))
	}
	return nil
}

func (p *nodeProcess) readLogTail() string {
	content, err := os.ReadFile(p.getLogPath())
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(content[max(0, len(content)-logTailSize):]))
}
