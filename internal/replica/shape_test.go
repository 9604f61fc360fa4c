package replica

import "testing"

func TestDegradedShapeDependsOnSizeAndRelayCount(t *testing.T) {
	for _, test := range []struct {
		size, relayCount int
		expected         codeShape
	}{
		{maxRedundantBroadcastBytes, 200, codeShape{4, 11, 5}},
		{maxRedundantBroadcastBytes + 1, 200, codeShape{16, 32, 3}},
		{maxMediumBroadcastBytes, 96, codeShape{16, 32, 3}},
		{maxMediumBroadcastBytes + 1, 200, codeShape{14, 21, 3}},
		{maxSmallBroadcastBytes, 44, codeShape{4, 11, 4}},
		{maxMediumBroadcastBytes, 95, codeShape{8, 12, 4}},
	} {
		if shape := chooseDegradedShape(test.size, test.relayCount); shape != test.expected {
			t.Errorf("%d bytes and %d relays: shape is %v, expected %v", test.size, test.relayCount, shape, test.expected)
		}
	}
}
