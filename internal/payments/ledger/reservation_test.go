package ledger

import "testing"

func TestRestoreReservationIsNotPartOfTheState(t *testing.T) {
	_, source := generateChain(t, 6, 22)
	l := openNewLedger(t)
	stateBytes := l.GetStateBytes()
	defer beginRestore(t, l, source).Abort()
	if l.GetStateBytes() != stateBytes || l.GetDiskUsage() <= stateBytes {
		t.Errorf("state has %d bytes and usage is %d during a restore, expected %d and more", l.GetStateBytes(), l.GetDiskUsage(), stateBytes)
	}
}
