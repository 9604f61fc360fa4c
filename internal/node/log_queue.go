package node

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	// logFlushTimeout limits the wait for the log's reader at exit.
	logFlushTimeout = 2 * time.Second
)

// logQueue writes lines on its own goroutine, so that the reader of the log cannot block the node.
type logQueue struct {
	// lines ends with nil.
	lines        chan []byte
	flushed      chan struct{}
	droppedCount atomic.Uint64
}

func startLogQueue(output io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{})}
	go func() {
		defer close(q.flushed)
		for line := <-q.lines; line != nil; line = <-q.lines {
			if _, err := output.Write(line); err != nil {
				q.droppedCount.Add(1)
			}
		}
	}()
	return q
}

// Write queues one line, or drops it if the queue is full.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// Close waits until the queued lines are written, for at most logFlushTimeout.
func (q *logQueue) Close() {
	timeout := time.After(logFlushTimeout)
	select {
	case q.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-q.flushed:
	case <-timeout:
	}
}
