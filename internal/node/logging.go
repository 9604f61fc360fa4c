package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/node/config"
)

const (
	// Each message text is logged logBurst times at once, and then once per logInterval.
	logBurst    = 20
	logInterval = 5 * time.Second
	// maxLogMessages bounds the table of message texts. Further texts share one limit.
	maxLogMessages = 256
	// maxLogValueBytes bounds a text or an error in a log record, which may quote a peer or a client.
	maxLogValueBytes = 4096
)

func truncateLogValue(_ []string, attribute slog.Attr) slog.Attr {
	if _, isError := attribute.Value.Any().(error); !isError && attribute.Value.Kind() != slog.KindString {
		return attribute
	}
	if text := attribute.Value.String(); len(text) > maxLogValueBytes {
		return slog.String(attribute.Key, fmt.Sprintf("%s... (%d bytes)", text[:maxLogValueBytes], len(text)))
	}
	return attribute
}

func newLogger(output io.Writer, settings config.Log) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.GetLevel(), ReplaceAttr: truncateLogValue}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if strings.EqualFold(settings.Format, "json") {
		handler = slog.NewJSONHandler(output, options)
	}
	if settings.GetLevel() <= slog.LevelDebug {
		return slog.New(handler)
	}
	return slog.New(limitedHandler{handler, &logLimits{byMessage: map[string]*logLimit{}}})
}

// limitedHandler limits the rate of each message text, so that peers and
// clients cannot fill the log. The next record that passes states how many were suppressed.
type limitedHandler struct {
	slog.Handler
	limits *logLimits
}

type logLimits struct {
	mutex     sync.Mutex
	byMessage map[string]*logLimit
}

type logLimit struct {
	limiter         *rate.Limiter
	suppressedCount int
}

func (l *logLimits) admitRecord(record *slog.Record) (isAdmitted bool, suppressedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	message := record.Message
	if l.byMessage[message] == nil && len(l.byMessage) >= maxLogMessages {
		message = ""
	}
	limit := l.byMessage[message]
	if limit == nil {
		limit = &logLimit{limiter: rate.NewLimiter(rate.Every(logInterval), logBurst)}
		l.byMessage[message] = limit
	}
	if !limit.limiter.AllowN(record.Time, 1) {
		limit.suppressedCount++
		return false, 0
	}
	suppressedCount, limit.suppressedCount = limit.suppressedCount, 0
	return true, suppressedCount
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	isAdmitted, suppressedCount := h.limits.admitRecord(&record)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.limits}
}
