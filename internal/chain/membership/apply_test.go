package membership_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	. "github.com/bulrush-network/bulrush/internal/chain/membership"
	. "github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	day       = 24 * time.Hour
	startTime = chain.Timestamp(1_800_000_000_000)
)

func newGenesis(validatorCount int) *State {
	keys := make([]chain.PublicKey, validatorCount)
	for index := range keys {
		keys[index] = DeriveKey("validator", index)
	}
	validators, _ := chain.NewValidatorSet(keys, slices.Repeat([]chain.Weight{1}, validatorCount))
	// The golden transition has these values.
	parameters := chain.GetDefaultParameters()
	parameters.MaxPayloadBytes, parameters.ReplayCapacity = 640<<10, 1<<22
	return AddGovernance(&chain.Network{ChainID: validators.Hash, Validators: validators, Parameters: parameters})
}

func applyChanges(t testing.TB, state *State, time chain.Timestamp, changes ...*Change) *State {
	t.Helper()
	next, err := state.Apply(changes, BuildContext(state, time))
	testutil.RequireNoError(t, err)
	return next
}

func requireRefusal(t *testing.T, state *State, context Context, change *Change, expected Cause) {
	t.Helper()
	members := slices.Clone(state.Members)
	next, err := state.Apply([]*Change{change}, context)
	if refusal, found := errors.AsType[*Refusal](err); !found || refusal.Cause != expected || next != nil {
		t.Errorf("error is %v, expected the cause %s", err, expected)
	}
	if len(state.SelectChanges([]*Change{change}, context)) != 0 || !slices.Equal(members, state.Members) {
		t.Error("the refused change is selected, or has modified the state")
	}
}

func buildReinstatements(first, count, generation int) (actions []Action) {
	for index := first; index < first+count; index++ {
		actions = append(actions, Action{Kind: ReinstateValidator, Name: GetName(index), Key: DeriveKey(fmt.Sprint("generation ", generation), index)})
	}
	return actions
}

