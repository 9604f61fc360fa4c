package convert

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// MaxResultsPerMessage limits the results in one message of a submission stream.
const MaxResultsPerMessage = 1024

// MaxProofsPerMessage limits the commit chains in such a message. The client requests the others.
const MaxProofsPerMessage = 4

const hashSize = len(chain.Hash{})

var reasonPattern = regexp.MustCompile(`^[a-z_]{1,40}$`)

// ToMilliseconds rounds duration up, so that a positive duration stays positive.
func ToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration+time.Millisecond-1, 0)/time.Millisecond, math.MaxUint32))
}

// FromMilliseconds is the inverse of ToMilliseconds.
func FromMilliseconds(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// EncodeResult encodes result.
func EncodeResult(result *api.Result) *bulrushv1.Result {
	message := &bulrushv1.Result{Id: result.ID.String(), Status: string(result.Status)}
	if result.Status != api.StatusFinal {
		message.Reason, message.Retryable, message.RetryAfterMs = string(result.Reason), result.Reason.IsRetryable(), ToMilliseconds(result.RetryAfter)
		message.Conflict = encodeConflict(result.Conflict)
		return message
	}
	message.Outcome, message.Height, message.Index = result.Outcome.String(), uint64(result.Height), result.Index
	message.ThresholdPercent, message.Path = uint32(result.Threshold), encodePath(result.Inclusion.Path)
	return message
}

// DecodeResult leaves Inclusion.Commit nil.
func DecodeResult(message *bulrushv1.Result) (api.Result, error) {
	result, conflictErr := decodeCommonFields(message)
	var outcomeErr, pathErr error
	if result.Status == api.StatusFinal {
		outcomeErr = ParseField(&result.Outcome, message.GetOutcome(), "outcome")
		result.Inclusion.Path, pathErr = decodePath(message.GetPath())
	}
	idErr := ParseField(&result.ID, message.GetId(), "id")
	return result, errors.Join(idErr, outcomeErr, pathErr, conflictErr, validateResult(&result))
}

// EncodeTaggedResult encodes result for a submission stream.
func EncodeTaggedResult(tag uint64, result *api.Result) *bulrushv1.TaggedResult {
	path := make([]byte, 0, hashSize*len(result.Inclusion.Path))
	for index := range result.Inclusion.Path {
		path = append(path, result.Inclusion.Path[index][:]...)
	}
	return &bulrushv1.TaggedResult{
		Tag: tag, Status: string(result.Status), Reason: string(result.Reason), RetryAfterMs: ToMilliseconds(result.RetryAfter),
		Outcome: uint32(result.Outcome), Height: uint64(result.Height), Index: result.Index, ThresholdPercent: uint32(result.Threshold), Path: path,
		Conflict: encodeConflict(result.Conflict), SignaturePrefix: result.SignaturePrefix,
	}
}

// DecodeTaggedResult leaves ID and Inclusion.Commit unset.
func DecodeTaggedResult(message *bulrushv1.TaggedResult) (api.Result, error) {
	result, conflictErr := decodeCommonFields(message)
	result.Outcome = transfer.Outcome(min(message.GetOutcome(), math.MaxUint8))
	result.SignaturePrefix = message.GetSignaturePrefix()
	packed := message.GetPath()
	if len(packed)%hashSize != 0 || len(packed) > transfer.MaxPathLength*hashSize {
		return result, fmt.Errorf("path has %d bytes, expected at most %d hashes of %d bytes", len(packed), transfer.MaxPathLength, hashSize)
	}
	result.Inclusion.Path = make([]chain.Hash, len(packed)/hashSize)
	for index := range result.Inclusion.Path {
		result.Inclusion.Path[index] = chain.Hash(packed[index*hashSize:])
	}
	return result, errors.Join(conflictErr, validateResult(&result))
}

// resultMessage is the part that Result and TaggedResult have in common.
type resultMessage interface {
	GetStatus() string
	GetReason() string
	GetRetryAfterMs() uint32
	GetHeight() uint64
	GetIndex() uint32
	GetThresholdPercent() uint32
	GetConflict() *bulrushv1.PositionedEntry
}

func decodeCommonFields(message resultMessage) (api.Result, error) {
	conflict, err := decodeConflict(message.GetConflict())
	return api.Result{
		Status: api.Status(message.GetStatus()), Reason: api.Reason(message.GetReason()), RetryAfter: FromMilliseconds(message.GetRetryAfterMs()),
		Height: chain.Height(message.GetHeight()), Index: message.GetIndex(), Threshold: decodePercent(message.GetThresholdPercent()),
		Conflict: conflict,
	}, err
}

func encodeConflict(conflict *api.Conflict) *bulrushv1.PositionedEntry {
	if conflict == nil {
		return nil
	}
	final := &conflict.Result
	return EncodePositionedEntry(&proof.Proof{
		Entry:    api.Entry{ID: final.ID, Outcome: final.Outcome, Transfer: &conflict.Transfer},
		Position: api.Position{Height: final.Height, Index: final.Index}, Path: final.Inclusion.Path,
	})
}

func decodeConflict(message *bulrushv1.PositionedEntry) (*api.Conflict, error) {
	if message == nil {
		return nil, nil
	}
	entry, err := DecodePositionedEntry(message)
	if err != nil {
		return nil, fmt.Errorf("conflict: %w", err)
	}
	if entry.Transfer == nil {
		return nil, errors.New("conflict has no transfer")
	}
	conflict := &api.Conflict{Transfer: *entry.Transfer, Result: api.Result{
		ID: entry.ID, Status: api.StatusFinal, Outcome: entry.Outcome,
		Height: entry.Height, Index: entry.Index, Inclusion: api.Inclusion{Path: entry.Path},
	}}
	return conflict, validateResult(&conflict.Result)
}

func validateResult(result *api.Result) error {
	switch result.Status {
	case api.StatusFinal:
		if !result.Outcome.IsValid() || result.Height == 0 {
			return fmt.Errorf("final result has outcome %s and height %d", result.Outcome, result.Height)
		}
	case api.StatusRefused, api.StatusUnknown:
		if !reasonPattern.MatchString(string(result.Reason)) {
			return fmt.Errorf("reason is %.60q, expected a lower-case identifier", result.Reason)
		}
	default:
		return fmt.Errorf("status is %.60q, expected final, refused or unknown", result.Status)
	}
	return nil
}

func encodePath(path []chain.Hash) []string { return EncodeList(path, (*chain.Hash).String) }

func decodePath(hashes []string) ([]chain.Hash, error) {
	if len(hashes) > transfer.MaxPathLength {
		return nil, fmt.Errorf("path has %d hashes, expected at most %d", len(hashes), transfer.MaxPathLength)
	}
	return DecodeList(hashes, "path", func(text string) (hash chain.Hash, err error) {
		err = hash.UnmarshalText([]byte(text))
		return hash, err
	})
}
