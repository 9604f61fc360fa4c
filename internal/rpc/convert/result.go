package convert

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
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
		message.Reason, message.RetryAfterMs = string(result.Reason), ToMilliseconds(result.RetryAfter)
		message.Retryable = result.Status != api.StatusExpired && result.Reason.IsRetryable()
		return message
	}
	message.BlockTimeMs, message.Fee = uint64(result.Time), result.Fee
	message.Outcome, message.Height, message.Index = result.Outcome.String(), uint64(result.Height), result.Index
	message.ThresholdPercent, message.Path = uint32(result.Threshold), encodePath(result.Inclusion.Path)
	return message
}

// DecodeResult leaves Inclusion.Commit nil.
func DecodeResult(message *bulrushv1.Result) (api.Result, error) {
	result := decodeCommonFields(message)
	var outcomeErr, pathErr error
	if result.Status == api.StatusFinal {
		outcomeErr = ParseField(&result.Outcome, message.GetOutcome(), "outcome")
		result.Inclusion.Path, pathErr = decodePath(message.GetPath())
	}
	idErr := ParseField(&result.ID, message.GetId(), "id")
	return result, errors.Join(idErr, outcomeErr, pathErr, validateResult(&result))
}

func packPath(path []chain.Hash) []byte {
	packed := make([]byte, 0, hashSize*len(path))
	for index := range path {
		packed = append(packed, path[index][:]...)
	}
	return packed
}

func unpackPath(packed []byte) ([]chain.Hash, error) {
	if len(packed)%hashSize != 0 || len(packed) > transfer.MaxPathLength*hashSize {
		return nil, fmt.Errorf("path has %d bytes, expected at most %d hashes of %d bytes", len(packed), transfer.MaxPathLength, hashSize)
	}
	path := make([]chain.Hash, len(packed)/hashSize)
	for index := range path {
		path[index] = chain.Hash(packed[index*hashSize:])
	}
	return path, nil
}

// EncodeProvisionalResult encodes result for a submission stream.
func EncodeProvisionalResult(tag uint64, result *api.ProvisionalResult) *bulrushv1.ProvisionalResult {
	return &bulrushv1.ProvisionalResult{
		Tag: tag, Outcome: uint32(result.Outcome), Height: uint64(result.Height), Index: result.Index, Path: packPath(result.Path),
	}
}

// DecodeProvisionalResult leaves RequestIndex unset.
func DecodeProvisionalResult(message *bulrushv1.ProvisionalResult) (api.ProvisionalResult, error) {
	path, err := unpackPath(message.GetPath())
	result := api.ProvisionalResult{
		Outcome: transfer.Outcome(min(message.GetOutcome(), math.MaxUint8)), Height: chain.Height(message.GetHeight()), Index: message.GetIndex(), Path: path,
	}
	if err == nil && (!result.Outcome.IsValid() || result.Height == 0) {
		err = fmt.Errorf("provisional result has outcome %s and height %d", result.Outcome, result.Height)
	}
	return result, err
}

// EncodeTaggedResult encodes result for a submission stream.
func EncodeTaggedResult(tag uint64, result *api.Result) *bulrushv1.TaggedResult {
	return &bulrushv1.TaggedResult{
		Tag: tag, Status: string(result.Status), Reason: string(result.Reason), RetryAfterMs: ToMilliseconds(result.RetryAfter),
		Outcome: uint32(result.Outcome), Height: uint64(result.Height), Index: result.Index, ThresholdPercent: uint32(result.Threshold),
		Path: packPath(result.Inclusion.Path), BlockTimeMs: uint64(result.Time), Fee: result.Fee,
	}
}

// DecodeTaggedResult leaves ID and Inclusion.Commit unset.
func DecodeTaggedResult(message *bulrushv1.TaggedResult) (api.Result, error) {
	result := decodeCommonFields(message)
	result.Outcome = transfer.Outcome(min(message.GetOutcome(), math.MaxUint8))
	path, err := unpackPath(message.GetPath())
	result.Inclusion.Path = path
	return result, errors.Join(err, validateResult(&result))
}

// resultMessage is the part that Result and TaggedResult have in common.
type resultMessage interface {
	GetStatus() string
	GetReason() string
	GetRetryAfterMs() uint32
	GetHeight() uint64
	GetIndex() uint32
	GetThresholdPercent() uint32
	GetBlockTimeMs() uint64
	GetFee() uint64
}

func decodeCommonFields(message resultMessage) api.Result {
	return api.Result{
		Status: api.Status(message.GetStatus()), Reason: api.Reason(message.GetReason()), RetryAfter: FromMilliseconds(message.GetRetryAfterMs()),
		Height: chain.Height(message.GetHeight()), Index: message.GetIndex(), Threshold: decodePercent(message.GetThresholdPercent()),
		Time: chain.Timestamp(message.GetBlockTimeMs()), Fee: message.GetFee(),
	}
}

func validateResult(result *api.Result) error {
	switch result.Status {
	case api.StatusFinal:
		if !result.Outcome.IsValid() || result.Height == 0 {
			return fmt.Errorf("final result has outcome %s and height %d", result.Outcome, result.Height)
		}
	case api.StatusExpired:
	case api.StatusRefused, api.StatusUnknown:
		if !reasonPattern.MatchString(string(result.Reason)) {
			return fmt.Errorf("reason is %.60q, expected a lower-case identifier", result.Reason)
		}
	default:
		return fmt.Errorf("status is %.60q, expected final, expired, refused or unknown", result.Status)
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
