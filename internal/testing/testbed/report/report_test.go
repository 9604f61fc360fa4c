package report

import (
	"encoding/json"
	"github.com/bulrush-network/bulrush/internal/traffic"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDistributionUsesNearestRank(t *testing.T) {
	samples := []Millis{Infinite}
	for value := range 199 {
		samples = append(samples, Millis(199-value))
	}
	if actual, expected := traffic.ComputeDistribution(samples), (Distribution{P50: 100, P90: 180, P99: 198, P999: Infinite, Max: Infinite}); actual != expected {
		t.Errorf("distribution is %+v, expected %+v", actual, expected)
	}
}

func TestSaveWritesTheFixedFieldsAndAnEscapedPage(t *testing.T) {
	result := &Report{
		Scenario: "sample", DurationSeconds: 2, Load: Load{Latency: Distribution{Max: Infinite}},
		Violations: []Violation{{Promise: "P1", Rule: "rule", Count: 1, Examples: []string{"<script>"}}},
		Faults:     []FaultPeriod{{Label: "kill of 10%", FromSeconds: 0.5, ToSeconds: 1}},
		Series:     []Point{{Latency: Distribution{P50: 100, P99: 200}}, {Seconds: 1, Latency: Distribution{P50: 200, P99: Infinite}}},
	}
	directory := t.TempDir()
	if err := result.Save(directory); err != nil {
		t.Fatal(err)
	}
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	var fields map[string]any
	if err := json.Unmarshal(readFile("report.json"), &fields); err != nil {
		t.Fatal(err)
	}
	for _, name := range strings.Fields("offered final longest_gap_ms peak_rss_mib peak_disk_mib forks_sent max_stored_forks catch_up_ms rounds_to_resume") {
		if _, isNumber := fields[name].(float64); !isNumber {
			t.Errorf("field %s is %v, expected a number", name, fields[name])
		}
	}
	if latency := fields["latency_ms"].(map[string]any); latency["max"] != float64(Infinite) || latency["p50"] != 0.0 || latency["p99"] != 0.0 {
		t.Errorf("latency_ms is %v, expected p50 and p99 of 0 and the largest number as max", latency)
	}
	page := string(readFile("report.html"))
	for _, expected := range []string{"&lt;script&gt;", "kill of 10%", `d="M0 80L50 0"`, `<circle cx="50%"`, `class="start" x1="25%"`, "infinite"} {
		if !strings.Contains(page, expected) {
			t.Errorf("the page lacks %q", expected)
		}
	}
}
