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

const (
	// maxLoopSilence is how long the loop may be unresponsive before /healthz fails.
	maxLoopSilence = 30 * time.Second
	// A validator is behind once its citation lag exceeds both of these.
	maxCitationLag       = 10 * time.Second
	maxCitationLagRounds = replica.MaxCitationIdleRounds
)

// newHealthRoutes serves /healthz, which fails only if a restart could help, /readyz, which succeeds
// while the node is current and can finalize a transfer, and /readyz/voting, which also requires that it signs.
func (n *node) newHealthRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	for path, checkHealth := range map[string]func(context.Context) (bool, string){
		"/healthz": n.checkLiveness,
		"/readyz":  n.checkReadiness,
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
	return n.checkState(ctx, replica.StateVoting, replica.StateObserving)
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
// The replica cannot notice that it does not run, or that all its messages are old.
func (n *node) describeLag(current *snapshot, sinceLastFinal time.Duration) string {
	state, citationLag := current.status.State, n.getExcessCitationLag()
	switch {
	case state != replica.StateVoting && state != replica.StateObserving:
		return ""
	case current.getLoopSilence() >= snapshotTimeout && sinceLastFinal >= stallReportDelay:
		return fmt.Sprintf("the consensus loop does not respond and has finalized nothing for %s; check the disk",
			sinceLastFinal.Round(time.Second))
	case state == replica.StateVoting && citationLag > maxCitationLag:
		return fmt.Sprintf("this validator's units take at least %s to be cited in those that it receives; check its link",
			citationLag.Round(time.Second))
	case state == replica.StateVoting && n.events.isStaleVoter.Load():
		return "validators with over a third of the weight have neither cited a recent unit of this validator nor confirmed its height; check its link"
	}
	return ""
}
