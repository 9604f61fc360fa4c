package testutil

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	sampleInterval = 50 * time.Millisecond
	// maxSampleGap is the longest time between two samples on an idle machine.
	maxSampleGap = 200 * time.Millisecond
)

// LoadProbe detects a busy machine without any code of the product, so that a test can apply its limits
// in real time only on an idle one. A machine is busy if a timer and an fsync together exceed
// maxSampleGap, or if it has more runnable threads than this process has processors.
type LoadProbe struct {
	wasBusy        atomic.Bool
	lastSampleTime atomic.Pointer[time.Time]
}

// StartLoadProbe takes samples until the end of the test.
func StartLoadProbe(tb testing.TB) *LoadProbe {
	file, err := os.Create(filepath.Join(tb.TempDir(), "probe"))
	RequireNoError(tb, err)
	probe := new(LoadProbe)
	probe.lastSampleTime.Store(new(time.Now()))
	var sampler sync.WaitGroup
	sampler.Go(func() {
		defer file.Close()
		for ; tb.Context().Err() == nil && !probe.WasBusy(); time.Sleep(sampleInterval) {
			probe.lastSampleTime.Store(new(time.Now()))
			// Only the duration matters.
			_, _ = file.WriteAt([]byte{0}, 0)
			_ = file.Sync()
		}
	})
	tb.Cleanup(func() {
		if sampler.Wait(); probe.wasBusy.Load() {
			tb.Logf("the machine counted as busy from %s on", probe.lastSampleTime.Load().Format(time.TimeOnly))
		}
	})
	return probe
}

// WasBusy reports whether the machine has been busy at any time since StartLoadProbe.
func (p *LoadProbe) WasBusy() bool {
	if time.Since(*p.lastSampleTime.Load()) > maxSampleGap || countRunnableThreads() > runtime.NumCPU() {
		p.wasBusy.Store(true)
	}
	return p.wasBusy.Load()
}

// SelectTimeout returns busyTimeout if WasBusy, and otherwise idleTimeout.
func (p *LoadProbe) SelectTimeout(idleTimeout, busyTimeout time.Duration) time.Duration {
	if p.WasBusy() {
		return busyTimeout
	}
	return idleTimeout
}

// countRunnableThreads returns 0 on a system without /proc/loadavg.
func countRunnableThreads() (count int) {
	content, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &count)
	return count
}
