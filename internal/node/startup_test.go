package node

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// caughtUpListener is a RoleListener that calls itself once the node has caught up.
type caughtUpListener func()

func (caughtUpListener) NoteStarting()                 {}
func (l caughtUpListener) NoteCaughtUp()               { l() }
func (caughtUpListener) NoteUrgency(consensus.Urgency) {}

func TestClientsAreRefusedWhileTheStoresOpen(t *testing.T) {
	subject := createNodes(t, 1)[0]
	testutil.RequireNoError(t, subject.settings.Save(filepath.Join(subject.directory, home.ConfigFile)))
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	var dialErrors []error
	dialAPI := func() {
		connection, err := net.Dial("tcp", subject.settings.API.ListenAddress)
		if dialErrors = append(dialErrors, err); err == nil {
			_ = connection.Close()
		}
	}
	options := Options{Home: subject.directory, LogOutput: t.Output(), RoleListener: caughtUpListener(func() { dialAPI(); cancel() })}
	options.Hooks.WrapApplication = func(inner application.Application) application.Application { dialAPI(); return inner }
	testutil.RequireNoError(t, Run(ctx, options))
	if len(dialErrors) < 2 || !errors.Is(dialErrors[0], syscall.ECONNREFUSED) || dialErrors[1] != nil {
		t.Fatalf("dial errors are %v, expected a refusal during the start and none after the catch-up", dialErrors)
	}
}
