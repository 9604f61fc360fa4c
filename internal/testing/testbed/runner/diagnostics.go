package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"
)

const (
	diagnosticsDirectory = "nodes"
	fetchTimeout         = 10 * time.Second
	maxDiagnosticSize    = 16 << 20
	maxProfileDuration   = 30 * time.Second
	// The saved logs of one host have at most these sizes in total.
	distributedLogBudget = 256 << 10
	localLogBudget       = 64 << 20
)

// fetchDiagnostic reads path from the node's metrics listener, which may take extraTime longer than usual.
func (s *supervisor) fetchDiagnostic(ctx context.Context, path string, extraTime time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout+extraTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.host.run.MetricsURLs[s.Index]+path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDiagnosticSize))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %.200s", path, response.Status, body)
	}
	return body, err
}

// saveDiagnostics saves the node's metrics at the start and the end of the load,
// and its profiles on request. On several machines, only each host's first node has its metrics saved.
func (s *supervisor) saveDiagnostics(ctx context.Context) {
	plan := s.host.plan
	isProfiled := slices.Contains(s.host.options.ProfiledNodes, s.Index)
	if plan.Placement.IsDistributed && s != s.host.nodes[0] && !isProfiled {
		return
	}
	if !s.host.isResumed {
		s.saveDiagnostic(ctx, 0, "/metrics", "start.prom", 0)
	}
	if isProfiled {
		duration := s.host.getProfileDuration()
		s.saveDiagnostic(ctx, plan.Duration/2, fmt.Sprintf("/debug/pprof/profile?seconds=%d", duration/time.Second), "cpu.pprof", duration)
		s.saveDiagnostic(ctx, 0, "/debug/pprof/heap", "heap.pprof", 0)
	}
	s.saveDiagnostic(ctx, plan.Duration, "/metrics", "end.prom", 0)
	if isProfiled {
		s.saveDiagnostic(ctx, 0, "/metrics/peers", "peers.prom", 0)
	}
}

// saveDiagnostic fetches path at offset, unless the node is down then.
func (s *supervisor) saveDiagnostic(ctx context.Context, offset time.Duration, path, suffix string, extraTime time.Duration) {
	if !s.host.waitUntil(ctx, offset) || !s.current.Load().isRunning() {
		return
	}
	content, err := s.fetchDiagnostic(ctx, path, extraTime)
	if err == nil {
		err = s.writeDiagnostic(suffix, content)
	}
	if err != nil {
		s.host.printProgress("%s: cannot save %s: %v", s.Name, suffix, err)
	}
}

func (s *supervisor) writeDiagnostic(suffix string, content []byte) error {
	return s.host.writeDiagnostic(s.Name+"."+suffix, content)
}

func (h *host) getProfileDuration() time.Duration {
	return max(time.Second, min(h.plan.Duration/3, maxProfileDuration))
}

// saveOwnProfile saves the CPU profile of the clients and the monitor, for the same period as those of the nodes.
func (h *host) saveOwnProfile(ctx context.Context) {
	if len(h.options.ProfiledNodes) == 0 || !h.waitUntil(ctx, h.plan.Duration/2) {
		return
	}
	var profile bytes.Buffer
	err := pprof.StartCPUProfile(&profile)
	if err == nil {
		h.waitUntil(ctx, h.getOffset()+h.getProfileDuration())
		pprof.StopCPUProfile()
		err = h.writeDiagnostic(fmt.Sprintf("host-%03d.cpu.pprof", h.options.HostIndex), profile.Bytes())
	}
	if err != nil {
		h.printProgress("cannot save the testbed's profile: %v", err)
	}
}

func (h *host) writeDiagnostic(name string, content []byte) error {
	directory := filepath.Join(h.options.OutputDirectory, diagnosticsDirectory)
	return errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, name), content, 0o644))
}

// saveLogs copies the logs to the output directory. It omits the middle of a log that exceeds its share.
func (h *host) saveLogs() error {
	budget := int64(localLogBudget)
	if h.plan.Placement.IsDistributed {
		budget = distributedLogBudget
	}
	for _, node := range h.nodes {
		share := budget / int64(len(h.nodes))
		excerpt, err := readExcerpt(node.getLogPath(), share/2, share/2)
		if err == nil {
			err = node.writeDiagnostic("log", excerpt)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// removeOldOutput deletes what an earlier run of this host left in the output directory.
func (h *host) removeOldOutput() error {
	patterns := []string{fmt.Sprintf("host-%03d*.record", h.options.HostIndex)}
	if !h.plan.Placement.IsDistributed {
		patterns = []string{recordPattern, "report.json", "report.html"}
	}
	for _, node := range h.nodes {
		patterns = append(patterns, filepath.Join(diagnosticsDirectory, node.Name+".*"))
	}
	for _, pattern := range patterns {
		names, _ := fs.Glob(os.DirFS(h.options.OutputDirectory), pattern) // The patterns are well-formed.
		for _, name := range names {
			if err := os.Remove(filepath.Join(h.options.OutputDirectory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
