package replica

import "testing"

func TestDegradedShapeDependsOnSizeAndRelayCount(t *testing.T) {
	for _, test := range []struct {
		size, relayCount int
		expected         codeShape
	}{
		{maxMediumBroadcastBytes + 1, 200, codeShape{14, 21, 3}},
		{maxMediumBroadcastBytes, 200, codeShape{8, 12, 4}},
		{maxSmallBroadcastBytes, 44, codeShape{4, 11, 4}},
		{maxMediumBroadcastBytes, 95, codeShape{8, 12, 4}},
	} {
		if shape := chooseDegradedShape(test.size, test.relayCount); shape != test.expected {
			t.Errorf("%d bytes and %d relays: shape is %v, expected %v", test.size, test.relayCount, shape, test.expected)
		}
	}
}
