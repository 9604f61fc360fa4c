package config

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ByteSize is a number of bytes, written as an integer and a unit, such as "512MiB" or "20GB".
type ByteSize int64

const maxByteSize ByteSize = 1 << 60

// byteUnits lists the binary units in descending order, then the decimal ones.
var byteUnits = []struct {
	name string
	size ByteSize
}{
	{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"B", 1},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3},
}

// String returns the size in the largest binary unit that divides it.
func (s ByteSize) String() string {
	index := 0
	for s%byteUnits[index].size != 0 {
		index++
	}
	return fmt.Sprintf("%d%s", s/byteUnits[index].size, byteUnits[index].name)
}

// UnmarshalText parses an integer followed by a unit in any letter case.
func (s *ByteSize) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	unitName := strings.TrimLeft(trimmed, "0123456789")
	count, err := strconv.ParseInt(strings.TrimSuffix(trimmed, unitName), 10, 64)
	for _, unit := range byteUnits {
		if err == nil && strings.EqualFold(strings.TrimSpace(unitName), unit.name) && ByteSize(count) <= maxByteSize/unit.size {
			*s = ByteSize(count) * unit.size
			return nil
		}
	}
	return fmt.Errorf(`size %q is not an integer with a unit, such as "512MiB" or "20GB"`, text)
}

// Duration is a time span written with a unit, such as "250ms". It is a struct
// so that the TOML decoder does not read a bare integer as nanoseconds.
type Duration struct {
	time.Duration
}

// UnmarshalText parses the syntax of time.ParseDuration.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}
