package genesis

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestExportNeedsAThirdOfTheWeightOnItsBranch(t *testing.T) {
	export, _ := writeTestExport(t)
	for _, testCase := range []struct {
		edit          func(*OwnExport)
		expectedError string
	}{
		{func(*OwnExport) {}, ""},
		{func(own *OwnExport) { own.Commit = ExportedCommit{4937, chain.Hash{37}} }, ""},
		{func(own *OwnExport) { own.Commit = ExportedCommit{4936, chain.Hash{36}} }, ""},
		{func(own *OwnExport) { own.Commit, own.Retirement.Era = ExportedCommit{4935, chain.Hash{7}}, 18 }, ""},
		{func(own *OwnExport) { own.Commit = ExportedCommit{4936, chain.Hash{37}} }, "another branch"},
		{func(own *OwnExport) { own.Retirement.Era = 17 }, "changed in era 18"},
		{func(own *OwnExport) { own.Retirement.Weight = 0 }, "no signing lease"},
		{func(own *OwnExport) { own.Retirement = Retirement{} }, "earlier release"},
		{func(own *OwnExport) { own.Retirement.Key = export.Retirement.Key }, "weight 1 of 4"},
	} {
		own := export.GetOwnExport("second")
		own.Retirement.Key[0]++
		testCase.edit(&own)
		testutil.RequireNoError(t, export.CheckOwnExport(own))
		if _, _, err := export.CheckRetiredWeight([]OwnExport{own, own}); testCase.expectedError == "" {
			testutil.RequireNoError(t, err)
		} else {
			testutil.CheckErrorContains(t, err, testCase.expectedError)
		}
	}
	foreign := export.GetOwnExport("foreign")
	foreign.Retirement.ChainID[0]++
	testutil.CheckErrorContains(t, export.CheckOwnExport(foreign), "but the export is of chain")
}

// The last block removes the fourth of four validators, and has no certificate.
func TestExportOfAnUncertifiedChangeNeedsAThirdOfBothSets(t *testing.T) {
	export, _ := writeTestExport(t)
	export.LeaseEra = export.Retirement.Era
	export.Retirement.TotalWeight, export.Retirement.PreviousWeight, export.Retirement.PreviousTotalWeight = 3, 1, 4
	if parsed, err := findExport(export.formatLine()); err != nil || *parsed != *export {
		t.Fatalf("parsed %+v with error %v, expected %+v", parsed, err, export)
	}
	moveToPreviousEra := func(own *OwnExport, eraCount chain.Era, commit ExportedCommit) {
		own.Commit, own.Retirement = commit, Retirement{ChainID: export.ChainID, Key: own.Retirement.Key, Era: export.LeaseEra - eraCount, Weight: 1, TotalWeight: 4}
	}
	for _, testCase := range []struct {
		edit          func(*OwnExport)
		expectedError string
	}{
		{func(*OwnExport) {}, ""},
		{func(own *OwnExport) { own.Retirement.Weight = 0 }, ""},
		{func(own *OwnExport) { own.Retirement.PreviousWeight, own.Retirement.PreviousTotalWeight = 0, 0 }, ""},
		{func(own *OwnExport) { moveToPreviousEra(own, 1, ExportedCommit{4937, chain.Hash{37}}) }, ""},
		{func(own *OwnExport) { moveToPreviousEra(own, 1, ExportedCommit{4937, chain.Hash{7}}) }, "weight 1 of 4"},
		{func(own *OwnExport) { moveToPreviousEra(own, 2, ExportedCommit{4900, chain.Hash{7}}) }, "weight 1 of 4"},
		{func(own *OwnExport) { own.Retirement.Key = export.Retirement.Key }, "weight 1 of 4"},
		{func(own *OwnExport) { own.Retirement = Retirement{} }, "weight 1 of 4"},
	} {
		own := export.GetOwnExport("second")
		own.Retirement.Key[0]++
		testCase.edit(&own)
		if _, _, err := export.CheckRetiredWeight([]OwnExport{own}); testCase.expectedError == "" {
			testutil.RequireNoError(t, err)
		} else {
			testutil.CheckErrorContains(t, err, testCase.expectedError)
		}
	}
	export.Retirement.TotalWeight, export.Retirement.PreviousTotalWeight = 4, 3
	_, _, err := export.CheckRetiredWeight(nil)
	testutil.CheckErrorContains(t, err, "weight 1 of 4")
}

