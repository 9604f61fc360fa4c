package convert

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// directoryPattern matches the directories of an absolute path in an error message.
var directoryPattern = regexp.MustCompile(`(^|[\s"])/[^\s:]*/`)

// EncodeError gives a backend's error its status code, and removes the directories from an internal error. It returns nil for nil.
// The message of an api.UnavailableError must come first, since DecodeError reads the reason there.
func EncodeError(err error) error {
	if err == nil {
		return nil
	}
	if coded, found := errors.AsType[*connect.Error](err); found {
		return coded
	}
	if pruned, found := errors.AsType[*api.PrunedError](err); found {
		coded := connect.NewError(connect.CodeOutOfRange, pruned)
		// The requested block is stored, and its proof is beyond the gap.
		if _, isUnavailable := errors.AsType[*api.UnavailableError](err); isUnavailable {
			coded = connect.NewError(connect.CodeUnavailable, err)
		}
		return addPrunedDetail(coded, pruned.EarliestHeight)
	}
	if partial, found := errors.AsType[*api.PartialSearchError](err); found {
		return addPrunedDetail(connect.NewError(connect.CodeNotFound, err), partial.EarliestHeight)
	}
	code := connect.CodeInternal
	switch _, isUnavailable := errors.AsType[*api.UnavailableError](err); {
	case isUnavailable:
		code = connect.CodeUnavailable
	case errors.Is(err, api.ErrNotFound):
		code = connect.CodeNotFound
	case errors.Is(err, api.ErrUnsupported), errors.Is(err, membership.ErrThresholdUnreachable):
		code = connect.CodeFailedPrecondition
	case errors.Is(err, context.DeadlineExceeded):
		code = connect.CodeDeadlineExceeded
	case errors.Is(err, context.Canceled):
		code = connect.CodeCanceled
	default:
		err = &remoteError{directoryPattern.ReplaceAllString(err.Error(), "$1"), err}
	}
	return connect.NewError(code, err)
}

func addPrunedDetail(coded *connect.Error, earliestHeight chain.Height) *connect.Error {
	if detail, err := connect.NewErrorDetail(&bulrushv1.Pruned{EarliestHeight: uint64(earliestHeight)}); err == nil {
		coded.AddDetail(detail)
	}
	return coded
}

func findPrunedDetail(coded *connect.Error) (earliestHeight chain.Height, found bool) {
	for _, detail := range coded.Details() {
		value, _ := detail.Value() // A detail that does not parse is not a Pruned message.
		if pruned, isPruned := value.(*bulrushv1.Pruned); isPruned {
			return chain.Height(pruned.GetEarliestHeight()), true
		}
	}
	return 0, false
}

// remoteError has a node's message and wraps the error of package api that its code stands for.
type remoteError struct {
	message string
	cause   error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.cause }

// DecodeThresholdLimit returns an error that wraps membership.ErrThresholdUnreachable if err is a node's report of one, and otherwise nil.
// DecodeError does not restore it, because a client that verifies proofs must not trust that report.
func DecodeThresholdLimit(err error) error {
	if err == nil || !errors.Is(DecodeError(err), api.ErrUnsupported) || !strings.Contains(err.Error(), membership.ErrThresholdUnreachable.Error()) {
		return nil
	}
	return &remoteError{message: err.Error(), cause: membership.ErrThresholdUnreachable}
}

// DecodeError restores the errors of package api that callers test for, and returns any other error unchanged.
func DecodeError(err error) error {
	coded, found := errors.AsType[*connect.Error](err)
	if !found {
		return err
	}
	switch coded.Code() {
	case connect.CodeNotFound:
		notFound := &remoteError{message: coded.Message(), cause: api.ErrNotFound}
		if earliestHeight, found := findPrunedDetail(coded); found {
			return &api.PartialSearchError{Err: notFound, EarliestHeight: earliestHeight}
		}
		return notFound
	case connect.CodeFailedPrecondition:
		return &remoteError{message: coded.Message(), cause: api.ErrUnsupported}
	case connect.CodeUnavailable:
		text, hasPrefix := strings.CutPrefix(coded.Message(), new(api.UnavailableError).Error())
		if reason, _, hasDetail := strings.Cut(text, ": "); hasPrefix && reasonPattern.MatchString(reason) && len(coded.Details()) == 0 {
			unavailable := &api.UnavailableError{Reason: api.Reason(reason)}
			if hasDetail {
				return &remoteError{message: err.Error(), cause: errors.Join(unavailable, err)}
			}
			return unavailable
		}
		fallthrough
	case connect.CodeOutOfRange:
		if earliestHeight, found := findPrunedDetail(coded); found {
			return &api.PrunedError{EarliestHeight: earliestHeight}
		}
	}
	return err
}
