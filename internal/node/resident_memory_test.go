package node

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// checkResidentMemory adds the replay set and the executable to the runtime's default limit, and
// compares the sum with the figure of docs/operations.md. The replay set holds the ids of one expiry window.
func checkResidentMemory(liveBytes, transfersPerSecond uint64) error {
	const maxResidentBytes, executableBytes, bytesPerID, expirySeconds = 256 << 20, 25 << 20, 37, 60
	replayBytes := transfersPerSecond * expirySeconds * bytesPerID
	limit := computeMemoryLimit(uint64(config.GetDefault().Runtime.MemoryLimit), defaultHeapGoal, liveBytes, replayBytes)
	if residentBytes := uint64(limit) + replayBytes + executableBytes; residentBytes >= maxResidentBytes {
		return fmt.Errorf("a live heap of %d bytes at %d transfers/s allows %d resident bytes, expected less than %d",
			liveBytes, transfersPerSecond, residentBytes, maxResidentBytes)
	}
	return nil
}

// The live heaps are peaks of journal/bugs/memory-of-an-overload.md, with and without the state of a large network.
const largeNetworkLiveBytes, smallNetworkLiveBytes = 137 << 20, 114 << 20

func TestMemoryLimitLeavesRoomForTheReplaySetAndTheExecutable(t *testing.T) {
	testutil.RequireNoError(t, checkResidentMemory(largeNetworkLiveBytes, 22_000))
	testutil.RequireNoError(t, checkResidentMemory(smallNetworkLiveBytes, 35_000))
}

func TestKnownIssueReplaySetOfAFastNetworkExceedsTheMemoryFigure(t *testing.T) {
	testutil.ExpectFailure(t, "the replay set grows with the rate, and stays in memory", func() error {
		return checkResidentMemory(smallNetworkLiveBytes, 50_000)
	})
}
