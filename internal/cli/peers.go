package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type peerOutput struct {
	PublicKey      client.Address        `json:"public_key"`
	IsValidator    bool                  `json:"is_validator"`
	ValidatorIndex client.ValidatorIndex `json:"validator_index"`
	Weight         client.Weight         `json:"weight"`
	Name           string                `json:"name"`
	Address        string                `json:"address"`
	IsConnected    bool                  `json:"is_connected"`
	Direction      string                `json:"direction"`
	Problem        string                `json:"problem"`
	LastRound      int64                 `json:"last_round"`
	IsBanned       bool                  `json:"is_banned"`
	IsEquivocator  bool                  `json:"is_equivocator"`
	SentBytes      uint64                `json:"sent_bytes"`
	ReceivedBytes  uint64                `json:"received_bytes"`
}

func formatPeer(peer client.Peer) string {
	index, weight, link, round := "-", "-", "down", "-"
	if peer.IsValidator {
		index, weight = fmt.Sprint(peer.ValidatorIndex), fmt.Sprint(peer.Weight)
	}
	if peer.IsConnected {
		link = peer.Direction
	}
	if peer.LastRound >= 0 {
		round = strconv.FormatInt(peer.LastRound, 10)
	}
	problem := peer.Problem
	if peer.IsBanned {
		problem = strings.TrimSuffix("banned; "+problem, "; ")
	} else if peer.IsEquivocator {
		problem = strings.TrimSuffix("equivocator; "+problem, "; ")
	}
	return strings.Join([]string{index, cmp.Or(peer.Name, "(observer)"), peer.PublicKey.String()[:12], weight, cmp.Or(peer.Address, "-"), link, round, cmp.Or(problem, "-")}, "\t")
}

func newPeersCommand() *cobra.Command {
	command, current := newNodeCommand("peers --node URL", "List a node's peers, and which connections fail in which direction", defaultQueryTimeout)
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			peers, err := inspector.ListPeers(ctx)
			if err != nil {
				return err
			}
			rows := []string{"INDEX\tNAME\tKEY\tWEIGHT\tADDRESS\tLINK\tLAST ROUND\tPROBLEM"}
			for _, peer := range peers {
				rows = append(rows, formatPeer(peer))
				if err := current.printOutput(peerOutput(peer), ""); err != nil {
					return err
				}
			}
			if current.isJSON {
				return nil
			}
			status, err := inspector.GetStatus(ctx)
			if err != nil {
				return err
			}
			return current.printOutput(nil, "%s\n%s", formatTable(describeProgress(status, peers)), formatTable(rows))
		})
	}
	return command
}
