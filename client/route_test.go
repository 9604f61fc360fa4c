package client

import (
	"testing"
	"time"
)

func TestRefusedNoncesPassAWindowThatHigherOnesFill(t *testing.T) {
	t.Parallel()
	const refusedCount = initialWindow / 4
	client := startSilentClient(t)
	for nonce := range uint64(initialWindow) {
		client.SubmitAsync(Transfer{Nonce: nonce}, SubmitOptions{Timeout: time.Hour}, func(Result) {})
	}
	s := client.submitter
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.routes[routeKey{}]
	for _, refused := range current.submissions[:refusedCount] {
		s.scheduleRetry(refused, failure{reason: ReasonOverloaded})
	}
	if current.window >= float64(current.inFlightCount) {
		t.Fatalf("the window is %f, expected less than the %d transfers in flight", current.window, current.inFlightCount)
	}
	current.retry = retryState{}
	s.sendWaiting(current)
	if len(current.waiting) != 0 {
		t.Errorf("%d refused transfers were not sent again, although higher nonces wait for them", len(current.waiting))
	}
}
