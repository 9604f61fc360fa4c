package mesh

import (
	"errors"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func startWithVersions(t *testing.T, ranges ...versionRange) (meshes []*Mesh) {
	f := newFixture(t, len(ranges))
	for index, versions := range ranges {
		mesh, err := newMesh(f.buildConfig(index), versions)
		testutil.RequireNoError(t, err)
		mesh.Start()
		t.Cleanup(mesh.Close)
		meshes = append(meshes, mesh)
	}
	return meshes
}

func TestPeersUseTheirHighestCommonVersion(t *testing.T) {
	t.Parallel()
	meshes := startWithVersions(t, versionRange{4, 6}, versionRange{5, 8})
	waitUntilConnected(t, meshes...)
	first, second := findPeerStats(meshes[0], 1).ProtocolVersion, findPeerStats(meshes[1], 0).ProtocolVersion
	if first != 6 || second != 6 {
		t.Errorf("the ends use versions %d and %d, expected 6", first, second)
	}
}

func TestMismatchNamesBothVersions(t *testing.T) {
	t.Parallel()
	meshes := startWithVersions(t, versionRange{4, 4}, versionRange{5, 6})
	var err error
	testutil.WaitUntil(t, testTimeout, "a dial is refused", func() bool {
		err = findPeerStats(meshes[0], 1).DialError
		return errors.Is(err, refusalVersion)
	})
	const expected = "the peer speaks versions 5 to 6, and this node speaks version 4"
	if !strings.HasSuffix(err.Error(), expected) {
		t.Errorf("error is %q, expected it to end in %q", err, expected)
	}
	testutil.WaitUntil(t, testTimeout, "each end has weighed the other", func() bool {
		_, newerWeight := meshes[0].WeighIncompatiblePeers()
		olderWeight, _ := meshes[1].WeighIncompatiblePeers()
		return newerWeight == 1 && olderWeight == 1
	})
}

func TestPeersOfEarlierReleasesAreRefused(t *testing.T) {
	t.Parallel()
	meshes := startWithVersions(t, supportedVersions, versionRange{4, 7})
	testutil.WaitUntil(t, testTimeout, "the earlier release is weighed", func() bool {
		olderWeight, _ := meshes[0].WeighIncompatiblePeers()
		return olderWeight == 1
	})
	if meshes[0].IsConnected(1) {
		t.Error("a peer that speaks versions 4 to 7 is connected")
	}
}