const firstVersionLine = "# bulrush export version=1 chain=old chain_id=ab7a11524060734dccaaf9987c763fcb0af6fae76057b5d2269f43840b42e24b height=0" +
	" commit_hash=bc0d87cbbed56894525d4cf0b6d890007f37c33eadd30499dfc45d0c2630ceeb accounts=1 supply=5000" +
	" accounts_sha256=33fc540c3f65f574aa59e7569130db287f041ba4a7b295bf755cc3ee7065436f checksum=455ab9fa"

func TestExportOfAnEarlierReleaseOpensAndShowsNoWeight(t *testing.T) {
	export, err := findExport(firstVersionLine)
	testutil.RequireNoError(t, err)
	_, _, err = export.CheckRetiredWeight(nil)
	testutil.CheckErrorContains(t, err, "export its home again")
}

func TestRegistrationSignsTheRetirement(t *testing.T) {
	export, _ := writeTestExport(t)
	registration, err := SignRegistration(keys.FromSeed([32]byte{}), "test", listTestValidators()[0], export.GetOwnExport(""))
	testutil.RequireNoError(t, err)
	encoded, err := json.Marshal(registration)
	testutil.RequireNoError(t, err)
	if parsed, err := ParseRegistration(encoded); err != nil || parsed.Retirement != export.Retirement {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, export.Retirement)
	}
	_, err = ParseRegistration(bytes.Replace(encoded, []byte(`"era":20`), []byte(`"era":21`), 1))
	testutil.CheckErrorContains(t, err, "signature does not match")
}

// The last block has no certificate, and doubles the weight of the third of four validators.
func TestExportBeforeAnUncertifiedChangeCountsWithItsNextWeight(t *testing.T) {
	export, _ := writeTestExport(t)
	export.LeaseEra = export.Retirement.Era
	export.Retirement.TotalWeight, export.Retirement.PreviousWeight, export.Retirement.PreviousTotalWeight = 5, 1, 4
	export.SetNextWeights(map[chain.PublicKey]chain.Weight{export.Retirement.Key: 1, {11}: 1, {12}: 2})
	if parsed, err := findExport(export.formatLine()); err != nil || *parsed != *export {
		t.Fatalf("parsed %+v with error %v, expected %+v", parsed, err, export)
	}
	for _, testCase := range []struct {
		edit           func(*OwnExport)
		expectedWeight chain.Weight
		expectedError  string
	}{
		{func(*OwnExport) {}, 2, ""},
		{func(own *OwnExport) { own.Retirement.Key = chain.PublicKey{12} }, 3, ""},
		{func(own *OwnExport) { own.Retirement.Key = chain.PublicKey{13} }, 1, "its key or lease ends with block 4938"},
		{func(own *OwnExport) { own.Retirement.Weight = 0 }, 1, "no signing lease"},
		{func(own *OwnExport) { own.Retirement.Era-- }, 1, "catch up"},
		{func(own *OwnExport) { own.Commit.Hash[0]++ }, 1, "another branch"},
	} {
		own := OwnExport{"second", ExportedCommit{4937, chain.Hash{37}}, Retirement{Key: chain.PublicKey{11}, Era: export.LeaseEra - 1, Weight: 1, TotalWeight: 4}}
		testCase.edit(&own)
		weight, _, err := export.CheckRetiredWeight([]OwnExport{own})
		if weight != testCase.expectedWeight {
			t.Errorf("the weight with %+v is %d, expected %d", own, weight, testCase.expectedWeight)
		}
		if testCase.expectedError == "" {
			testutil.RequireNoError(t, err)
		} else {
			testutil.CheckErrorContains(t, err, testCase.expectedError)
		}
	}
}
