package runner

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// assignCores gives each validator of a run on one machine its own cores, if the scenario asks for that.
// This process, and so the clients and the archive node, keep the others.
func (h *host) assignCores() error {
	coreCount := h.plan.Hosts.CoresPerValidator
	if coreCount == 0 || h.plan.Placement.IsDistributed {
		return nil
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	validatorCount := len(h.plan.ListValidators())
	if len(cores) <= validatorCount*coreCount {
		return fmt.Errorf("this process may use %d cores, expected more than %d for %d validators with %d each; lower --validator-cores",
			len(cores), validatorCount*coreCount, validatorCount, coreCount)
	}
	for _, node := range h.nodes[:validatorCount] {
		node.coreList, cores = strings.Join(cores[:coreCount], ","), cores[coreCount:]
	}
	if output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("set the cores of the testbed: %w: %s", err, output)
	}
	return nil
}

// newCommand returns a command that runs on the node's cores.
func (s *supervisor) newCommand(executable string, arguments ...string) *exec.Cmd {
	if s.coreList == "" {
		return exec.Command(executable, arguments...)
	}
	return exec.Command("taskset", append([]string{"--cpu-list", s.coreList, executable}, arguments...)...)
}
