// Package internal_test holds the direction of imports, as README.md draws it.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "halden.example/halden/"

// mayImport gives for each folder the others that it may import, with all that is below
// them. A folder may always import from itself, and the longest one that matches a file
// counts. Only the last three rows reach lab or testkit, so neither is linked into halden.
var mayImport = map[string]string{
	// What a verifier needs.
	"snapshot":      "",
	"internal/bls":  "",
	"cosign":        "snapshot internal/bls",
	"internal/bulk": "",
	"client":        "snapshot cosign internal/bulk",

	// The machines, and the storage that they reach through a disk.FS.
	"internal/protocol/wire": "cosign",
	"internal/protocol/core": "snapshot cosign internal/bulk internal/protocol/wire",
	"internal/store/disk":    "internal/bulk " + tuning,
	"internal/store/pages":   "snapshot internal/store/disk internal/protocol/wire",
	"internal/store/share":   "cosign",
	"internal/store/ledger":  "snapshot cosign internal/bulk internal/store/disk internal/store/pages internal/store/share internal/protocol/core internal/protocol/wire",
	"internal/userfile":      "",
	"internal/dns/zone":      "snapshot internal/bulk internal/userfile",
	"internal/protocol":      "snapshot cosign internal/bulk internal/store internal/dns/zone",

	// What a replica keeps on disk.
	"internal/protocol/authority/blobs":   "cosign internal/store internal/protocol/core internal/protocol/wire internal/protocol/fetch internal/protocol/authority/paxos",
	"internal/protocol/authority/journal": "internal/store/disk internal/protocol/core internal/protocol/wire",

	// Parts of a replica, which do not see the replica.
	"internal/protocol/authority/evidence":   "cosign internal/store internal/protocol/core internal/protocol/budget",
	"internal/protocol/authority/timing":     "",
	"internal/protocol/authority/election":   "cosign internal/store/ledger internal/protocol/ballot internal/protocol/directory internal/protocol/authority/paxos internal/protocol/authority/signer " + replicaBase,
	"internal/protocol/authority/standby":    "cosign internal/protocol/ballot internal/protocol/fetch internal/protocol/authority/blobs internal/protocol/authority/intake internal/protocol/authority/journal internal/protocol/authority/orders internal/protocol/authority/paxos " + replicaBase,
	"internal/protocol/authority/followers":  "internal/protocol/pacer internal/protocol/authority/election internal/protocol/authority/intake internal/protocol/authority/paxos " + replicaBase,
	"internal/protocol/authority/holders":    "cosign internal/protocol/pacer internal/protocol/tree " + replicaBase,
	"internal/protocol/authority/underway":   "cosign internal/protocol/tree internal/protocol/authority/paxos " + replicaBase,
	"internal/protocol/authority/inbox":      "cosign internal/protocol/authority/blobs internal/protocol/authority/followers internal/protocol/authority/intake internal/protocol/authority/orders internal/protocol/authority/receipts " + replicaBase,
	"internal/protocol/authority/succession": "cosign internal/store internal/protocol/directory internal/protocol/rosterdiff internal/protocol/authority/blobs internal/protocol/authority/inbox internal/protocol/authority/orders " + replicaBase,
	"internal/protocol/authority/orderbook":  "cosign internal/protocol/escrow internal/protocol/authority/blobs internal/protocol/authority/orders internal/protocol/authority/paxos internal/protocol/authority/succession " + replicaBase,
	"internal/protocol/authority/canvass":    "internal/protocol/pacer internal/protocol/authority/paxos internal/protocol/authority/signer " + replicaBase,
	"internal/protocol/authority/access":     "cosign internal/protocol/core internal/protocol/wire internal/protocol/authority/peers internal/protocol/authority/signer",
	"internal/protocol/authority/receipts":   "cosign internal/store internal/protocol/core internal/protocol/catchup internal/protocol/authority/intake",

	// The world around them.
	"internal/node/procs": "",
	"internal/node/slack": "",
	"internal/net":        "snapshot cosign internal/bulk internal/protocol internal/store internal/dns/zone internal/dns/light " + tuning,
	"internal/dns":        "snapshot cosign client internal/bls internal/bulk internal/store/disk internal/store/pages internal/net/writeapi internal/userfile",
	"internal/migrate":    "snapshot cosign internal/bulk internal/protocol internal/store",
	"internal/node":       product,
	"internal/ops":        product + " deploy",
	"cmd/halden":          product,
	"model":               "",
	"deploy":              "",
	"e2e":                 "",

	"internal/testkit": product,
	"lab":              product + " internal/testkit",
	"cmd/halden-lab":   product + " lab",
}

const (
	tuning      = "internal/node/procs internal/node/slack"
	replicaBase = "internal/protocol/core internal/protocol/wire internal/protocol/authority/peers internal/protocol/authority/timing"
	product     = "snapshot cosign client internal/bulk internal/protocol internal/store internal/net internal/dns internal/migrate internal/node internal/ops internal/userfile"
)

func under(name, folder string) bool { return name == folder || strings.HasPrefix(name, folder+"/") }

func underAny(name, folders string) bool {
	return slices.ContainsFunc(strings.Fields(folders), func(folder string) bool { return under(name, folder) })
}

// eachFile parses the Go files in a folder of the repository, for all systems, without the tests.
func eachFile(t *testing.T, folder string, visit func(name string, f *ast.File)) {
	err := fs.WalkDir(os.DirFS(".."), folder, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "testdata" || name == "checker" || name == "journal" || name == ".git"):
			return fs.SkipDir // the code in checker and journal is in modules of its own, and so can import nothing internal
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		f, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if err == nil {
			visit(name, f)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func imports(f *ast.File) (paths []string) {
	for _, spec := range f.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, imported)
	}
	return paths
}

func TestImportsPointOneWay(t *testing.T) {
	eachFile(t, ".", func(name string, f *ast.File) {
		layer := ""
		for folder := range mayImport {
			if under(name, folder) && len(folder) > len(layer) {
				layer = folder
			}
		}
		if layer == "" {
			t.Errorf("%s is in no layer", name)
			return
		}
		for _, imported := range imports(f) {
			if ours, ok := strings.CutPrefix(imported, module); ok && !underAny(ours, layer+" "+mayImport[layer]) {
				t.Errorf("%s imports %s, which %s may not", name, ours, layer)
			}
		}
	})
}

// A machine reaches the world only through its core.Env and its disk.FS, or the
// simulator could not replay it.
func TestTheProtocolIsDeterministic(t *testing.T) {
	const (
		packages = "os net syscall runtime unsafe context crypto/rand path/filepath golang.org/x/sys golang.org/x/net golang.org/x/sync"
		names    = "time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.Tick time.NewTimer time.NewTicker " +
			"disk.OpenFolder disk.Folder zone.LoadFile zone.LoadFileSaying zone.LoadFileOf"
		seeded = "Rand New NewPCG NewChaCha8" // the rest of package rand draws from a source that all share
	)
	eachFile(t, "internal/protocol", func(name string, f *ast.File) {
		for _, imported := range imports(f) {
			if underAny(imported, packages) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(f) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				x, ok := node.X.(*ast.Ident)
				if ok && (underAny(x.Name+"."+node.Sel.Name, names) || x.Name == "rand" && !underAny(node.Sel.Name, seeded)) {
					t.Errorf("%s uses %s.%s", name, x.Name, node.Sel.Name)
				}
			}
		}
	})
}
