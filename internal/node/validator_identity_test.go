package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startValidators starts the validators of the genesis, and returns the functions that stop them.
func (g *governedNetwork) startValidators() (stopFunctions []func()) {
	for _, validator := range g.nodes[:4] {
		stopFunctions = append(stopFunctions, validator.startNode(g.T))
	}
	g.waitForRole(0, g.nodes[0].key, "voting")
	return stopFunctions
}

// rotateKey gives the validator v1 a new key, and returns once it votes.
func (g *governedNetwork) rotateKey() {
	g.Helper()
	nextKey := keys.Generate()
	testutil.RequireNoError(g, nextKey.Save(filepath.Join(g.nodes[1].directory, home.NextKeyFile)))
	g.applyRotation(nextKey)
	g.waitForRole(1, nextKey, "voting")
	g.nodes[1].key = nextKey
}

func (g *governedNetwork) applyRotation(nextKey *keys.PrivateKey) {
	g.Helper()
	rotation := membership.Action{Kind: membership.RotateKey, Name: "v1", Key: nextKey.GetPublicKey()}
	g.applyChange(&membership.Change{ValidatorKey: g.nodes[1].key.GetPublicKey(), Actions: []membership.Action{rotation}}, g.operatorKey, nextKey)
}

func (g *governedNetwork) addJoiner() {
	g.Helper()
	addition := membership.Action{Kind: membership.AddValidator, Name: "joiner", Key: g.nodes[4].key.GetPublicKey(), Weight: 1, Address: g.addresses[4]}
	g.applyChange(&membership.Change{Actions: []membership.Action{addition}}, g.governanceKey)
}

// waitUntilObserverFollows waits until the last node is in service, with blocks that v1 has not finalized yet.
func (g *governedNetwork) waitUntilObserverFollows() {
	g.Helper()
	height := g.running[1].Load().GetStatus().FinalizedHeight
	g.waitForRole(4, g.nodes[4].key, "observing")
	testutil.WaitUntil(g, testTimeout, "the observer follows new blocks", func() bool { return g.running[4].Load().GetStatus().FinalizedHeight > height+2 })
}

func TestObserverFollowsItsUpstreamAcrossARotationAndTheRemovalOfIndexZero(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	observer := g.nodes[4]
	observer.settings.Peers.Upstreams = []config.Upstream{{Key: g.nodes[1].key.GetPublicKey(), HostPort: g.addresses[1]}}
	g.startValidators()
	stopObserver := observer.startNode(t)
	g.waitForRole(4, observer.key, "observing")
	g.rotateKey()
	g.waitUntilObserverFollows()
	// The configuration still lists the retired key.
	stopObserver()
	g.running[4].Store(nil)
	observer.startNode(t)
	g.waitUntilObserverFollows()

	g.applyChange(&membership.Change{Actions: []membership.Action{{Kind: membership.RemoveValidator, Name: "v0"}}}, g.governanceKey)
	g.waitUntilObserverFollows()
}

func TestAdvertisedAddressOutlivesARotation(t *testing.T) {
	t.Parallel()
	const movedAddress = "127.0.0.1:9"
	g := createGovernedNetwork(t)
	g.startValidators()
	// This book belongs to no mesh, so it gets no record of the new key.
	opened := g.running[0].Load().home
	book := loadAddressBook(opened, slog.New(slog.DiscardHandler))
	book.recordAddress(1, movedAddress)
	g.rotateKey()
	requireAddress := func(expectedAddress string) {
		t.Helper()
		if address := book.findAddress(opened.Network.GetLatest(), 1); address.HostPort != expectedAddress {
			t.Fatalf("the address is %s, expected %s", address.HostPort, expectedAddress)
		}
	}
	requireAddress(movedAddress)
	book.recordAddress(1, g.addresses[1])
	requireAddress(g.addresses[1])
}

