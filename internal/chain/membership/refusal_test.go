package membership_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	. "github.com/bulrush-network/bulrush/internal/chain/membership"
	. "github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
)

// drawChange returns a change that is signed for state, and need not apply.
func drawChange(random *rand.Rand, state *State) *Change {
	index, key := random.IntN(len(state.Members)), DeriveKey("drawn", random.IntN(40))
	name := GetName(random.IntN(8))
	switch kind := random.IntN(5); {
	case kind == 0 && state.Members[index].Weight != 0:
		return BuildLeave(state, index)
	case kind == 1 && state.Members[index].Weight != 0:
		return BuildRotation(state, index, key)
	case kind == 2:
		return BuildChange(state, Action{Kind: RemoveValidator, Name: name})
	case kind == 3:
		return BuildChange(state, Action{Kind: ReinstateValidator, Name: name, Key: key})
	}
	return BuildChange(state, BuildAddition(name, key, 1))
}

// A node may lag, so each change is checked in every state of a random history, also in those before its creation.
func TestNoLaterStateAdmitsAChangeAfterAFinalRefusal(t *testing.T) {
	admittedCauses := map[Cause]int{}
	for seed := range uint64(20) {
		random, state := rand.New(rand.NewPCG(seed, 0)), newGenesis(6)
		var states []*State
		var contexts []Context
		var changes []*Change
		for step := range 30 {
			context := BuildContext(state, startTime.Add(time.Duration(step)*day/3))
			context.Active[random.IntN(len(context.Active))] = false
			states, contexts, changes = append(states, state), append(contexts, context), append(changes, drawChange(random, state), drawChange(random, state))
			if next, err := state.Apply(changes[len(changes)-1:], context); err == nil {
				state = next
			}
		}
		for _, change := range changes {
			var refusals []*Refusal
			for step, state := range states {
				_, err := state.Apply([]*Change{change}, contexts[step])
				if refusal, found := errors.AsType[*Refusal](err); found {
					refusals = append(refusals, refusal)
					continue
				}
				for _, refusal := range refusals {
					if admittedCauses[refusal.Cause]++; refusal.IsFinal() {
						t.Fatalf("seed %d: step %d admits a change after the error %v", seed, step, refusal)
					}
				}
			}
		}
	}
	for _, cause := range []Cause{CauseSequenceGap, CauseChurnLimit, CauseNoActiveQuorum, CauseConflict} {
		if admittedCauses[cause] == 0 {
			t.Errorf("no state admits a change after the cause %s, expected some", cause)
		}
	}
}

func TestRefusalOfAnExpiredOrUnderSignedChangeIsFinal(t *testing.T) {
	state, halt := newGenesis(4), []Action{{Kind: Halt}}
	sign := func(expiresAt uint64, keys ...chain.PublicKey) *Change {
		return SignChange(state.Network.ChainID, &Change{ExpiresAt: expiresAt, Actions: halt}, keys...)
	}
	for _, change := range []*Change{sign(1, state.Governance.Keys...), sign(math.MaxUint64, state.Governance.Keys[0])} {
		_, err := state.Apply([]*Change{change}, BuildContext(state, startTime))
		if refusal, found := errors.AsType[*Refusal](err); !found || !refusal.IsFinal() {
			t.Errorf("the error is %v, expected a final refusal", err)
		}
	}
}

func FuzzParseTemporaryRefusal(f *testing.F) {
	f.Add((&Refusal{Cause: CauseChurnLimit, Detail: "detail"}).Error())
	f.Add((&Refusal{Cause: CauseExpired, Detail: "detail"}).Error())
	f.Fuzz(func(t *testing.T, message string) {
		if refusal := ParseTemporaryRefusal(message); refusal != nil && (refusal.IsFinal() || refusal.Cause == "" || refusal.Error() != message) {
			t.Errorf("the message %q gives %+v, expected a temporary refusal with that message", message, *refusal)
		}
	})
}
