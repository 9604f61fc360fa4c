package signing

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestUnitOfALaterEraIsJudgedByTheLeaseOfThatEra(t *testing.T) {
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	ownID, otherID := chain.HomeID{1}, chain.HomeID{2}
	buildStart := func(era, firstEra chain.Era, home chain.HomeID) *chain.EraStart {
		start := *network.GetEraStart(nil)
		start.Era, start.Leases = era, slices.Clone(start.Leases)
		start.Leases[0] = chain.Lease{FirstEra: firstEra, Home: home, Token: chain.LeaseToken{9}}
		return &start
	}
	for name, test := range map[string]struct {
		start                     *chain.EraStart
		isRolledBack, isSuspected bool
	}{
		"a successor":               {start: buildStart(3, 3, otherID)},
		"the same lease":            {start: buildStart(3, 1, ownID), isRolledBack: true},
		"a later lease of the home": {start: buildStart(4, 4, ownID), isRolledBack: true},
		"a later successor":         {start: buildStart(4, 4, otherID), isRolledBack: true},
		"an era before the unit":    {start: buildStart(2, 1, ownID), isSuspected: true},
	} {
		machine := NewMachine(Config{Network: network, Key: testkit.NewSigner(0)}, Home{ID: ownID}, buildStart(1, 1, ownID), 0)
		header := &chain.Header{Body: &chain.HeaderBody{Era: 3}}
		machine.HandleForeignHeader(0, header)
		for peer := range chain.ValidatorIndex(3) {
			machine.HandleReport(0, peer+1, Report{Era: 1, IsStalled: true})
		}
		if output := machine.Advance(0, Input{IsCurrent: true}); output.IsRolledBack || output.Home == nil || machine.MaySign() {
			t.Fatalf("the output is %+v in state %s, expected a new home, and no rollback or signer before the era of the unit", output, machine.GetState())
		}
		machine.EnterEra(0, test.start)
		isRolledBack := machine.Advance(0, Input{}).IsRolledBack
		if isRolledBack != test.isRolledBack || machine.GetHome().ID == ownID || machine.IsRollbackSuspected() != test.isSuspected {
			t.Errorf("%s: rolled back is %t and suspected is %t with %+v, expected %t and %t",
				name, isRolledBack, machine.IsRollbackSuspected(), machine.GetHome(), test.isRolledBack, test.isSuspected)
		}
	}
}