func TestNewHomeTakesOverALaterKeyAndNamesALaterValidator(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	g.startValidators()
	g.rotateKey()
	g.nodes[1].waitForMetricsPage(t, "/metrics", http.StatusOK, `bulrush_signing_role{role="holder"} 1`)
	g.nodes[4].startNode(t)
	g.addJoiner()

	second := g.nodes[1].createSecondHome(t)
	second.settings.Peers.Addresses = map[string]string{"joiner": g.addresses[4]}
	requireTakeOver(t, second)
}

func TestNewHomeWithTheRetiredGenesisKeyTakesOverItsNextKey(t *testing.T) {
	t.Parallel()
	for _, rotationCount := range []int{1, 2} {
		t.Run(fmt.Sprint("rotationCount=", rotationCount), func(t *testing.T) {
			g := createGovernedNetwork(t)
			g.startValidators()
			second := g.nodes[1].createSecondHome(t)
			for range rotationCount {
				g.rotateKey()
			}
			g.nodes[1].waitForMetricsPage(t, "/metrics", http.StatusOK, `bulrush_signing_role{role="holder"} 1`)
			testutil.RequireNoError(t, g.nodes[1].key.Save(filepath.Join(second.directory, home.NextKeyFile)))
			requireTakeOver(t, second)
		})
	}
}

// requireTakeOver runs second with Options.TakesOver until it holds the lease.
func requireTakeOver(t *testing.T, second *testNode) {
	t.Helper()
	testutil.RequireNoError(t, second.settings.Save(filepath.Join(second.directory, home.ConfigFile)))
	ctx, cancel := context.WithCancel(t.Context())
	var runError error
	doneSignal := make(chan struct{})
	go func() {
		defer close(doneSignal)
		runError = Run(ctx, Options{Home: second.directory, LogOutput: t.Output(), TakesOver: true})
	}()
	defer func() { cancel(); <-doneSignal }()
	testutil.WaitUntil(t, testTimeout, "the new home holds the lease", func() bool {
		select {
		case <-doneSignal:
			t.Fatalf("Run returned %v", runError)
		default:
		}
		_, err := getResponseBody(http.DefaultClient, "http://"+second.settings.Metrics.ListenAddress+"/metrics", http.StatusOK, `bulrush_signing_role{role="holder"} 1`)
		return err == nil
	})
}