func TestEveryActionChangesTheState(t *testing.T) {
	genesis, newKey := newGenesis(40), func(index int) chain.PublicKey { return DeriveKey("new", index) }
	governance := Governance{Threshold: 1, Keys: []chain.PublicKey{newKey(9)}}
	state := applyChanges(t, genesis, startTime, BuildChange(genesis,
		Action{Kind: RemoveValidator, Name: "V1"}, BuildAddition("first", newKey(0), 1), BuildAddition("second", newKey(1), 2),
		Action{Kind: SetWeight, Name: "v2", Weight: 2}, Action{Kind: ReinstateValidator, Name: "v3", Key: newKey(2)},
		Action{Kind: SetParameter, Name: "transfer_fee", Value: 7}, Action{Kind: SpendTreasury, Recipient: newKey(8), Amount: 5},
		Action{Kind: SetGovernance, Governance: governance},
	), BuildRotation(genesis, 4, newKey(3)), BuildLeave(genesis, 5))
	network, set := state.Network, state.Network.Validators
	for name, holds := range map[string]bool{
		"an addition takes the vacant index": set.Keys[1] == newKey(0) && state.Members[1].Name == "first",
		"another one appends":                set.Len() == 41 && set.Keys[40] == newKey(1),
		"the weight is set":                  set.Weights[2] == 2 && set.TotalWeight == 42,
		"the keys are replaced":              set.Keys[3] == newKey(2) && set.Keys[4] == newKey(3) && state.IsRetired(genesis.Members[4].Key),
		"only a rotation keeps its standing": slices.Equal(network.RotatedIndexes, []chain.ValidatorIndex{4}),
		"the leaver's index is vacant":       set.IsVacant(5) && state.Members[5].Name == "",
		"the parameter is set":               network.Parameters.TransferFee == 7 && genesis.Network.Parameters.TransferFee == 1,
		"the spend is listed":                slices.Equal(state.Spends, []Spend{{Recipient: newKey(8), Amount: 5}}),
		"the epoch follows the block":        network.Epoch == 1 && network.FirstEra == 2 && network.FirstHeight == 101 && network.Previous == genesis.Network,
		"the network leads to its state":     GetState(network) == state && state.NextSequence == 1,
	} {
		if !holds {
			t.Errorf("expected that %s", name)
		}
	}
	oldKeysChange := SignChange(network.ChainID, &Change{Sequence: 1, ExpiresAt: math.MaxUint64, Actions: []Action{{Kind: Halt}}}, genesis.Governance.Keys...)
	requireRefusal(t, state, BuildContext(state, startTime), oldKeysChange, CauseUnderSigned)
	halted := applyChanges(t, state, startTime, BuildChange(state, Action{Kind: Halt}))
	if !halted.Network.IsHalted || len(halted.Spends) != 0 || len(halted.Network.RotatedIndexes) != 0 {
		t.Errorf("the epoch after the halt is %+v", halted.Network)
	}
	requireRefusal(t, halted, BuildContext(halted, startTime), BuildLeave(halted, 0), CauseHalted)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	genesis, key := newGenesis(20), DeriveKey("new", 0)
	removal, rotation := BuildChange(genesis, Action{Kind: RemoveValidator, Name: "v0"}), BuildRotation(genesis, 1, DeriveKey("new", 1))
	state := applyChanges(t, genesis, startTime, removal, rotation)
	chainID, keys, halt := state.Network.ChainID, state.Governance.Keys, []Action{{Kind: Halt}}
	withoutPossession := BuildRotation(state, 2, key)
	withoutPossession.Approvals = slices.DeleteFunc(withoutPossession.Approvals, func(approval Approval) bool { return approval.Key == key })
	foreignLeave, repeatedSigner := BuildLeave(state, 2), BuildChange(state, halt...)
	foreignLeave.Approvals, repeatedSigner.Approvals[1] = BuildLeave(state, 3).Approvals, repeatedSigner.Approvals[0]
	for name, test := range map[string]struct {
		change   *Change
		expected Cause
	}{
		"replay":                   {removal, CauseReplayed},
		"replay of a rotation":     {rotation, CauseReplayed},
		"later sequence":           {SignChange(chainID, &Change{Sequence: 2, ExpiresAt: math.MaxUint64, Actions: halt}, keys...), CauseSequenceGap},
		"expiry":                   {SignChange(chainID, &Change{Sequence: 1, ExpiresAt: startTime.ToSeconds() - 1, Actions: halt}, keys...), CauseExpired},
		"one signature":            {SignChange(chainID, &Change{Sequence: 1, ExpiresAt: math.MaxUint64, Actions: halt}, keys[0]), CauseUnderSigned},
		"foreign signature":        {SignChange(chainID, &Change{Sequence: 1, ExpiresAt: math.MaxUint64, Actions: halt}, keys[0], key), CauseUnderSigned},
		"repeated signature":       {repeatedSigner, CauseMalformed},
		"another operator":         {foreignLeave, CauseUnderSigned},
		"no proof of possession":   {withoutPossession, CauseUnderSigned},
		"retired key":              {BuildChange(state, BuildAddition("new", genesis.Members[0].Key, 1)), CauseConflict},
		"current key":              {BuildChange(state, BuildAddition("new", DeriveKey("new", 1), 1)), CauseConflict},
		"small-order key":          {BuildChange(state, BuildAddition("new", chain.PublicKey{1}, 1)), CauseMalformed},
		"existing name":            {BuildChange(state, BuildAddition("V2", key, 1)), CauseConflict},
		"unknown name":             {BuildChange(state, Action{Kind: SetWeight, Name: "v0", Weight: 2}), CauseConflict},
		"failure of a late action": {BuildChange(state, Action{Kind: RemoveValidator, Name: "v2"}, Action{Kind: RemoveValidator, Name: "v2"}), CauseConflict},
		"fixed parameter":          {BuildChange(state, Action{Kind: SetParameter, Name: "churn_percent", Value: 100}), CauseMalformed},
		"truncated parameter":      {BuildChange(state, Action{Kind: SetParameter, Name: "era_rounds", Value: 1<<32 + 256}), CauseMalformed},
		"hidden field":             {BuildChange(state, Action{Kind: SetWeight, Name: "v2", Weight: 2, Key: key}), CauseMalformed},
		"operator's action":        {BuildChange(state, Action{Kind: Leave, Name: "v2"}), CauseMalformed},
		"heavy validator":          {BuildChange(state, BuildAddition("new", key, 4)), CauseChurnLimit},
		"second rotation":          {BuildRotation(state, 1, key), CauseChurnLimit},
	} {
		t.Run(name, func(t *testing.T) {
			requireRefusal(t, state, BuildContext(state, startTime), test.change, test.expected)
		})
	}
	banned := BuildContext(state, startTime)
	banned.Banned[2] = true
	requireRefusal(t, state, banned, BuildRotation(state, 2, key), CauseConflict)
}

func TestChangeNeedsAnActiveQuorumOfKeptKeys(t *testing.T) {
	state := newGenesis(4)
	context := BuildContext(state, startTime)
	context.Active[3] = false
	requireRefusal(t, state, context, BuildLeave(state, 0), CauseNoActiveQuorum)
	requireRefusal(t, state, context, BuildRotation(state, 0, DeriveKey("new", 0)), CauseNoActiveQuorum)
	requireRefusal(t, state, context, BuildChange(state, BuildAddition("new", DeriveKey("new", 0), 1)), CauseNoActiveQuorum)
	_, err := state.Apply([]*Change{BuildRotation(state, 3, DeriveKey("new", 0))}, context)
	testutil.RequireNoError(t, err)
	single := newGenesis(1)
	requireRefusal(t, single, BuildContext(single, startTime), BuildLeave(single, 0), CauseConflict)
}

