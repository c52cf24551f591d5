// Rewrite changes the form of internal/protocol, and not its behaviour. Run it in the repository's root.
//
//	rewrite unpack        gives each side effect and each assignment a statement of its own
//	rewrite rename FILE   renames what the rules in that file name
package main

import (
	"cmp"
	"go/ast"
	"go/format"
	"go/token"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

const protocol = "internal/protocol/"

var root = must(os.Getwd())

func main() {
	log.SetFlags(0)
	switch {
	case len(os.Args) == 2 && os.Args[1] == "unpack":
		unpack()
	case len(os.Args) == 3 && os.Args[1] == "rename":
		rename(readRules(os.Args[2]))
	default:
		log.Fatal("usage: rewrite unpack | rewrite rename FILE")
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A file is one of the module's own, with its types. A file of a package that has tests comes twice.
type file struct {
	*ast.File
	pkg  *packages.Package
	name string // from the root
}

func (f file) offset(p token.Pos) int { return f.pkg.Fset.PositionFor(p, false).Offset }

// load parses and checks packages. The overlay, by absolute paths, takes the place of what is on disk.
func load(pattern string, tests bool, overlay map[string][]byte) (files []file, problems []packages.Error) {
	// Without cgo, no file is replaced by a generated one.
	config := &packages.Config{Mode: packages.LoadAllSyntax, Tests: tests, Overlay: overlay, Env: append(os.Environ(), "CGO_ENABLED=0")}
	packages.Visit(must(packages.Load(config, pattern)), nil, func(p *packages.Package) {
		problems = append(problems, p.Errors...)
		for _, syntax := range p.Syntax {
			if name, ours := strings.CutPrefix(p.Fset.File(syntax.Pos()).Name(), root+"/"); ours {
				files = append(files, file{syntax, p, name})
			}
		}
	})
	return files, problems
}

func loadSound(pattern string, tests bool) []file {
	files, problems := load(pattern, tests, nil)
	if len(problems) > 0 {
		log.Fatal(problems)
	}
	return files
}

// An edit replaces some bytes of a file.
type edit struct {
	from, to int
	text     string
}

// apply makes the edits, but for any that overlaps an earlier one.
func apply(source []byte, edits []edit) []byte {
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	var out []byte
	done := 0
	for _, e := range edits {
		if e.from >= done {
			out = append(append(out, source[done:e.from]...), e.text...)
			done = e.to
		}
	}
	return append(out, source[done:]...)
}

func save(name string, source []byte) {
	if filepath.Ext(name) == ".go" {
		formatted, err := format.Source(source)
		if err != nil {
			log.Fatalf("%s: %v", name, err)
		}
		source = formatted
	}
	check(os.WriteFile(name, source, 0o644))
}
