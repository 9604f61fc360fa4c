package main

import (
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	for path, name := range map[string]string{"genesis build": "minimum-balance", "genesis register": "weight", "transfer": "threshold"} {
		command, _, err := newRootCommand().Find(strings.Fields(path))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, command.ParseFlags([]string{"--" + name, "050"}))
		if value := command.Flags().Lookup(name).Value.String(); value != "50" {
			t.Errorf("%s --%s 050 is %s, expected 50", path, name, value)
		}
		testutil.CheckErrorContains(t, command.ParseFlags([]string{"--" + name, "0x10"}), "decimal")
	}
}
