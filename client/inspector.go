package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// Inspector makes the queries that have no proof and so need no genesis. A Client includes an Inspector.
type Inspector struct {
	nodes                 *nodeSet
	transport             *protocolTransport
	readNode, archiveNode atomic.Pointer[node]
	lifetime              context.Context
	endLifetime           context.CancelFunc
	maxBlockAge           time.Duration
}

// NewInspector uses only config.Nodes, config.TLSConfig and config.MaxBlockAge.
func NewInspector(config Config) (*Inspector, error) {
	if config.MaxBlockAge < 0 {
		return nil, fmt.Errorf("client configuration has MaxBlockAge %s, expected no negative value", config.MaxBlockAge)
	}
	transport := newProtocolTransport(config.TLSConfig)
	// A node must not be able to direct the client to another host.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	nodes, err := newNodeSet(config.Nodes, &http.Client{Transport: convert.ErrorLimitTransport{RoundTripper: transport}, CheckRedirect: refuseRedirect})
	if err != nil {
		return nil, err
	}
	inspector := &Inspector{nodes: nodes, transport: transport, maxBlockAge: cmp.Or(config.MaxBlockAge, defaultMaxBlockAge)}
	inspector.lifetime, inspector.endLifetime = context.WithCancel(context.Background())
	return inspector, nil
}

// Close ends the open calls and closes the connections.
func (i *Inspector) Close() {
	i.endLifetime()
	i.transport.closeIdleConnections()
	// Canceled calls release their connections asynchronously.
	time.AfterFunc(time.Second, i.transport.closeIdleConnections)
}

// GetStatus returns the state of one node.
func (i *Inspector) GetStatus(ctx context.Context) (NodeStatus, error) {
	return readUnproved(ctx, i, service.GetStatus, convert.DecodeStatus)
}

// ListPeers returns the other validators and the connected observers, as one node sees them.
func (i *Inspector) ListPeers(ctx context.Context) ([]Peer, error) {
	return readUnproved(ctx, i, service.ListPeers, func(response *bulrushv1.ListPeersResponse) ([]Peer, error) {
		return convert.DecodeList(response.GetPeers(), "peers", convert.DecodePeer)
	})
}

// ListValidators returns the validators as one node sees them.
func (i *Inspector) ListValidators(ctx context.Context) (*ValidatorList, error) {
	return readUnproved(ctx, i, service.ListValidators, convert.DecodeValidatorList)
}

// readUnproved calls a method without arguments.
func readUnproved[Request, Response, T any](ctx context.Context, i *Inspector, method unaryMethod[Request, Response], decode func(*Response) (T, error)) (T, error) {
	return runRead(ctx, i, bindMethod(method, new(Request), func(_ context.Context, _ *node, response *Response) (T, error) {
		value, err := decode(response)
		return value, markMalformed(err)
	}))
}

// FetchNetwork downloads the genesis and checks that it hashes to chainID. A nil chainID
// accepts the genesis that most of up to three responding nodes have, so those must be trusted.
func (i *Inspector) FetchNetwork(ctx context.Context, chainID *Hash) (*Network, error) {
	fetchGenesis := bindMethod(service.GetGenesis, &bulrushv1.GetGenesisRequest{}, func(_ context.Context, _ *node, response *bulrushv1.GetGenesisResponse) (*Network, error) {
		network, err := ParseGenesis([]byte(response.GetGenesis()))
		if err == nil && chainID != nil && network.ChainID != *chainID {
			err = fmt.Errorf("the genesis has chain id %s, expected %s", network.ChainID, chainID)
		}
		return network, markMalformed(err)
	})
	if chainID != nil {
		return runRead(ctx, i, fetchGenesis)
	}
	hasMajority := func(networks []*Network) bool {
		return len(networks) == 2 && networks[0].ChainID == networks[1].ChainID
	}
	networks, err := collectResponses(ctx, i, queryPolicy{count: confirmationCount}, hasMajority, fetchGenesis)
	if err != nil {
		return nil, err
	}
	counts := map[Hash]int{}
	for _, network := range networks {
		if counts[network.ChainID]++; 2*counts[network.ChainID] > len(networks) {
			return network, nil
		}
	}
	return nil, fmt.Errorf("%w: the nodes have different chain ids, such as %s and %s", ErrInvalid, networks[0].ChainID, networks[1].ChainID)
}

// SubmitChange offers an encoded, signed change to up to three nodes. If none accepts it, the error has the reason of one,
// without a proof. Its text begins with "change refused" only if the change can no longer apply. The change takes effect with the transition that contains it.
func (i *Inspector) SubmitChange(ctx context.Context, change []byte) error {
	submit := bindMethod(service.SubmitChange, &bulrushv1.SubmitChangeRequest{Change: change}, func(_ context.Context, _ *node, response *bulrushv1.SubmitChangeResponse) (*membership.Refusal, error) {
		return &membership.Refusal{Cause: membership.Cause(response.GetRefusalCause()), Detail: response.GetRefusalDetail()}, nil
	})
	call := func(ctx context.Context, target *node) (*membership.Refusal, error) {
		refusal, err := submit(ctx, target)
		if decoded := convert.DecodeError(err); errors.Is(decoded, api.ErrUnsupported) {
			if temporary := membership.ParseTemporaryRefusal(decoded.Error()); temporary != nil {
				return temporary, nil
			}
		}
		return refusal, err
	}
	refusals, err := collectResponses(ctx, i, queryPolicy{count: confirmationCount}, nil, call)
	for _, refusal := range refusals {
		if err = refusal; refusal.Cause == "" {
			return nil
		}
	}
	return err
}
