package mesh

import (
	"errors"
	"net"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A peer that relays a dial back to its source must not make that validator abstain.
func TestHandshakeOfAProcessWithItselfIsNoDuplicate(t *testing.T) {
	t.Parallel()
	subject := newFixture(t, 1).startValidators()[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	outbound, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	inbound, err := listener.Accept()
	testutil.RequireNoError(t, err)
	results := make(chan error, 2)
	for _, link := range []*connection{subject.newConnection(outbound, true), subject.newConnection(inbound, false)} {
		defer link.cancel(errShutdown)
		go func() {
			_, err := subject.runTLSHandshake(link)
			results <- err
		}()
	}
	for range cap(results) {
		if err := <-results; !errors.Is(err, errReflected) {
			t.Errorf("error is %v, expected errReflected", err)
		}
	}
	if address := subject.GetDuplicateKeyAddress(); address != "" {
		t.Errorf("a duplicate is reported at %s", address)
	}
	subject.duplicate.Store(&duplicateRecord{"127.0.0.1:1", subject.getTime() - duplicateTimeout})
	if address := subject.GetDuplicateKeyAddress(); address != "" {
		t.Errorf("the duplicate at %s is still reported after duplicateTimeout", address)
	}
}
