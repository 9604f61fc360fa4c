package replica

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// logFirstUnits adds the first unit of every validator to the DAG and the log, and returns their headers.
func (f startupFixture) logFirstUnits(t testing.TB) (headers []*chain.Header) {
	graph := f.core.GetDAG()
	own := graph.GetLatest(f.self)
	for creator := range chain.ValidatorIndex(f.validators.Len()) {
		if creator != f.self {
			candidate := graph.GetCandidate(own, graph.GetCitations(own.Panorama))
			candidate.Header.Creator = creator
			candidate.Header.Sign(testkit.NewSigner(int(creator)))
			_, err := graph.Add(candidate)
			testutil.RequireNoError(t, err)
		}
		headers = append(headers, &graph.GetLatest(creator).Header)
	}
	f.logAcceptedUnits()
	return headers
}

func TestProofOfTheCoreIsCompactUnlessASignerIsFaultyAndSurvivesARestart(t *testing.T) {
	for _, hasFaultySigner := range []bool{false, true} {
		fixture := newSigningFixture(t)
		certificate := &chain.Certificate{Commit: fixture.config.Store.GetLastCommit(), Headers: fixture.logFirstUnits(t)}
		certificate.Commit.Height++
		if hasFaultySigner {
			fixture.core.GetDAG().MarkFaulty(3)
		}
		record := fixture.encodeCoreProof(fixture.wrapCertificate(certificate), new(chain.Certificate).Append, certificate.Headers)
		if isCompact := record[0] == recordCompactProof; isCompact == hasFaultySigner {
			t.Errorf("with hasFaultySigner %t, the record has kind %d", hasFaultySigner, record[0])
		}
		fixture.logCoreCertificate(certificate)
		fixture.syncLog()
		logged := fixture.restartProcess().proofs.logged
		if !bytes.Equal(logged[len(logged)-1].getRecord(), certificate.Append([]byte{recordCertificate})) {
			t.Errorf("with hasFaultySigner %t, the replayed certificate differs from the logged one", hasFaultySigner)
		}
	}
}

func FuzzReplayCompactProof(f *testing.F) {
	unsigned := new(chain.Certificate).Append([]byte{recordCertificate})
	for _, references := range [][]byte{{3, 0, 0, 1, 0, 2, 0}, {3, 0, 0, 1, 0, 1, 0}, {3, 0, 0, 1, 0, 2, 1}, {1, 4, 0}, {0}} {
		f.Add(append(bytes.Clone(unsigned), references...))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		fixture := newSigningFixture(t)
		fixture.logFirstUnits(t)
		fixture.proofs.logged = nil
		reader := codec.NewReader(content)
		fixture.replayCompactProof(reader)
		if isRetained := len(fixture.proofs.logged) != 0; isRetained != (reader.Err() == nil) {
			t.Fatalf("isRetained is %t with error %v", isRetained, reader.Err())
		}
	})
}
