package statuspage

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

// nodeWithOldBlocks has blocks from an hour ago.
type nodeWithOldBlocks struct{ *fakeNode }

func (n nodeWithOldBlocks) ReadBlockHeader(ctx context.Context, height chain.Height, threshold chain.Percent) (*api.Block, error) {
	block, err := n.fakeNode.ReadBlockHeader(ctx, height, threshold)
	if err == nil {
		block.Commit.Time = types.NewTimestamp(time.Now().Add(-time.Hour))
	}
	return block, err
}

func TestOverviewAfterARestartInAnOutageAgreesWithItsUnitsAndBlocks(t *testing.T) {
	node := &fakeNode{validatorCount: 7, editStatus: func(status *api.NodeStatus) { status.Round, status.SigningRole = 0, "requesting" }}
	pages := &handler{Config: Config{Backend: nodeWithOldBlocks{node}, Genesis: new(genesis.Document)}}
	page := pages.buildOverview(t.Context(), new(node.buildInspection()))
	if page.Status.Round != 20 || !page.HasFinalTime || page.SinceLastFinal < time.Hour {
		t.Errorf("the page has round %d and a last final block %s ago, expected 20 and an hour", page.Status.Round, page.SinceLastFinal)
	}
	if own := pages.listValidators(new(node.buildInspection()))[0]; !own.IsSelf || own.State != stateLate {
		t.Errorf("the validator without a lease is %s, expected late", own.State)
	}
}

func TestObserverNamesTheMissingValidatorsOnlyInAnOutage(t *testing.T) {
	for reachableWeight, isNamed := range map[chain.Weight]bool{3: true, 5: false} {
		node := &fakeNode{validatorCount: 7, editStatus: func(status *api.NodeStatus) { status.IsValidator, status.ReachableWeight = false, reachableWeight }}
		page := sendRequest(newRoutes(node), http.MethodGet, "/").Body.String()
		if strings.Contains(page, "not signing: validator-1, validator-2, validator-3, validator-4.") != isNamed {
			t.Errorf("with the reachable weight %d, the page names the missing validators: %t, expected %t", reachableWeight, !isNamed, isNamed)
		}
	}
}
