package replica

import "testing"

func TestDegradedShapeDependsOnSizeRelayCountAndRecovery(t *testing.T) {
	for _, test := range []struct {
		size, relayCount int
		isRecovering     bool
		expected         codeShape
	}{
		{maxRedundantBroadcastBytes, 200, true, codeShape{4, 11, 5}},
		{maxRedundantBroadcastBytes + 1, 200, true, codeShape{16, 32, 3}},
		{maxMediumBroadcastBytes, 96, true, codeShape{16, 32, 3}},
		{maxMediumBroadcastBytes + 1, 200, true, codeShape{14, 21, 3}},
		{maxRedundantBroadcastBytes + 1, 200, false, codeShape{4, 11, 5}},
		{maxMediumBroadcastBytes, 200, false, codeShape{8, 12, 4}},
		{maxSmallBroadcastBytes, 44, true, codeShape{4, 11, 4}},
		{maxMediumBroadcastBytes, 95, true, codeShape{8, 12, 4}},
	} {
		if shape := chooseDegradedShape(test.size, test.relayCount, test.isRecovering); shape != test.expected {
			t.Errorf("%d bytes and %d relays, recovering %t: shape is %v, expected %v", test.size, test.relayCount, test.isRecovering, shape, test.expected)
		}
	}
}
