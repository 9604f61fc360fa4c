// Package architecture tests the dependency rules between the packages of the module, and the
// links between its documents.
package architecture

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const modulePrefix = "github.com/bulrush-network/bulrush/"

// goPackage is a package of the module. Paths within the module have no prefix.
type goPackage struct {
	ImportPath, Dir  string
	GoFiles, Imports []string
}

// listLinkedPackages returns root and its transitive dependencies within the module, without test files.
func listLinkedPackages(t *testing.T, root string) (packages []goPackage) {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", "-json=ImportPath,Dir,GoFiles,Imports", modulePrefix+root).Output()
	if err != nil {
		t.Fatalf("go list %s: %v", root, err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(bytes.ReplaceAll(output, []byte(`"`+modulePrefix), []byte(`"./`)))); decoder.More(); {
		var listed goPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		if relativePath, isInModule := strings.CutPrefix(listed.ImportPath, "./"); isInModule {
			// The test cache tracks what this process reads, but not what go list does.
			if _, err := os.ReadDir(listed.Dir); err != nil {
				t.Fatal(err)
			}
			listed.ImportPath = relativePath
			packages = append(packages, listed)
		}
	}
	if len(packages) == 0 {
		t.Fatalf("%s has no packages", root)
	}
	return packages
}

// isWithin reports whether importPath is one of roots or below one.
func isWithin(importPath string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(importPath+"/", root+"/") })
}

// isTestSupport reports whether importPath holds fakes, attackers or fixtures.
func isTestSupport(importPath string) bool {
	return isWithin(importPath, "internal/testing") || strings.HasSuffix(importPath, "test")
}

// findViolations describes each syntax node of listed that isForbidden rejects. Its second
// argument is "import/path.Name" for a reference to another package, and otherwise empty.
func findViolations(t *testing.T, listed goPackage, isForbidden func(node ast.Node, reference string) bool) (violations []string) {
	t.Helper()
	fileSet := token.NewFileSet()
	for _, name := range listed.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution|parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		importPaths := map[string]string{}
		for _, imported := range file.Imports {
			importPath, _ := strconv.Unquote(imported.Path.Value)
			if imported.Name != nil {
				importPaths[imported.Name.Name] = importPath
			} else {
				importPaths[path.Base(strings.TrimSuffix(importPath, "/v2"))] = importPath
			}
		}
		ast.Inspect(file, func(node ast.Node) bool {
			reference := ""
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
				if qualifier, isIdentifier := selector.X.(*ast.Ident); isIdentifier && importPaths[qualifier.Name] != "" {
					reference = importPaths[qualifier.Name] + "." + selector.Sel.Name
				}
			}
			if isForbidden(node, reference) {
				violations = append(violations, fmt.Sprintf("%s: %T %s", fileSet.Position(node.Pos()), node, reference))
			}
			return true
		})
	}
	return violations
}

// isNondeterministic matches goroutines, channels, clocks, global randomness, sockets and files.
func isNondeterministic(node ast.Node, reference string) bool {
	switch node.(type) {
	case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
		return true
	}
	importPath := strings.TrimSuffix(reference, path.Ext(reference))
	name := strings.TrimPrefix(path.Ext(reference), ".")
	switch importPath {
	case "time":
		// These types, units and conversions read no clock.
		return !slices.Contains([]string{"Time", "UnixMilli", "Duration", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"}, name)
	case "math/rand/v2":
		return !slices.Contains([]string{"Rand", "New", "NewPCG", "NewChaCha8"}, name)
	case "log/slog":
		return name != "Logger"
	case "sync":
		return name == "WaitGroup"
	}
	return isWithin(importPath, "os", "net", "syscall", "runtime", "context", "log", "math/rand", "crypto/rand", "hash/maphash", "golang.org/x")
}

func TestConsensusKnowsNothingOfTransfersStorageOrTheNetwork(t *testing.T) {
	for _, listed := range listLinkedPackages(t, "internal/consensus") {
		if !isWithin(listed.ImportPath, "types", "internal/consensus", "internal/chain", "internal/crypto/sigverify", "internal/crypto/shabatch",
			"internal/peer/requester", "internal/peer/tokenbucket", "internal/peer/transport") {
			t.Errorf("consensus depends on %s", listed.ImportPath)
		}
		if isWithin(listed.ImportPath, "internal/consensus") && slices.ContainsFunc(listed.Imports, func(imported string) bool { return isWithin(imported, "sync", "io") }) {
			t.Errorf("%s imports locks or I/O: %v", listed.ImportPath, listed.Imports)
		}
	}
}

// The simulator runs the replica, so everything below it is deterministic. Only
// storage and sigverify touch the machine, behind interfaces that the simulator replaces.
// shabatch reads the processor's features, which do not change its results.
func TestReplicaHasNoGoroutinesClockSocketsOrDisk(t *testing.T) {
	for _, listed := range listLinkedPackages(t, "internal/replica") {
		violations := findViolations(t, listed, isNondeterministic)
		if isWithin(listed.ImportPath, "internal/payments") {
			t.Errorf("replica depends on %s, but payloads are opaque to it", listed.ImportPath)
		} else if listed.ImportPath == "internal/storage" && len(violations) == 0 {
			t.Error("the check finds no system call even in package storage")
		} else if listed.ImportPath != "internal/storage" &&
			!isWithin(listed.ImportPath, "internal/crypto/sigverify", "internal/crypto/shabatch") && len(violations) != 0 {
			t.Errorf("%s is not deterministic:\n%s", listed.ImportPath, strings.Join(violations, "\n"))
		}
	}
}

func TestAttackersAndFaultInjectionAreNotLinkedIntoTheNodeOrTheClient(t *testing.T) {
	isFaultInjection := func(_ ast.Node, reference string) bool { return strings.HasPrefix(reference, "testing.") }
	for _, listed := range append(listLinkedPackages(t, "cmd/bulrush"), listLinkedPackages(t, "client")...) {
		if isTestSupport(listed.ImportPath) {
			t.Errorf("%s is linked", listed.ImportPath)
		}
		for _, violation := range findViolations(t, listed, isFaultInjection) {
			t.Error(violation)
		}
	}
}

func TestClientDoesNotDependOnTheNode(t *testing.T) {
	for _, listed := range listLinkedPackages(t, "client") {
		if listed.ImportPath != "internal/storage/fileio" && isWithin(listed.ImportPath,
			"internal/consensus", "internal/storage", "internal/payments/ledger", "internal/peer/mesh", "internal/node") {
			t.Errorf("client depends on %s", listed.ImportPath)
		}
	}
}
