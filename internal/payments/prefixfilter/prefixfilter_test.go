package prefixfilter

import "testing"

func TestFilterContainsExactlyTheAddedPrefixes(t *testing.T) {
	var filter Filter
	isAdded := func(prefix int) bool { return prefix%7 == 0 }
	for prefix := range 1 << 16 {
		if isAdded(prefix) {
			filter.AddKey([]byte{byte(prefix >> 8), byte(prefix), 1})
		}
	}
	for prefix := range 1 << 16 {
		if actual := filter.MayContain([]byte{byte(prefix >> 8), byte(prefix), 2}); actual != isAdded(prefix) {
			t.Fatalf("MayContain is %t for the prefix %#04x, expected %t", actual, prefix, !actual)
		}
	}
}