func TestDefaultChurnReplacesFortyBannedKeysEveryWeek(t *testing.T) {
	state := newGenesis(300)
	for week := range 5 {
		context := BuildContext(state, startTime.Add(time.Duration(week)*7*day))
		for index := range 40 {
			context.Banned[index] = true
		}
		// Hostile operators use up their own budget first.
		var pending []*Change
		for index := 40; index < 100; index++ {
			pending = append(pending, BuildRotation(state, index, DeriveKey(fmt.Sprint("rotation ", week), index)))
		}
		selected := state.SelectChanges(append(pending, BuildChange(state, buildReinstatements(0, 40, week)...)), context)
		next, err := state.Apply(selected, context)
		if err != nil || len(selected) != 46 || next.NextSequence != uint64(week+1) {
			t.Fatalf("week %d: %d changes give the error %v, expected 45 rotations and the reinstatement", week, len(selected), err)
		}
		state = next
		excess := BuildChange(state, buildReinstatements(100, 6, week)...)
		requireRefusal(t, state, BuildContext(state, context.Time.Add(day-time.Second)), excess, CauseChurnLimit)
		applyChanges(t, state, context.Time.Add(day), excess)
	}
}

func TestValidatorsAdoptGovernanceAndSetOperatorKeys(t *testing.T) {
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, 13), chain.GetDefaultParameters())
	state, keys := GetState(network), network.Validators.Keys
	context := BuildContext(state, startTime)
	context.Banned[0] = true
	governance := Governance{Threshold: 1, Keys: []chain.PublicKey{DeriveKey("governance", 0)}}
	buildAdoption := func(signers []chain.PublicKey, actions ...Action) *Change {
		actions = append(actions, Action{Kind: SetGovernance, Governance: governance})
		return SignChange(network.ChainID, &Change{ExpiresAt: math.MaxUint64, Actions: actions}, signers...)
	}
	requireRefusal(t, state, context, buildAdoption(keys[:10]), CauseUnderSigned)
	requireRefusal(t, state, context, buildAdoption(keys, Action{Kind: Halt}), CauseUnderSigned)
	requireRefusal(t, state, context, BuildLeave(state, 1), CauseUnderSigned)
	binding := SignChange(network.ChainID, &Change{
		ValidatorKey: keys[1], ExpiresAt: math.MaxUint64, Actions: []Action{{Kind: SetOperatorKey, Name: "validator-1", OperatorKey: DeriveKey("operator", 1)}},
	}, keys[1])
	state, err := state.Apply([]*Change{buildAdoption(keys[1:11]), binding}, context)
	testutil.RequireNoError(t, err)
	requireRefusal(t, state, context, binding, CauseReplayed)
	applyChanges(t, state, startTime, BuildLeave(state, 1), BuildChange(state, Action{Kind: Halt}))
}

func buildSampleChange() *Change {
	state := newGenesis(4)
	return BuildChange(state, BuildAddition("new", DeriveKey("new", 0), 3), Action{Kind: SetGovernance, Governance: state.Governance},
		Action{Kind: SpendTreasury, Recipient: DeriveKey("new", 1), Amount: 300}, Action{Kind: SetParameter, Name: "transfer_fee", Value: 2})
}

func TestSignaturesCoverEveryByteAndTheChain(t *testing.T) {
	chainID, encoded := newGenesis(4).Network.ChainID, buildSampleChange().Append(nil)
	chaintest.CheckGolden(t, "change", encoded)
	testutil.RequireNoError(t, buildSampleChange().VerifySignatures(chainID, testkit.Verifier{}))
	if buildSampleChange().VerifySignatures(chain.Hash{1}, testkit.Verifier{}) == nil {
		t.Error("the signatures are valid on another chain")
	}
	contentSize := len(encoded) - 2*96 - 1
	for offset := range contentSize {
		edited := bytes.Clone(encoded)
		edited[offset] ^= 1
		if changes, err := DecodeChanges(edited); err == nil && changes[0].VerifySignatures(chainID, testkit.Verifier{}) == nil {
			t.Errorf("the signatures do not cover byte %d", offset)
		}
	}
}

func FuzzDecodeChanges(f *testing.F) {
	state := newGenesis(4)
	f.Add(buildSampleChange().Append(nil))
	f.Add(EncodeChanges([]*Change{BuildRotation(state, 0, DeriveKey("new", 0)), BuildLeave(state, 1)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		changes, err := DecodeChanges(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(EncodeChanges(changes), encoded) {
			t.Fatal("the encoding is not canonical")
		}
		if _, err := state.Apply(changes, BuildContext(state, startTime)); err != nil && !errors.Is(err, chain.ErrInvalid) {
			t.Fatalf("error %v is no refusal", err)
		}
	})
}
