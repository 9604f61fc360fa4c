package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// checkReaderFollowsTheChain returns an error unless a reader, whose step for one block takes stepTime, gets 10 blocks a second.
func checkReaderFollowsTheChain(t *testing.T, stepTime time.Duration) (err error) {
	const blockCount, blockInterval, transfersPerSecond = 600, 100 * time.Millisecond, 3000
	testutil.RunInBubble(t, func(t *testing.T) {
		scheduler, start := NewScheduler(50, 1), time.Now()
		scheduler.GetTransferRate = func() float64 { return transfersPerSecond }
		task := scheduler.NewTask(t.Context(), makeClient(0), ClassBulk)
		for height := range time.Duration(blockCount) {
			time.Sleep(height*blockInterval - time.Since(start))
			testutil.RequireNoError(t, task.BeginStep())
			time.Sleep(stepTime)
			task.EndStep()
		}
		if lag := time.Since(start) - blockCount*blockInterval; lag > time.Second {
			err = fmt.Errorf("the reader is %s behind after %d blocks with a stepTime of %s", lag, blockCount, stepTime)
		}
	})
	return err
}

// A step is charged its elapsed time, which is five times its CPU time where five busy validators share a core.
func TestKnownIssueReaderOfASaturatedValidatorFallsBehind(t *testing.T) {
	const cpuTimePerBlock, validatorsPerCore = time.Millisecond, 5
	testutil.RequireNoError(t, checkReaderFollowsTheChain(t, cpuTimePerBlock))
	testutil.ExpectFailure(t, "bulk reads yield to consensus on a saturated core", func() error {
		return checkReaderFollowsTheChain(t, validatorsPerCore*cpuTimePerBlock)
	})
}
