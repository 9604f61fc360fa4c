package convert_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

// fuzzMessage checks that each seed survives encoding, and that encoding is stable for any message that decodes.
func fuzzMessage[Message proto.Message, Value any](f *testing.F, encode func(*Value) Message, decode func(Message) (Value, error), seeds ...Value) {
	for _, seed := range seeds {
		if decoded, err := decode(encode(&seed)); err != nil || !reflect.DeepEqual(decoded, seed) {
			f.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, seed)
		}
		encoded, err := proto.Marshal(encode(&seed))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var zero Message
		message := zero.ProtoReflect().New().Interface().(Message)
		if proto.Unmarshal(encoded, message) != nil {
			return
		}
		first, err := decode(message)
		if err != nil {
			return
		}
		if second, err := decode(encode(&first)); err != nil || !proto.Equal(encode(&first), encode(&second)) {
			t.Fatalf("decoded %+v, then %+v with error %v", first, second, err)
		}
	})
}

var (
	sampleTransfer = transfer.Transfer{Sender: chain.PublicKey{1}, Recipient: chain.PublicKey{2}, Amount: 3, PaymentID: 1 << 63, ExpiresAt: 4, MaxFee: 1, Signature: chain.Signature{5}}
	sampleEntry    = api.Entry{ID: chain.Hash{6}, Outcome: transfer.Applied, Transfer: &sampleTransfer}
	samplePath     = []chain.Hash{{7}, {8}}
	sampleFinal    = api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 9, Index: 2, Threshold: 40, Time: 5, Fee: 1, Inclusion: api.Inclusion{Path: samplePath}}
)

func FuzzDecodeTransfer(f *testing.F) {
	withReference := sampleTransfer
	withReference.Reference, _ = types.NewReference("facture n° 7")
	fuzzMessage(f, convert.EncodeTransfer, convert.DecodeTransfer, sampleTransfer, withReference, transfer.Transfer{Amount: 3, Nonce: 4}, transfer.Transfer{})
}

func FuzzDecodeSubmittedTransfers(f *testing.F) {
	fuzzMessage(f, convert.EncodeTransfer, func(message *bulrushv1.Transfer) (transfer.Transfer, error) {
		transfers, _, err := convert.DecodeSubmittedTransfers([]*bulrushv1.Transfer{message}, chain.Hash{})
		if err != nil {
			return transfer.Transfer{}, err
		}
		return transfers[0], nil
	}, sampleTransfer)
}

func FuzzDecodeExpiryQuery(f *testing.F) {
	fuzzMessage(f, convert.EncodeExpiryQuery, convert.DecodeExpiryQuery, transfer.Key{ExpiresAt: 1, ID: chain.Hash{2}})
}

func FuzzDecodeExpiryProof(f *testing.F) {
	absence := &transfer.Absence{Segment: transfer.Segment{Keys: []transfer.Key{{ExpiresAt: 1}}}, Count: 3, Path: samplePath}
	fuzzMessage(f, convert.EncodeExpiryProof, convert.DecodeExpiryProof, api.ExpiryProof{Height: 1}, api.ExpiryProof{Height: 2, Absence: absence})
}

func FuzzDecodeResult(f *testing.F) {
	fuzzMessage(f, convert.EncodeResult, convert.DecodeResult, sampleFinal, api.Result{Status: api.StatusRefused, Reason: api.ReasonOverloaded, RetryAfter: time.Second},
		api.Result{Status: api.StatusExpired})
}

func FuzzDecodeTaggedResult(f *testing.F) {
	fuzzMessage(f, func(result *api.Result) *bulrushv1.TaggedResult { return convert.EncodeTaggedResult(1, result) }, convert.DecodeTaggedResult, sampleFinal)
}

func FuzzDecodeHistoryEntry(f *testing.F) {
	encode := func(entry *api.HistoryEntry) *bulrushv1.PositionedEntry {
		return convert.EncodeHistoryEntry(entry, new(chain.Network))
	}
	fuzzMessage(f, encode, convert.DecodeHistoryEntry, api.HistoryEntry{Entry: sampleEntry, Position: api.Position{Height: 3, Index: 1}, Path: samplePath})
}

func FuzzDecodeBlock(f *testing.F) {
	fuzzMessage(f, func(block **api.Block) *bulrushv1.Block { return convert.EncodeBlock(*block, new(chain.Network)) }, convert.DecodeBlock,
		&api.Block{Commit: chain.Commit{Height: 3, OutcomeCount: 1}, Era: 1, Round: 2, Proposer: 3, Threshold: 40, Entries: []api.Entry{sampleEntry}})
}

func FuzzDecodeStatus(f *testing.F) {
	status := rpctest.NewChain(f, "test").GetStatus()
	status.CatchUp = &api.CatchUpProgress{Phase: "snapshot", Height: 1, TargetHeight: 2, RestoredChunkCount: 3, TotalChunkCount: 4}
	fuzzMessage(f, func(status *api.NodeStatus) *bulrushv1.GetStatusResponse { return convert.EncodeStatus(*status) }, convert.DecodeStatus, status)
}

func FuzzDecodePeer(f *testing.F) {
	fuzzMessage(f, convert.EncodePeer, convert.DecodePeer, rpctest.NewChain(f, "test").ListPeers()...)
}

func FuzzDecodePackedTransfers(f *testing.F) {
	f.Add(sampleTransfer.Append(sampleTransfer.Append(nil)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		transfers, err := convert.DecodePackedTransfers(packed)
		var encoded []byte
		for index := range transfers {
			encoded = transfers[index].Append(encoded)
		}
		if err == nil && string(encoded) != string(packed) {
			t.Fatalf("encoding is %x, expected %x", encoded, packed)
		}
	})
}

func TestErrorsSurviveEncoding(t *testing.T) {
	for _, sent := range []error{api.ErrNotFound, api.ErrUnsupported} {
		if received := convert.DecodeError(convert.EncodeError(sent)); !errors.Is(received, sent) {
			t.Errorf("received %v, expected %v", received, sent)
		}
	}
	for _, sent := range []error{&api.PrunedError{EarliestHeight: 5}, &api.UnavailableError{Reason: api.ReasonNoQuorum}} {
		if received := convert.DecodeError(convert.EncodeError(sent)); !reflect.DeepEqual(received, sent) {
			t.Errorf("received %#v, expected %#v", received, sent)
		}
	}
}

func TestUnavailableReasonSurvivesADetail(t *testing.T) {
	sent := fmt.Errorf("%w: height 5 has not reached the threshold", &api.UnavailableError{Reason: api.ReasonTimeout})
	encoded := connect.NewError(connect.CodeUnavailable, errors.New(sent.Error()))
	received := convert.DecodeError(encoded)
	unavailable, found := errors.AsType[*api.UnavailableError](received)
	if !found || unavailable.Reason != api.ReasonTimeout || received.Error() != encoded.Error() {
		t.Errorf("received %#v, expected the reason %s and the message %q", received, api.ReasonTimeout, encoded)
	}
}

func TestPrunedDetailTakesPrecedenceOverAnUnavailableReason(t *testing.T) {
	pruned := &api.PrunedError{EarliestHeight: 5}
	sent := fmt.Errorf("%w: %w", &api.UnavailableError{Reason: api.ReasonCatchingUp}, pruned)
	if received := convert.DecodeError(convert.EncodeError(sent)); !reflect.DeepEqual(received, pruned) {
		t.Errorf("received %#v, expected %#v", received, pruned)
	}
}
