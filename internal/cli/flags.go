package cli

import (
	"fmt"
	"strconv"

	"github.com/bulrush-network/bulrush/client"
)

// decimalFlag is an amount or height. Unlike pflag's integers, it does not read 0100 as octal.
type decimalFlag struct{ value *uint64 }

func (decimalFlag) Type() string { return "N" }

func (f decimalFlag) String() string { return strconv.FormatUint(*f.value, 10) }

func (f decimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value > client.MaxAmount {
		return fmt.Errorf("expected a decimal integer from 0 to %d", uint64(client.MaxAmount))
	}
	*f.value = value
	return nil
}
