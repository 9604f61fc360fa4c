package chain_test

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

func TestBlockHasAtMostOneComplaintPerTurn(t *testing.T) {
	first, last := chain.NewComplaint(1, 0), chain.NewComplaint(chain.MaxComplaintAge, chain.MaxLeaderCount-1)
	if first != 0 || last != 255 || last.GetAge() != chain.MaxComplaintAge || last.GetRank() != chain.MaxLeaderCount-1 {
		t.Fatalf("the first and last complaints are %d and %d, expected 0 and 255", first, last)
	}
	var tooMany []chain.Complaint
	for complaint := range chain.Complaint(chain.MaxComplaints + 1) {
		tooMany = append(tooMany, complaint)
	}
	for _, test := range []struct {
		complaints []chain.Complaint
		isValid    bool
	}{
		{nil, true}, {[]chain.Complaint{first, last}, true}, {tooMany[1:], true},
		{[]chain.Complaint{last, first}, false}, {[]chain.Complaint{last, last}, false}, {tooMany, false},
	} {
		block := &chain.Block{Rules: chain.RulesVersion1, Complaints: test.complaints}
		reader := codec.NewReader(block.Append(nil))
		decoded := chain.ReadBlock(reader, chaintest.Network)
		err := reader.Finish()
		if (err == nil) != test.isValid || (test.isValid && !slices.Equal(decoded.Complaints, test.complaints)) {
			t.Errorf("complaints %v decode to %v with error %v", test.complaints, decoded.Complaints, err)
		}
	}
}
