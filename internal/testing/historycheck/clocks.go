//go:build linux

package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// This file gives nodes wrong clocks, and leaves that of the machine unchanged. It builds bulrush with
// a time.Now that adds an offset from a mapped file, so libraries see it too. The monotonic clock stays right.

const clockFileVariable = "HISTORYCHECK_CLOCK_FILE"

const clockReading = "\tsec, nsec, mono := runtimeNow()\n"

const clockAddition = `	if clockOffset != nil {
		wall := sec*1e9 + int64(nsec) + *clockOffset
		sec, nsec = wall/1e9, int32(wall%1e9)
	}
`

const clockSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockOffset = func() *int64 {
	path, _ := syscall.Getenv("` + clockFileVariable + `")
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	mapped, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&mapped[0]))
}()
`

// buildWithClockOffsets replaces the executable of the run.
func (c *Cluster) buildWithClockOffsets() {
	directory := filepath.Join(runCommand("go", "env", "-C", c.options.sourceDirectory, "GOROOT"), "src", "time")
	original, err := os.ReadFile(filepath.Join(directory, "time.go"))
	requireSuccess(err)
	if strings.Count(string(original), clockReading) != 1 {
		requireSuccess(fmt.Errorf("%s/time.go does not have exactly one line %q", directory, clockReading))
	}
	output, err := filepath.Abs(c.getPath())
	requireSuccess(err)
	replacements := map[string]string{}
	for name, content := range map[string]string{"time.go": strings.Replace(string(original), clockReading, clockReading+clockAddition, 1), "offset.go": clockSource} {
		replacements[filepath.Join(directory, name)] = filepath.Join(output, name+".txt")
		requireSuccess(os.WriteFile(filepath.Join(output, name+".txt"), []byte(content), 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements})
	requireSuccess(os.WriteFile(filepath.Join(output, "overlay.json"), overlay, 0o600))
	c.options.binary = filepath.Join(output, "bulrush")
	runCommand("go", "build", "-C", c.options.sourceDirectory, "-overlay", filepath.Join(output, "overlay.json"), "-o", c.options.binary, "./cmd/bulrush")
	c.startTime = time.Now()
}

func (n *Node) getClockFile() string { return n.cluster.getPath(n.Name + ".clock") }

// setClockOffset takes effect at once in a process that was started after the first call.
func (n *Node) setClockOffset(offset time.Duration) {
	file, err := os.OpenFile(n.getClockFile(), os.O_CREATE|os.O_WRONLY, 0o600)
	requireSuccess(err)
	_, err = file.Write(binary.NativeEndian.AppendUint64(nil, uint64(offset)))
	requireSuccess(errors.Join(err, file.Close()))
	n.recordAction("clock_offset", offset.String())
}

// convertClockReading returns each time of the run at which the node's clock showed reading.
func (n *Node) convertClockReading(reading time.Duration) (times []time.Duration) {
	var from, offset time.Duration
	for _, event := range n.cluster.record.Events {
		if event.Node == n.index && event.Action == "clock_offset" {
			if at := reading - offset; from <= at && at < event.Time {
				times = append(times, at)
			}
			from = event.Time
			offset, _ = time.ParseDuration(event.Detail)
		}
	}
	if at := reading - offset; from <= at && at <= n.cluster.getTime() {
		times = append(times, at)
	}
	return times
}

func (n *Node) drawClockOffset() time.Duration {
	random := n.cluster.random
	return chooseValue[time.Duration](random, -1, 1) * chooseValue(random, 0, 700*time.Millisecond, 2*time.Second, 15*time.Second, 5*time.Minute, 26*time.Hour, 20_000*time.Hour)
}

// stepClocks moves about half of the wrong clocks.
func (c *Cluster) stepClocks() {
	for _, node := range c.wrongClockNodes {
		if c.random.IntN(2) == 0 {
			node.setClockOffset(node.drawClockOffset())
		}
	}
}

// startNetworkWithClocks gives wrong clocks to almost a third of the weight, and to all observers but the reference.
func (c *Cluster) startNetworkWithClocks() {
	c.buildWithClockOffsets()
	c.createNetwork(c.generateTopology())
	c.wrongClockNodes = append(c.chooseMinority(), c.nodes[len(c.nodes)-3:len(c.nodes)-1]...)
	earliest, offsets := time.Now(), map[*Node]time.Duration{}
	for _, node := range c.wrongClockNodes {
		offsets[node] = node.drawClockOffset()
		node.setClockOffset(offsets[node])
	}
	c.startCreatedNetwork()
	for node, offset := range offsets {
		_, text, _ := strings.Cut(node.readLog(), "time=")
		loggedAt, err := time.Parse(time.RFC3339, strings.Fields(text)[0])
		requireSuccess(err)
		if startedAt := loggedAt.Add(-offset); startedAt.Before(earliest.Add(-time.Millisecond)) || startedAt.After(time.Now()) {
			requireSuccess(fmt.Errorf("%s has logged its start at %s, expected an offset of %s", node.Name, loggedAt, offset))
		}
	}
}

func runRandomScenarioWithClocks(c *Cluster) {
	c.startNetworkWithClocks()
	c.runRandomFaults()
}

// runWrongClocks steps the clocks of running nodes, and restarts some. The chain then needs the validators with wrong clocks.
func runWrongClocks(c *Cluster) {
	c.startNetworkWithClocks()
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		c.stepClocks()
		c.load.isIdle.Store(c.random.IntN(6) == 0)
		var stopped []*Node
		if c.random.IntN(2) == 0 {
			stopped = c.chooseMinority()
			killNodes(stopped...)
		}
		c.sleepRandomly(chooseValue[time.Duration](c.random, 1, 4, 15) * time.Second)
		c.probeFinality(40*time.Second, excludeNodes(c.nodes, stopped...)...)
		if !c.repairAll(true) {
			return
		}
	}
}
