package architecture

import (
	"path"
	"strings"
	"testing"
)

// allowedImports maps each directory to the directories that its packages may import, besides
// itself and "types". Paths omit "internal/". The longest matching key applies. docs/architecture.md has the order.
var allowedImports = map[string][]string{
	"types":            {},
	"proto":            {},
	"architecture":     {},
	"traffic":          {},
	"chain":            {},
	"chain/genesis":    {"chain", "crypto", "payments/transfer", "storage/fileio"},
	"chain/membership": {"chain", "crypto/sigverify"},
	"crypto":           {"chain", "storage/fileio"},
	"storage":          {"chain"},
	"migrate":          {"chain", "storage"},
	"peer":             {"chain", "crypto"},
	"consensus":        {"chain", "crypto", "peer/requester", "peer/tokenbucket", "peer/transport"},
	"signing":          {"chain"},
	"replica": {
		"chain", "consensus", "signing", "storage", "peer/floodguard", "peer/requester", "peer/scheduler", "peer/tokenbucket", "peer/transport",
	},
	"payments":       {"chain", "crypto", "storage", "peer/transport", "replica", "rpc/api", "rpc/quota"},
	"rpc":            {"chain", "crypto", "proto", "peer/tokenbucket", "payments/proof", "payments/transfer"},
	"rpc/statuspage": {"chain", "consensus", "payments/transfer", "rpc/api", "rpc/quota"},
	"node":           {"chain", "crypto", "proto", "storage", "migrate", "peer", "consensus", "signing", "replica", "payments", "rpc"},
	"client": {
		"proto", "chain", "crypto", "storage/fileio", "payments/proof", "payments/transfer", "rpc/api", "rpc/convert",
	},
	"cli": {
		"client", "chain", "crypto", "storage/fileio", "payments/proof", "payments/transfer", "rpc/api", "node/config", "node/home", "traffic",
	},
}

// findLayer returns the longest key of allowedImports that contains directory, or "".
func findLayer(directory string) string {
	for ; directory != "."; directory = path.Dir(directory) {
		if _, isListed := allowedImports[directory]; isListed {
			return directory
		}
	}
	return ""
}

func TestPackagesImportOnlyTheirAllowedLayers(t *testing.T) {
	for _, listed := range listLinkedPackages(t, "...") {
		if isWithin(listed.ImportPath, "cmd") || isTestSupport(listed.ImportPath) ||
			strings.Contains(listed.ImportPath, "/node_modules/") {
			continue
		}
		layer := findLayer(strings.TrimPrefix(listed.ImportPath, "internal/"))
		if layer == "" {
			t.Errorf("%s has no entry in allowedImports", listed.ImportPath)
			continue
		}
		for _, importPath := range listed.Imports {
			imported, isInModule := strings.CutPrefix(importPath, "./")
			imported = strings.TrimPrefix(imported, "internal/")
			if isInModule && !isWithin(imported, layer, "types") && !isWithin(imported, allowedImports[layer]...) {
				t.Errorf("%s imports %s, expected only %v", listed.ImportPath, imported, allowedImports[layer])
			}
		}
	}
}
