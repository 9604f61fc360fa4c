package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runResumptionWithBufferedMessages pauses a validator that the quorum needs, and lets a copy of its home sign. The original then
// reads the messages that arrived during its pause. The result is an error if its certificate has a header that conflicts with the copy's.
// The copy is from copyAt. The pause begins isolationDuration later, and the original's messages in between are lost.
func runResumptionWithBufferedMessages(t *testing.T, copyAt, isolationDuration time.Duration) (conflict error) {
	type bufferedMessage struct {
		sender  transport.PeerID
		encoded []byte
	}
	scenario, pauseAt := NewScenario(1, 4), copyAt+isolationDuration
	scenario.Nodes[0].Weight, scenario.Parameters.EraRounds = 2, 1024
	scenario.StopsAtHeal, scenario.MinDuration = true, pauseAt+8*time.Second
	scenario.markByzantine(0)
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		var buffered []bufferedMessage
		var reattachOriginal func()
		var copiedDisk *memfs.FS
		r.runAt(copyAt, func() {
			copiedDisk = subject.disk.CopyFiles()
			r.dropsMessage = func(sender, _ *node, _ []byte) bool { return sender == subject && r.now < pauseAt }
		})
		r.runAt(pauseAt, func() { subject.pauseProcess(0) })
		r.runAt(pauseAt+500*time.Millisecond, func() {
			for _, delivery := range subject.inbox {
				buffered = append(buffered, bufferedMessage{delivery.sender, delivery.message})
			}
			reattachOriginal, subject.pauseCount = subject.detachProcess(), 0
			subject.disk = copiedDisk
			testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory))
			subject.startProcess()
		})
		r.runAt(pauseAt+5*time.Second, func() {
			subject.detachProcess()
			reattachOriginal()
			for _, message := range buffered {
				subject.handleMessage(message.sender, message.encoded)
			}
		})
		r.runAt(pauseAt+7*time.Second, func() {
			if state := subject.getStatus().State; state != replica.StateHalted {
				t.Errorf("the original is %s, expected %s", state, replica.StateHalted)
			}
			accepted := r.nodes[1].replica.GetCore().GetDAG().GetChain(0)
			for _, header := range subject.store.GetLatestCertificate().Headers {
				if header.Creator == 0 && int(header.Sequence) < len(accepted) && accepted[header.Sequence].ID != header.ID {
					conflict = fmt.Errorf("the original's certificate has a second header with sequence %d", header.Sequence)
				}
			}
		})
	}
	if equivocators := runChecked(t, scenario).Nodes[1].Equivocators; len(equivocators) != 0 {
		t.Errorf("validator 1 holds evidence against %v", equivocators)
	}
	return conflict
}

// findConflictingCertificate tries pauses over the turns of several leaders.
func findConflictingCertificate(t *testing.T, isolationDuration time.Duration) error {
	for step := range 12 {
		if err := runResumptionWithBufferedMessages(t, time.Second+time.Duration(step)*25*time.Millisecond, isolationDuration); err != nil {
			return err
		}
	}
	return nil
}

func TestResumedOriginalCertifiesNoConflictingHeader(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, findConflictingCertificate(t, 0))
}

func TestKnownIssueCutOffOriginalCertifiesAConflictingHeader(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "a unit that neither the copy nor a peer holds can complete a certificate of the original", func() error {
		return findConflictingCertificate(t, 200*time.Millisecond)
	})
}
