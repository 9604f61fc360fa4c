package blockstore

import "testing"

func FuzzParseCompactionName(f *testing.F) {
	valid := compaction{fileHeaderSize, 4096, "0000000000000011.active"}
	if parsed, isValid := parseCompactionName(valid.getName()); !isValid || parsed != valid {
		f.Fatalf("%s is parsed as %+v", valid.getName(), parsed)
	}
	f.Add(valid.getName())
	f.Add("26--1-0000000000000011.active.compacting")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, isValid := parseCompactionName(name); isValid && (parsed.getName() != name || parseSegmentName(name) != nil) {
			t.Errorf("%q is parsed as %+v", name, parsed)
		}
	})
}
