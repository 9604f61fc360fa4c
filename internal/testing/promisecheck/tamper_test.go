//go:build linux

package main

import "testing"

// sampleRecordPath is the record of the workload sample.
const sampleRecordPath = "testdata/sample.json.gz"

func listViolations(t *testing.T, modifyRecord func(*Record)) map[string][]string {
	t.Helper()
	record, err := readRecord(sampleRecordPath)
	if err != nil {
		t.Fatal(err)
	}
	modifyRecord(record)
	return checkRecord(record).violations
}

func TestCheckerAcceptsTheSampleRecord(t *testing.T) {
	if violations := listViolations(t, func(*Record) {}); len(violations) > 0 {
		t.Errorf("violations are %v, expected none", violations)
	}
}

func TestCheckerRejectsTamperedRecords(t *testing.T) {
	for _, test := range tamperTests {
		t.Run(test.description, func(t *testing.T) {
			t.Parallel()
			if violations := listViolations(t, test.modifyRecord); len(violations[test.expectedRule]) == 0 {
				t.Errorf("rule %s has no violation; %d other rules have", test.expectedRule, len(violations))
			}
		})
	}
}
