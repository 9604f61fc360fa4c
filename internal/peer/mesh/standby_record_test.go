package mesh

import "testing"

func TestPeersStoreTheRecordOfAStandby(t *testing.T) {
	t.Parallel()
	f, peers := startStandbyPeers(t, newIdentity(1, 1))
	holder := f.startProcess(newIdentity(1, 1))
	waitForRoles(t, peers, holder)
	const sequence = 1 << 60
	standby := f.startProcess(newIdentity(2, 2))
	standby.mutex.Lock()
	standby.signOwnRecord(sequence)
	standby.mutex.Unlock()
	// A new identity repeats the handshakes, which then have that record.
	standby.SetIdentity(newIdentity(3, 3))
	waitForRoles(t, peers, holder, standby)
	for _, each := range peers {
		each.mutex.Lock()
		if record := each.addressRecords[standby.config.Key.GetPublicKey()]; record.sequence < sequence {
			t.Errorf("validator %d offers a record with sequence %d, expected at least %d", each.selfIndex, record.sequence, uint64(sequence))
		}
		each.mutex.Unlock()
	}
}
