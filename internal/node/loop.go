package node

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/rpc/statuspage"
)

const (
	// A batch ends at maxBatchCount messages or after maxBatchTime, so that a flood cannot postpone Advance.
	maxBatchCount = 1024
	maxBatchTime  = 10 * time.Millisecond
	// maxRequestBatchCount limits the catch-up requests between two calls of the server's Advance.
	maxRequestBatchCount = 64
)

// runLoop is the only goroutine that calls the replica. Each iteration:
//
//  1. hands over a bounded batch of live messages, and bulk messages if time is left;
//  2. calls Advance, which verifies the batch, sends, and starts or completes the workers' jobs;
//  3. waits for a message, a client's transfer, a worker or the replica's deadline.
//
// Sends are flushed after steps 1 and 2 on this goroutine, because on one core
// no other goroutine runs until this one blocks.
func (n *node) runLoop(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for lastUrgency := consensus.UrgencyNone; ; {
		hasBacklog, err := n.deliverBatch()
		if err != nil {
			return fmt.Errorf("handle a message: %w", err)
		}
		n.mesh.Flush()
		deadline, err := n.process.Advance(n.getTime())
		if err != nil {
			return fmt.Errorf("advance the replica: %w", err)
		}
		n.mesh.Flush()
		n.events.updateStaleness()
		n.payments.RecordLag(n.replica.EstimateLag())
		if n.replica.GetScheduler().GetStats(scheduler.ClassStoredPayload).QueuedCount != 0 {
			// This wakes the catch-up server, which reads those payloads.
			sendSignal(n.events.certificateSignal)
		}
		if urgency := n.replica.GetUrgency(); urgency != lastUrgency {
			if n.roleListener != nil {
				n.roleListener.NoteUrgency(urgency)
			}
			lastUrgency = urgency
			if urgency == consensus.UrgencyLeading {
				n.mesh.ExpectMessages()
			}
		}
		if hasBacklog && n.replica.AcceptsMessages() {
			deadline = 0
		}
		timer.Reset(deadline - n.getTime())
		if !n.waitForWork(ctx, timer) {
			return nil
		}
		// The reader that woke this goroutine is one of many whose sockets became
		// ready together. Yielding lets the others add their messages to the batch.
		runtime.Gosched()
	}
}

// waitForWork serves snapshot requests while it waits. It returns false once ctx has ended.
func (n *node) waitForWork(ctx context.Context, timer *time.Timer) bool {
	for requestSignal := n.inspector.requestSignal; ; {
		select {
		case <-requestSignal:
			// A job that hangs counts as a loop that does not respond. The request waits for its end.
			if n.workers.hasRunLongerThan(snapshotTimeout) {
				sendSignal(requestSignal)
				requestSignal = nil
			} else {
				n.publishSnapshot()
			}
			continue
		case reply := <-n.inspector.unitRequests:
			reply <- n.replica.GetRecentUnits(statuspage.RoundCount)
			continue
		case request := <-n.changeRequests:
			request.result <- n.replica.SubmitChange(n.getTime(), request.change)
		case <-ctx.Done():
		case <-n.mesh.Live.GetSignal():
		case <-n.pendingSignal:
		case <-n.workers.doneSignal:
		case <-timer.C:
		}
		return ctx.Err() == nil
	}
}

// deliverBatch reports whether messages may be left. It takes at least one bulk
// message, so that live traffic cannot starve a node that is catching up.
func (n *node) deliverBatch() (hasBacklog bool, err error) {
	if !n.replica.AcceptsMessages() {
		return true, nil
	}
	// Every message that has raised the signal so far is in this batch or in the backlog.
	select {
	case <-n.mesh.Live.GetSignal():
	default:
	}
	now := n.getTime()
	endTime, count := now+maxBatchTime, 0
	for _, inbox := range [...]*mesh.Inbox{n.mesh.Live, n.mesh.Bulk} {
		for message, found := inbox.Receive(); found; message, found = inbox.Receive() {
			if message.Data == nil {
				n.process.HandleConnected(now, message.Peer)
			} else if err := n.process.HandleMessage(now, message.Peer, message.Data); err != nil {
				return false, err
			}
			now = n.getTime()
			count++
			if count >= maxBatchCount || now >= endTime {
				hasBacklog = true
				break
			}
		}
	}
	return hasBacklog, nil
}

// runCatchUpServer serves blocks, payloads and snapshots on its own goroutine, so that disk reads never delay rounds.
func (n *node) runCatchUpServer(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.mesh.Requests.GetSignal():
		case <-n.events.certificateSignal:
		case <-timer.C:
		}
		count := 0
		for ; count < maxRequestBatchCount; count++ {
			request, found := n.mesh.Requests.Receive()
			if !found {
				break
			}
			n.catchUpServer.HandleMessage(n.getTime(), request.Peer, request.Data)
		}
		deadline := n.catchUpServer.Advance(n.getTime())
		if count == maxRequestBatchCount {
			deadline = 0
		}
		timer.Reset(deadline - n.getTime())
		runtime.Gosched()
	}
}
