package mesh

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func shortenAddressInterval(durations *timing) {
	durations.addressInterval, durations.maxSleep = 20*time.Millisecond, 20*time.Millisecond
}

func (f *fixture) signRecord(index int, sequence uint64, address string) []byte {
	record := &addressRecord{key: f.keys[index].GetPublicKey(), sequence: sequence, address: address}
	record.signature = f.keys[index].Sign(record.buildSigningMessage(f.network.ChainID))
	return record.appendRecord(nil)
}

// Validators 1 and 2 have moved together, and the observer has never seen them.
func TestRelayedRecordsConnectMovedValidatorsAndObservers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	for index := range f.addresses {
		f.addresses[index].RegisteredHostPort = f.addresses[index].HostPort
	}
	configs := []Config{f.buildConfig(0), f.buildConfig(1), f.buildConfig(2), f.buildObserverConfig()}
	for index := 1; index <= 2; index++ {
		configs[index].Listener, configs[index].Version = openListener(t), "v1.2.3"
		configs[index].Addresses[index].HostPort = configs[index].Listener.Addr().String()
	}
	var meshes []*Mesh
	for index, config := range configs {
		config.Dial = refuseDialsOf(f.addresses[1].HostPort, f.addresses[2].HostPort)
		if meshes = append(meshes, f.startMesh(config, shortenAddressInterval)); index == 0 {
			// An earlier process of validator 2 had a clock in the future.
			stale := f.signRecord(2, 1<<62, f.addresses[2].HostPort)
			testutil.RequireNoError(t, meshes[0].handleAddressMessage(&connection{awaitsAddresses: true}, append([]byte{transport.KindAddressRecords}, stale...)))
		}
	}
	waitUntilConnected(t, meshes[:3]...)
	observer := meshes[3]
	testutil.WaitUntil(t, testTimeout, "the observer reaches both", func() bool { return observer.IsConnected(1) && observer.IsConnected(2) })
	if version := observer.GetVersion(f.keys[2].GetPublicKey()); version != "v1.2.3" {
		t.Errorf("version is %q, expected v1.2.3", version)
	}
}

func TestRelayedRecordMustBeRequestedSignedNewerAndRemote(t *testing.T) {
	t.Parallel()
	const registered, moved = "192.0.2.1:1", "192.0.2.2:1"
	f := newUnboundFixture(t, 2)
	f.addresses[1] = Address{HostPort: registered, RegisteredHostPort: registered}
	mesh, err := New(f.buildConfig(0))
	testutil.RequireNoError(t, err)
	for _, step := range []struct {
		record      []byte
		isRequested bool
		expected    string
		expectedErr error
	}{
		{f.signRecord(1, 5, moved), false, registered, nil},
		{bytes.Replace(f.signRecord(1, 5, registered), []byte(registered), []byte(moved), 1), true, registered, errProtocol},
		{f.signRecord(1, 5, moved), true, moved, nil},
		{f.signRecord(1, 4, registered), true, moved, nil},
		{f.signRecord(1, 6, "127.0.0.1:1"), true, moved, nil},
	} {
		err := mesh.handleAddressMessage(&connection{awaitsAddresses: step.isRequested}, append([]byte{transport.KindAddressRecords}, step.record...))
		if address := mesh.findPeer(1).address.HostPort; address != step.expected || !errors.Is(err, step.expectedErr) {
			t.Errorf("address is %s with error %v, expected %s with %v", address, err, step.expected, step.expectedErr)
		}
	}
}

func FuzzDecodeAddressRecords(f *testing.F) {
	validators := newUnboundFixture(f, 2)
	f.Add(slices.Concat(validators.signRecord(0, 1, "host:1"), validators.signRecord(1, 2, "")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		records, err := decodeAddressRecords(encoded)
		var reencoded []byte
		for _, record := range records {
			reencoded = record.appendRecord(reencoded)
		}
		if err == nil && !bytes.Equal(reencoded, encoded) {
			t.Fatal("the encoding is not canonical")
		}
	})
}
