package runner

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// addressPropagationTimeout is the time after a move within which every honest node must know the new addresses.
const addressPropagationTimeout = 30 * time.Second

// getMovedAddress returns the peer address of node after its move.
func (l layout) getMovedAddress(node int) string {
	moveIndex := slices.IndexFunc(l.plan.ListMoves(), func(move scenario.Outage) bool { return move.Node == node })
	return l.formatAddress(l.Hosts[l.plan.Nodes[node].Host], len(l.plan.Nodes)*portsPerNode+len(l.plan.HostList)+moveIndex)
}

// configureNewAddress rewrites the configuration of the stopped node. Nothing listens at its registered address afterwards.
func (s *supervisor) configureNewAddress() error {
	settings, err := s.host.buildConfig(s.Node)
	if err != nil {
		return err
	}
	settings.Peers.AdvertisedAddress = s.host.getMovedAddress(s.Index)
	settings.Peers.ListenAddress = mesh.DeriveListenAddress(settings.Peers.AdvertisedAddress)
	return settings.Save(filepath.Join(s.home, home.ConfigFile))
}

// listAddressActions returns the step that requires an honest node to learn the addresses of the nodes that have moved.
func (s *supervisor) listAddressActions(ctx context.Context) []action {
	moves := s.host.plan.ListMoves()
	if len(moves) == 0 || s.Group.IsHostile() || !s.host.plan.IsRunningAtEnd(s.Index) {
		return nil
	}
	return []action{{moves[0].End, moves[0].Fault, func() error { return s.waitForMovedAddresses(ctx, moves) }}}
}

func (s *supervisor) waitForMovedAddresses(ctx context.Context, moves []scenario.Outage) error {
	ctx, cancel := context.WithTimeout(ctx, addressPropagationTimeout)
	defer cancel()
	inspector, err := client.NewInspector(client.Config{Nodes: s.host.run.APIURLs[s.Index : s.Index+1]})
	if err != nil {
		return err
	}
	defer inspector.Close()
	for {
		err := s.checkMovedAddresses(ctx, inspector, moves)
		if err == nil || !s.host.waitUntil(ctx, s.host.getOffset()+4*changePollInterval) {
			return err
		}
	}
}

func (s *supervisor) checkMovedAddresses(ctx context.Context, inspector *client.Inspector, moves []scenario.Outage) error {
	peers, err := inspector.ListPeers(ctx)
	if err != nil {
		return err
	}
	for _, move := range moves {
		name, address := s.host.plan.Nodes[move.Node].Name, s.host.getMovedAddress(move.Node)
		if move.Node != s.Index && !slices.ContainsFunc(peers, func(peer client.Peer) bool { return peer.Name == name && peer.Address == address }) {
			return fmt.Errorf("%s does not list %s at its new address %s", s.Name, name, address)
		}
	}
	return nil
}
