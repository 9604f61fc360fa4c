package main

import (
	"strings"
	"testing"
)

func TestCommandsPrintTheirResults(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run --count 3 --validators 4": "3 runs in",
		"latency --validators 8 --duration 2s --scenario slow-leaders --behaviors bad_leader": "most demoted",

		"run --count 2 --suite scramble":               "scramble:2",
		"trace --seed 1 --validators 4":                "simulator: healed",
		"traffic --validators 10":                      "\nproposal ",
		"trace --seed 1 --validators 4 --messages":     "kind=startup_query",
		"run --count 1 --validators 4 --suite attacks": "0 failed",
	} {
		var output strings.Builder
		if err := executeCommand(strings.Fields(commandLine), &output); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("%s: error %v, expected %q in:\n%.1000s", commandLine, err, expected, output.String())
		}
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"run --suite unknown":       "--suite",
		"latency --scenario calm":   "--scenario",
		"latency --behaviors calm":  "--behaviors",
		"latency --rate 0":          "--rate",
		"latency --windows 0":       "--windows",
		"latency --duration 0s":     "--duration",
		"latency --era-rounds 0":    "--era-rounds",
		"run --count 0":             "--count",
		"run --workers 0":           "--workers",
		"trace --validators 1":      "--validators",
		"traffic --validators 2000": "--validators",
		"traffic --rounds 0":        "--rounds",
	} {
		if err := executeCommand(strings.Fields(commandLine), new(strings.Builder)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one with %q", commandLine, err, expected)
		}
	}
}
