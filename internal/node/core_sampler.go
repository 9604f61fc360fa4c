package node

import "time"

// coreSampler caches the result of isCoreShared, which reads a file for each thread. It belongs to one goroutine.
type coreSampler struct {
	wasShared bool
	sampledAt time.Time
}

func (s *coreSampler) isShared() bool {
	if time.Since(s.sampledAt) >= maxSharedCoreCheckInterval {
		s.wasShared, s.sampledAt = isCoreShared(readSchedulerTimes()), time.Now()
	}
	return s.wasShared
}
