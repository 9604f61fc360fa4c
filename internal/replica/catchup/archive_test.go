package catchup

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// openArchiveWithGap returns an archive whose only blocks are those after the last snapshot of source.
func openArchiveWithGap(t testing.TB, source *blockstoretest.Node) (*blockstoretest.Node, BackfillConfig) {
	node := openNode(t, blockstoretest.Node{Chain: source.Chain, Archive: true}, source.GetHeight())
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, blockstoretest.Directory), node.Open()))
	testutil.RequireNoError(t, node.AppendUntil(source.GetHeight()))
	return node, BackfillConfig{
		Network: source.Chain.Network, Verifier: testkit.Verifier{},
		Store: node.Store, VerifyOutcomes: node.App.VerifyOutcomes,
	}
}

func TestGapIsFilledUpToTheFirstInvalidPage(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 100, 100_000)}, 100)
	for name, corrupt := range map[string]func(*RecordPage){
		"commit":      func(page *RecordPage) { page.Records[0][80]++ },
		"payload":     func(page *RecordPage) { page.Records[0][5000]++ },
		"outcome":     func(page *RecordPage) { page.Records[0][len(page.Records[0])-1] ^= 1 },
		"truncated":   func(page *RecordPage) { page.Records[0] = page.Records[0][:9] },
		"skipped":     func(page *RecordPage) { page.Records = page.Records[1:] },
		"certificate": func(page *RecordPage) { page.Certificate[len(page.Certificate)-40]++ },
	} {
		node, config := openArchiveWithGap(t, source)
		for _, corruptsBelow := range []chain.Height{50, 0} {
			_, err := FillGap(config, node.Store.ListGaps()[0], func(last chain.Height, count uint64) (RecordPage, error) {
				page := ReadRecordPage(source.Store, last, count, 1_200_000)
				if last < corruptsBelow {
					corrupt(&page)
				}
				return page, nil
			})
			node.RequireConsistent(t)
			expectedGaps := map[chain.Height]string{50: "1 to 48", 0: "none"}[corruptsBelow]
			if gaps := node.Store.ListGaps().String(); gaps != expectedGaps || (err != nil) != (corruptsBelow != 0) {
				t.Fatalf("%s: gaps are %s with error %v, expected %s", name, gaps, err, expectedGaps)
			}
		}
	}
}

func FuzzFillGap(f *testing.F) {
	source := openNode(f, blockstoretest.Node{Chain: blockstoretest.NewChain(f, 1, 17, 1)}, 17)
	f.Add(source.Chain.Records[16].Append(nil), source.Chain.BuildCertificate(16).Append(nil))
	f.Fuzz(func(t *testing.T, record, certificate []byte) {
		node, config := openArchiveWithGap(t, source)
		_, _ = FillGap(config, node.Store.ListGaps()[0], func(chain.Height, uint64) (RecordPage, error) {
			return RecordPage{[][]byte{record}, certificate}, nil
		})
		node.RequireConsistent(t)
	})
}
