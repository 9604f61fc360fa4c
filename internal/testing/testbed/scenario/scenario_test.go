package scenario

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimalText = "duration: 60s\ngroups: [{name: honest, count: 20}]\nload: {rate: 100}\n"

func parseShipped(t testing.TB, name string) *Scenario {
	t.Helper()
	_, text, err := ReadFile(filepath.Join("../../../../scenarios", name))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func buildPlan(t *testing.T, source *Scenario, placement Placement) *Plan {
	t.Helper()
	plan, err := BuildPlan(source, placement)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestShippedScenariosScaleAndHaveDeterministicPlans(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario file")
	}
	for _, path := range paths {
		for _, scaling := range []Scaling{{}, {Validators: 4, Rate: 50, Duration: 10 * time.Second}, {Validators: 31, Rate: 700, Duration: 47 * time.Second}} {
			source := parseShipped(t, filepath.Base(path))
			if err := source.Scale(scaling); err != nil {
				t.Fatalf("%s with %+v: %v", path, scaling, err)
			}
			if count := source.CountValidators(); scaling.Validators != 0 && count != scaling.Validators {
				t.Errorf("%s has %d validators, expected %d", path, count, scaling.Validators)
			}
			placement := Placement{IsDistributed: scaling.Validators != 4}
			if !reflect.DeepEqual(buildPlan(t, source, placement), buildPlan(t, source, placement)) {
				t.Errorf("%s with %+v has two different plans", path, scaling)
			}
		}
	}
}

func TestHostsOfTheHeadlineScenario(t *testing.T) {
	plan := buildPlan(t, parseShipped(t, "fork-bomb.yaml"), Placement{IsDistributed: true})
	countByRole := map[Role]int{}
	for _, host := range plan.HostList {
		countByRole[host.Role]++
		for _, node := range host.Nodes {
			if isBomber := slices.Contains(plan.Nodes[node].Group.Behaviors, "fork_bomb"); isBomber != (host.Role == RoleAttacker) {
				t.Errorf("%s is on a host with the role %s", plan.Nodes[node].Name, host.Role)
			}
		}
		if host.Role == RoleValidator && len(host.Nodes) != 5 {
			t.Errorf("a validator host has %d nodes, expected 5", len(host.Nodes))
		}
	}
	if expected := map[Role]int{RoleValidator: 56, RoleAttacker: 4, RoleClient: 1, RoleArchive: 1}; !reflect.DeepEqual(countByRole, expected) {
		t.Errorf("hosts are %v, expected %v", countByRole, expected)
	}
}

func TestOnlyTheSeventyPercentSideHasAQuorumAtAnySize(t *testing.T) {
	for validatorCount := 4; validatorCount <= 60; validatorCount++ {
		source := parseShipped(t, "partition.yaml")
		if err := source.Scale(Scaling{Validators: validatorCount}); err != nil {
			t.Fatal(err)
		}
		plan := buildPlan(t, source, Placement{})
		for _, partition := range plan.Partitions {
			for index, side := range partition.Sides {
				if percentage := partition.Fault.Sides[index]; plan.IsQuorum(plan.SumWeights(side)) != (percentage == 70) {
					t.Errorf("the %d%% side has weight %d of %d", percentage, plan.SumWeights(side), plan.TotalWeight)
				}
			}
		}
	}
}

func TestScalingKeepsTheFaultyWeightUnderAThird(t *testing.T) {
	for validatorCount := 4; validatorCount <= 100; validatorCount++ {
		source := parseShipped(t, "fork-bomb.yaml")
		if err := source.Scale(Scaling{Validators: validatorCount}); err != nil {
			t.Fatal(err)
		}
		if faultyWeight, totalWeight := source.sumWeights(source.isFaulty); 3*faultyWeight >= totalWeight || source.findGroup("bombers") < 0 {
			t.Errorf("%d validators have the groups %+v, expected bombers and a faulty weight under a third", validatorCount, source.Groups)
		}
	}
}

func TestParseNamesTheBadKey(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                    "the file is empty",
		minimalText + "durations: 1s":         `unknown key "durations"`,
		minimalText + "accounts: {count: 1}":  "accounts.count is 1",
		minimalText + "faults: [{kind: zap}]": `faults[0].kind is "zap"`,
		minimalText + "faults: [{kind: kill, group: other}]":                       `faults[0].group is "other"`,
		minimalText + "faults: [{kind: partition, sides: [1, 2], duration: 1s}]":   "add up to 100",
		minimalText + "faults: [{kind: pause, percent: 5, at: 50s, duration: 1m}]": "faults[0].duration is 1m0s",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalText)
	f.Add(minimalText + "faults: [{kind: crash_loop, percent: 10, period: 5s, downtime: 1s}, {kind: partition, sides: [30, 70], duration: 9s, period: 2s}]")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse([]byte(text))
		if err != nil {
			return
		}
		if plan, err := BuildPlan(parsed, Placement{IsDistributed: true}); err == nil && len(plan.ListValidators()) != parsed.CountValidators() {
			t.Fatalf("the plan has %d validators, expected %d", len(plan.ListValidators()), parsed.CountValidators())
		}
	})
}

func TestPartitionBySite(t *testing.T) {
	const text = `
duration: 10s
sites: [a, b, c]
groups: [{name: honest, count: 6}]
load: {rate: 1}
faults: [{kind: partition, duration: 1s, sites: %s}]
`
	parsed, err := Parse(fmt.Appendf(nil, text, "[[b], [a, c]]"))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := BuildPlan(parsed, Placement{})
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := fmt.Sprint(plan.Partitions[0].Sides), "[[1 4] [0 2 3 5 6]]"; actual != expected {
		t.Errorf("sides are %s, expected %s", actual, expected)
	}
	for _, sites := range []string{"[[a], [b]]", "[[a, b, c]]", "[[a, b], [b, c]]", "[[a, b, c], []]"} {
		if _, err := Parse(fmt.Appendf(nil, text, sites)); err == nil {
			t.Errorf("sites %s were accepted", sites)
		}
	}
}
