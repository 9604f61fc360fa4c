package cli

import (
	"errors"
	"strings"
	"time"
)

// timeFlag is a time in RFC 3339, or a date that stands for the first or the last millisecond of a day in UTC.
type timeFlag struct {
	value *time.Time
	isEnd bool
}

func (timeFlag) Type() string { return "TIME" }

func (f timeFlag) String() string { return formatBlockTime(*f.value) }

func (f timeFlag) Set(text string) error {
	text = strings.ToUpper(strings.TrimSpace(text))
	value, err := time.Parse(time.DateOnly, text)
	if err != nil {
		value, err = time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1))
	} else if f.isEnd {
		value = value.Add(24*time.Hour - time.Millisecond)
	}
	if err != nil || value.Unix() < 0 {
		return errors.New("expected a date such as 2030-01-31, or a time with a zone such as 2030-01-31T12:00:00Z, from 1970 on")
	}
	*f.value = value
	return nil
}
