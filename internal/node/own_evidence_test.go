package node

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
)

func TestListEvidenceOmitsTheOwnKeyBeforeItsBan(t *testing.T) {
	t.Parallel()
	subject := createNodes(t, 2)[0].openWithoutServices(t)
	subject.events.OnEvidence(chaintest.NewEvidence(0))
	subject.events.OnEvidence(chaintest.NewEvidence(1))
	if listed := subject.ListEvidence(); len(listed) != 1 || listed[0].GetValidator() == subject.validatorIndex {
		t.Errorf("ListEvidence returned %d records, expected only the one against the other validator", len(listed))
	}
}
