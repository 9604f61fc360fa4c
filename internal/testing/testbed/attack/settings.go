package attack

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/bulrush-network/bulrush/internal/testing/adversary"
)

// The behaviors that exist only in a process. All others belong to package adversary.
const (
	behaviorFalseFinality   = "false_finality"
	behaviorConnectionFlood = "connection_flood"
)

const maxOptionValue = 1_000_000

type settings struct {
	// fork_bomb signs forksPerRound forks every roundMillis, also after its node has stopped following rounds.
	forksPerRound, roundMillis int
	bombSize                   int
	connectionsPerSecond       int
}

// ListBehaviors returns the names of all behaviors, sorted.
func ListBehaviors() []string {
	return slices.Sorted(slices.Values(append(adversary.ListBehaviors(), behaviorFalseFinality, behaviorConnectionFlood)))
}

func listProtocolBehaviors(behaviors []string) []string {
	return slices.DeleteFunc(slices.Clone(behaviors), func(behavior string) bool { return !slices.Contains(adversary.ListBehaviors(), behavior) })
}

// Validate returns an error that names an unknown behavior or a bad option.
func Validate(behaviors []string, options map[string]string) error {
	_, err := parseSettings(behaviors, options)
	return err
}

func parseSettings(behaviors []string, options map[string]string) (settings, error) {
	for _, behavior := range behaviors {
		if !slices.Contains(ListBehaviors(), behavior) {
			return settings{}, fmt.Errorf("behavior is %q, expected one of %v", behavior, ListBehaviors())
		}
	}
	parsed := settings{forksPerRound: 1000, roundMillis: 100, bombSize: 10_000, connectionsPerSecond: 500}
	fields := map[string]*int{
		"forks_per_round": &parsed.forksPerRound, "round_ms": &parsed.roundMillis,
		"bomb_size": &parsed.bombSize, "connections_per_second": &parsed.connectionsPerSecond,
	}
	for _, key := range slices.Sorted(maps.Keys(options)) {
		field, found := fields[key]
		if !found {
			return settings{}, fmt.Errorf("option is %q, expected one of %v", key, slices.Sorted(maps.Keys(fields)))
		}
		value, err := strconv.Atoi(options[key])
		if err != nil || value < 1 || value > maxOptionValue {
			return settings{}, fmt.Errorf("option %s is %q, expected an integer from 1 to %d", key, options[key], maxOptionValue)
		}
		*field = value
	}
	return parsed, nil
}