func TestTakeOverFailsOnceTheFetchedEpochsLackTheKey(t *testing.T) {
	t.Parallel()
	validator := createNodes(t, 1)[0]
	validator.startNode(t)
	observer := validator.createObserver(t)
	testutil.RequireNoError(t, observer.settings.Save(filepath.Join(observer.directory, home.ConfigFile)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := Run(ctx, Options{Home: observer.directory, LogOutput: io.Discard, TakesOver: true}); err == nil || !strings.Contains(err.Error(), "no signing lease") {
		t.Errorf("Run returned %v, expected that the key has no signing lease", err)
	}
}

func TestNewHomeRebuildsALaterKeyAndExcludesALaterValidator(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	stopFunctions := g.startValidators()
	g.rotateKey()
	stopJoiner := g.nodes[4].startNode(t)
	g.addJoiner()
	g.waitForRole(4, g.nodes[4].key, "voting")
	for index, validator := range g.nodes[:4] {
		testutil.WaitUntil(t, testTimeout, "the validator is in the last epoch", func() bool { return g.running[index].Load().home.Network.GetLatest().Epoch == 2 })
		g.waitForRole(index, validator.key, "voting")
	}
	stopJoiner()
	stopFunctions[1]()

	second := g.nodes[1].createSecondHome(t)
	testutil.RequireNoError(t, second.settings.Save(filepath.Join(second.directory, home.ConfigFile)))
	opened, err := home.Open(second.directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.DiscardSigningState())
	testutil.RequireNoError(t, opened.Close())
	testutil.RequireNoError(t, RebuildSigningState(t.Context(), RebuildOptions{
		Home: second.directory, Output: t.Output(), ResponseTimeout: testTimeout, FetchTimeout: testTimeout, AcceptsRisk: true, ExcludedNames: []string{"joiner"},
	}))
	height := g.running[0].Load().GetStatus().FinalizedHeight
	second.startNode(t)
	testutil.WaitUntil(t, testTimeout, "the chain has resumed", func() bool { return g.running[0].Load().GetStatus().FinalizedHeight > height+2 })
}

func TestHomeThatHasObservedResumesAStallWithItsNextKey(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	stopFunctions := g.startValidators()
	rotated, nextKey := g.nodes[1], keys.Generate()
	rotated.waitForRole(t, "holder", 0)
	g.applyRotation(nextKey)
	g.waitForRole(1, rotated.key, "observing")
	height := g.running[0].Load().GetStatus().FinalizedHeight
	testutil.WaitUntil(t, testTimeout, "the retired key follows new blocks", func() bool { return g.running[1].Load().GetStatus().FinalizedHeight > height+2 })
	stopFunctions[1]()
	stopFunctions[2]()
	testutil.RequireNoError(t, nextKey.Save(filepath.Join(rotated.directory, home.NextKeyFile)))
	rotated.startNode(t)
	hasRole := func(role string) bool {
		_, err := getResponseBody(http.DefaultClient, "http://"+rotated.settings.Metrics.ListenAddress+"/metrics", http.StatusOK, `bulrush_signing_role{role="`+role+`"} 1`)
		return err == nil
	}
	testutil.WaitUntil(t, testTimeout, "the role is decided", func() bool {
		if hasRole("needs_override") {
			t.Fatal("the role is needs_override, although the key has never signed")
		}
		return hasRole("holder")
	})
}

func TestStandbyWithoutTheNextKeyReportsThatAndTakesItWithoutARestart(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	g.startValidators()
	rotated, nextKey := g.nodes[1], keys.Generate()
	rotated.waitForRole(t, "holder", 0)
	standby := rotated.createSecondHome(t)
	testutil.RequireNoError(t, standby.settings.Save(filepath.Join(standby.directory, home.ConfigFile)))
	testutil.RequireNoError(t, replica.DiscardSigningState(storage.OSFS{}, filepath.Join(standby.directory, home.SigningDirectory)))
	standby.startNode(t)
	standby.waitForMetricsPage(t, "/metrics", http.StatusOK, `bulrush_signing_role{role="standby"} 1`)
	testutil.RequireNoError(t, nextKey.Save(filepath.Join(rotated.directory, home.NextKeyFile)))
	g.applyRotation(nextKey)
	testutil.WaitUntil(t, testTimeout, "the status names the missing key", func() bool {
		_, err := getResponseBody(http.DefaultClient, "http://"+standby.settings.API.ListenAddress+"/", http.StatusOK, "validator v1 now has the key "+nextKey.GetPublicKey().String())
		return err == nil
	})
	testutil.RequireNoError(t, nextKey.Save(filepath.Join(standby.directory, home.NextKeyFile)))
	standby.waitForMetricsPage(t, "/metrics", http.StatusOK, `bulrush_signing_role{role="standby"} 1`)
	g.waitForRole(1, nextKey, "voting")
}

// cancelingLog calls cancel at the first line that contains text.
type cancelingLog struct {
	text   string
	cancel func()
}

func (l cancelingLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.text) {
		l.cancel()
	}
	return len(line), nil
}

func TestUnknownPeerNameDoesNotStopATakeOver(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	g.startValidators()
	g.nodes[1].waitForMetricsPage(t, "/metrics", http.StatusOK, `bulrush_signing_role{role="holder"} 1`)
	second := g.nodes[1].createSecondHome(t)
	second.settings.Peers.Addresses = map[string]string{"misspelled": g.addresses[4]}
	testutil.RequireNoError(t, second.settings.Save(filepath.Join(second.directory, home.ConfigFile)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err := Run(ctx, Options{Home: second.directory, LogOutput: cancelingLog{"ignores an entry", cancel}, TakesOver: true})
	if err != nil || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("Run returned %v after %v, expected it to log the name and continue", err, ctx.Err())
	}
}
