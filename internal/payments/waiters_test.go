package payments

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestOpenWaiterRetainsNoCompletedOnes(t *testing.T) {
	set := newWaiterSet(nil)
	var delivered []api.Result
	owner := &submission{deliver: func(results []api.Result) { delivered = append(delivered, results...) }}
	var references []weak.Pointer[waiter]
	for index := range api.MaxSubmitCount {
		references = append(references, weak.Make(set.addWaiter(owner, index, chain.Hash{}, false)))
	}
	set.armSubmission(t.Context(), owner, time.Hour)
	for _, reference := range references[1:] {
		set.claimWaiter(reference.Value())
	}
	runtime.GC()
	retainedCount := 0
	for _, reference := range references {
		if reference.Value() != nil {
			retainedCount++
		}
	}
	set.stopDispatcher()
	if retainedCount > 2 || len(delivered) != 1 || delivered[0].RequestIndex != 0 {
		t.Errorf("%d waiters were retained and the results are %+v, expected only the open one", retainedCount, delivered)
	}
}
