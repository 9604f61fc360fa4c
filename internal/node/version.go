package node

import (
	"runtime/debug"
	"sync"
)

// ReleaseVersion is the first heading of CHANGELOG.md, and the release's tag after a "v".
const ReleaseVersion = "0.5.0"

// GetVersion returns ReleaseVersion, with the commit if the Go toolchain has recorded one.
var GetVersion = sync.OnceValue(func() string {
	if information, found := debug.ReadBuildInfo(); found {
		for _, setting := range information.Settings {
			if setting.Key == "vcs.revision" {
				return ReleaseVersion + "+" + setting.Value[:min(len(setting.Value), 8)]
			}
		}
	}
	return ReleaseVersion
})
