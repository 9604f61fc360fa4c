package runner

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const (
	// A run has at most about maxSampleCount samples per node, and at most one per minSampleInterval.
	maxSampleCount    = 600
	minSampleInterval = time.Second
	// diskSamplePeriod is the number of samples per measurement of the data directory.
	diskSamplePeriod = 5
	statBlockSize    = 512
)

// sampleUsage records the resources of this host's processes until ctx ends.
func (h *host) sampleUsage(ctx context.Context) {
	interval := max(minSampleInterval, h.plan.Duration/maxSampleCount)
	for index := 0; h.waitUntil(ctx, h.getOffset()+interval); index++ {
		for _, node := range h.nodes {
			// A process that has exited has no usage.
			usage, err := readUsage(node.current.Load())
			if err != nil {
				continue
			}
			usage.At, usage.Node = h.getOffset(), node.Index
			if index%diskSamplePeriod == 0 {
				usage.DiskBytes = measureDirectory(node.getDataPath())
			}
			h.recorder.AddUsage(usage)
		}
	}
}

func readUsage(source *process) (record.Usage, error) {
	if !source.isRunning() {
		return record.Usage{}, fs.ErrNotExist
	}
	entry, err := procfs.NewProc(source.command.Process.Pid)
	if err != nil {
		return record.Usage{}, err
	}
	status, err := entry.NewStatus()
	if err != nil {
		return record.Usage{}, err
	}
	executableBytes, err := measureExecutable(entry)
	if err != nil {
		return record.Usage{}, err
	}
	fileBytes := max(status.RssFile+status.RssShmem, executableBytes)
	// A kernel without I/O accounting reports no reads.
	transferred, _ := entry.IO()
	stat, err := entry.Stat()
	return record.Usage{
		MajorFaultCount: uint64(stat.MajFlt), DiskReadBytes: transferred.ReadBytes,
		RSSBytes: status.RssAnon + executableBytes, MappedBytes: fileBytes - executableBytes,
		CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)).Round(time.Millisecond),
	}, err
}

// measureExecutable returns the resident file-backed bytes of the executable. Its
// mappings are the first, so the kernel never walks the large ones.
func measureExecutable(entry procfs.Proc) (total uint64, err error) {
	path, err := entry.Executable()
	if err != nil {
		return 0, err
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/smaps", entry.PID))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		key, value, _ := strings.Cut(lines.Text(), " ")
		kibibytes, _ := strconv.ParseUint(strings.TrimSpace(strings.TrimSuffix(value, "kB")), 10, 64)
		switch {
		case key == "Rss:":
			total += kibibytes << 10
		case key == "Anonymous:":
			total -= kibibytes << 10
		case !strings.HasSuffix(key, ":") && !strings.HasSuffix(value, path):
			return total, nil
		}
	}
	return total, lines.Err()
}

// measureDirectory returns the allocated bytes of the files in or below directory. It counts hard links once.
func measureDirectory(directory string) (total uint64) {
	isCounted := map[uint64]bool{}
	// The node deletes files meanwhile, so errors are expected.
	_ = filepath.Walk(directory, func(_ string, information fs.FileInfo, err error) error {
		if err == nil && information.Mode().IsRegular() {
			if stat := information.Sys().(*syscall.Stat_t); !isCounted[stat.Ino] {
				isCounted[stat.Ino] = true
				total += uint64(stat.Blocks) * statBlockSize
			}
		}
		return nil
	})
	return total
}

// pauseExecution sends SIGSTOP and returns once the kernel reports the process as stopped.
func (p *process) pauseExecution() error {
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	entry, err := procfs.NewProc(p.command.Process.Pid)
	for deadline := time.Now().Add(stopTimeout); err == nil; time.Sleep(time.Millisecond) {
		var stat procfs.ProcStat
		if stat, err = entry.Stat(); err == nil && stat.State == "T" {
			return nil
		} else if err == nil && time.Now().After(deadline) {
			return fmt.Errorf("the process has state %s %v after SIGSTOP, expected T", stat.State, stopTimeout)
		}
	}
	return err
}
