package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// maxLoopSilence is how long the loop may be unresponsive before /healthz fails.
const maxLoopSilence = 30 * time.Second

// newHealthRoutes serves /healthz, which fails only if a restart could help, /readyz, which succeeds
// while the node is current, confirms its reads and can finalize a transfer, /readyz/voting, which also requires that it signs,
// and /readyz/archive, which also requires that it serves every block and proof of its range.
func (n *node) newHealthRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	for path, checkHealth := range map[string]func(context.Context) (bool, string){
		"/healthz":        n.checkLiveness,
		"/readyz":         n.checkReadiness,
		"/readyz/archive": n.checkArchive,
		"/readyz/voting": func(ctx context.Context) (bool, string) {
			return n.checkState(ctx, replica.StateVoting)
		},
	} {
		routes.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			isHealthy, text := checkHealth(request.Context())
			statusCode := http.StatusServiceUnavailable
			if isHealthy {
				statusCode = http.StatusOK
			}
			// http.Error marks the body as plain text, with any status code.
			http.Error(writer, text, statusCode)
		})
	}
	return routes
}

func (n *node) checkLiveness(ctx context.Context) (isLive bool, text string) {
	current, _ := quota.RunBetweenSteps(ctx, n.getSnapshot) // The result is valid even if the call has ended.
	if silence := current.getLoopSilence(); silence > maxLoopSilence {
		return false, fmt.Sprintf("the consensus loop has not responded for %s", silence.Round(time.Second))
	}
	return true, "ok"
}

func (n *node) checkReadiness(ctx context.Context) (isReady bool, text string) {
	if isReady, text = n.checkState(ctx, replica.StateVoting, replica.StateObserving); isReady && n.replica.HasOverdueRead() {
		return false, text + ": no quorum confirms the node's reads; list a voting validator in peers.upstreams, or repair the links"
	}
	return isReady, text
}

func (n *node) checkArchive(ctx context.Context) (isComplete bool, text string) {
	if !n.store.IsArchive() {
		return false, "the node is no archive: storage.archive is false"
	}
	if missing := n.store.ListMissingHeights(); len(missing) != 0 {
		return false, fmt.Sprintf("the archive lacks %d blocks, at heights %s", missing.CountHeights(), missing)
	}
	archived := n.store.GetArchiveRange()
	if n.store.LacksWindowMargin() {
		return false, fmt.Sprintf("the archive lacks blocks of the expiry window below height %d; list the next lower archive in storage.archive_sources", archived.First)
	}
	if missing := n.payments.ListMissingStates(); len(missing) != 0 {
		return false, fmt.Sprintf("the archive lacks the account states at heights %s; it rebuilds them if it has the blocks before them", missing)
	}
	if n.payments.HasIndexGap() {
		return false, "the archive is indexing its earlier blocks"
	}
	return n.checkReadiness(ctx)
}

func (n *node) isReady(ctx context.Context) bool {
	isReady, _ := n.checkReadiness(ctx)
	return isReady
}

func (n *node) checkState(ctx context.Context, expectedStates ...replica.State) (isExpected bool, text string) {
	// The result is valid even if the call has ended.
	status, _ := quota.RunBetweenSteps(ctx, func() api.NodeStatus {
		status, state := n.buildStatus()
		status.State = string(state)
		return status
	})
	if slices.Contains(expectedStates, replica.State(status.State)) {
		return true, status.State
	}
	return false, strings.TrimSuffix(status.State+": "+status.Reason, ": ")
}

// describeLag returns why the node is behind although the replica's last state says otherwise, or "".
// The replica cannot notice that it does not run.
func (n *node) describeLag(current *snapshot, sinceLastFinal time.Duration) string {
	switch {
	case !current.status.State.IsInService():
		return ""
	case current.getLoopSilence() >= snapshotTimeout && sinceLastFinal >= stallReportDelay:
		return fmt.Sprintf("the consensus loop does not respond and has finalized nothing for %s; check the disk",
			sinceLastFinal.Round(time.Second))
	}
	return ""
}
