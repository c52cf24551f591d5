package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A spot is the nth identifier of a file. Renaming moves none.
type spot struct {
	file string
	n    int
}

type identifier struct {
	name     string
	offset   int
	declared spot // zero if that is outside the module, or unknown
	resolved bool
}

// A program is every identifier, and the objects that they declare.
type program struct {
	identifiers map[spot]identifier
	objects     map[spot]types.Object
	embeds      map[spot]bool // declares a field by naming a type
}

func index(files []file) program {
	p := program{map[spot]identifier{}, map[spot]types.Object{}, map[spot]bool{}}
	spots := map[token.Pos]spot{}
	each := func(visit func(f file, at spot, id *ast.Ident)) {
		for _, f := range files {
			n := 0
			for node := range ast.Preorder(f.File) {
				if id, ok := node.(*ast.Ident); ok {
					n++
					visit(f, spot{f.name, n}, id)
				}
			}
		}
	}
	each(func(_ file, at spot, id *ast.Ident) { spots[id.Pos()] = at })
	each(func(f file, at spot, id *ast.Ident) {
		o := f.pkg.TypesInfo.Uses[id]
		if defined := f.pkg.TypesInfo.Defs[id]; defined != nil && o == nil {
			o = defined
			p.objects[at] = o
		} else if defined != nil {
			p.embeds[at] = true
		}
		found := identifier{name: id.Name, offset: f.offset(id.Pos()), resolved: o != nil}
		if o != nil {
			found.declared = spots[o.Pos()]
		}
		p.identifiers[at] = found
	})
	return p
}

// origin returns the declaration that gives an identifier its name. That of an embedded field is its type's.
func (p program) origin(at spot) spot {
	declared := p.identifiers[at].declared
	if p.embeds[declared] {
		return p.identifiers[declared].declared
	}
	return declared
}

var testName = regexp.MustCompile(`^(Test|Benchmark|Fuzz|Example)`)

func rename(all rules) {
	old := index(loadSound("./...", true))
	names := map[spot]string{}
	for at, o := range old.objects {
		v, _ := o.(*types.Var)
		_, isFunc := o.(*types.Func)
		_, isPackage := o.(*types.PkgName)
		// Exported fields and the names of messages reach JSON, metrics and scenarios. Bug pages name tests.
		public := v != nil && v.IsField() && v.Exported() || o.Exported() && strings.HasPrefix(at.file, protocol+"wire/")
		if name := all.newName(at.file, o.Name(), isFunc, public); name != o.Name() && !isPackage && !testName.MatchString(o.Name()) {
			names[at] = name
			if o.Parent() == nil || o.Parent() == o.Pkg().Scope() {
				fmt.Println(at.file, o.Name(), name)
			}
		}
	}
	sources := renameSafely(old, names)
	words := newVocabulary(old, names)
	for _, name := range strings.Fields(string(must(exec.Command("git", "ls-files", "*.go", "*.md").Output()))) {
		source, renamed := sources[path.Join(root, name)]
		if !renamed {
			source = must(os.ReadFile(name))
		}
		if reworded := reword(all, words, name, source); renamed || reworded != string(source) {
			save(name, []byte(reworded))
		}
	}
	for _, r := range all {
		if !r.used {
			log.Printf("unused: %s %s %s=%s", r.kind, r.scope, r.old, r.new)
		}
	}
	log.Printf("%d declarations are renamed", len(names))
}

// renameSafely returns the new sources, in which every identifier means what it did.
// It takes out of names those that would clash with another, or hide one.
func renameSafely(old program, names map[spot]string) map[string][]byte {
	for {
		edits := map[string][]edit{}
		for at, id := range old.identifiers {
			if name, ok := names[old.origin(at)]; ok {
				edits[at.file] = append(edits[at.file], edit{id.offset, id.offset + len(id.name), name})
			}
		}
		sources := map[string][]byte{}
		for name, list := range edits {
			sources[path.Join(root, name)] = apply(must(os.ReadFile(name)), list)
		}
		files, problems := load("./...", true, sources)
		clashes := map[spot]bool{}
		for at, id := range index(files).identifiers {
			was := old.identifiers[at]
			if id.resolved && id.declared != was.declared {
				clashes[was.declared] = true
				clashes[id.declared] = true
			}
		}
		before := len(names)
		for at := range clashes {
			if name, ok := names[at]; ok {
				log.Printf("CLASH: %s: %s stays, since %s is taken", at.file, old.identifiers[at].name, name)
				delete(names, at)
			}
		}
		if len(names) < before {
			continue
		}
		if len(problems) > 0 || len(clashes) > 0 {
			log.Fatalf("nothing is renamed: %v %v", problems[:min(len(problems), 20)], clashes)
		}
		return sources
	}
}

// A vocabulary says what has become of the names that comments and mutants may mention.
type vocabulary struct {
	byFolder map[string]map[string]string // "" stands for any. A name that has several fates maps to itself
	byFile   map[string]map[string]string
}

func newVocabulary(old program, names map[spot]string) vocabulary {
	v := vocabulary{map[string]map[string]string{}, map[string]map[string]string{}}
	note := func(in map[string]map[string]string, key, from, to string) {
		if in[key] == nil {
			in[key] = map[string]string{}
		}
		if known, ok := in[key][from]; ok && known != to {
			to = from
		}
		in[key][from] = to
	}
	for at, o := range old.objects {
		if o.Parent() != nil && o.Parent() != o.Pkg().Scope() && !isCompound(o.Name()) {
			continue // a local variable
		}
		name, renamed := names[at]
		if !renamed {
			name = o.Name()
		}
		note(v.byFolder, "", o.Name(), name)
		note(v.byFolder, path.Dir(at.file), o.Name(), name)
		note(v.byFolder, "pkg "+o.Pkg().Name(), o.Name(), name)
		note(v.byFile, at.file, o.Name(), name)
	}
	return v
}

func isCompound(name string) bool { return strings.Contains(spaced(name), " ") }

// lookUp goes by the package that qualifies a name, or else by the nearest declaration.
func (v vocabulary) lookUp(file, qualifier, name string) string {
	for _, known := range []map[string]string{v.byFolder["pkg "+qualifier], v.byFile[file], v.byFolder[path.Dir(file)], v.byFolder[""]} {
		if to, ok := known[name]; ok {
			return to
		}
	}
	return name
}

var (
	anyName  = regexp.MustCompile(`[A-Za-z]\w*`)
	docStart = regexp.MustCompile(`^// (?:An? |The )?(\w+)`)
)

// mentions renames what is plainly a name: one of several words, one in brackets, or one after a dot.
func (v vocabulary) mentions(file, text string) string {
	var edits []edit
	qualifier := ""
	for _, m := range anyName.FindAllStringIndex(text, -1) {
		name := text[m[0]:m[1]]
		dotted := m[0] > 1 && text[m[0]-1] == '.' && qualifier != ""
		if !dotted {
			qualifier = ""
		}
		bracketed := m[0] > 0 && text[m[0]-1] == '[' && path.Ext(file) == ".go"
		if (dotted || bracketed || isCompound(name)) && !strings.HasPrefix(text[m[1]:], ".go") {
			edits = append(edits, edit{m[0], m[1], v.lookUp(file, qualifier, name)})
		}
		qualifier = name
	}
	return string(apply([]byte(text), edits))
}

// reword brings a file's comments, or a document, into line with the new names.
func reword(all rules, v vocabulary, name string, source []byte) string {
	switch {
	case strings.HasPrefix(name, "journal/") || strings.HasPrefix(name, "checker/"):
		return string(source)
	case path.Ext(name) == ".md":
		return all.newProse(name, string(source))
	}
	fset := token.NewFileSet()
	f := must(parser.ParseFile(fset, name, source, parser.ParseComments|parser.SkipObjectResolution))
	subjects := subjectsOf(f)
	var edits []edit
	if strings.HasSuffix(name, "mutants_test.go") && strings.HasPrefix(name, "lab/") {
		edits = v.inMutants(fset, f)
	}
	for _, group := range f.Comments {
		for _, c := range group.List {
			head, text := "", c.Text
			if m := docStart.FindStringSubmatch(text); m != nil && c == group.List[0] {
				if to := v.lookUp(name, "", m[1]); to != m[1] && slices.Contains(subjects[group], to) {
					head, text = withArticle(strings.TrimSuffix(m[0], m[1]), to), text[len(m[0]):]
				}
			}
			at := fset.Position(c.Pos()).Offset
			edits = append(edits, edit{at, at + len(c.Text), head + all.newProse(name, v.mentions(name, text))})
		}
	}
	return string(apply(source, edits))
}

// subjectsOf returns the names that each doc comment is about.
func subjectsOf(f *ast.File) map[*ast.CommentGroup][]string {
	subjects := map[*ast.CommentGroup][]string{}
	add := func(doc *ast.CommentGroup, ids ...*ast.Ident) {
		for _, id := range ids {
			subjects[doc] = append(subjects[doc], id.Name)
		}
	}
	var outer *ast.CommentGroup
	for n := range ast.Preorder(f) {
		switch n := n.(type) {
		case *ast.FuncDecl:
			add(n.Doc, n.Name)
		case *ast.GenDecl:
			outer = n.Doc
		case *ast.TypeSpec:
			add(outer, n.Name)
			add(n.Doc, n.Name)
		case *ast.ValueSpec:
			add(outer, n.Names...)
			add(n.Doc, n.Names...)
		case *ast.Field:
			add(n.Doc, n.Names...)
		}
	}
	return subjects
}

var mutatedFile = regexp.MustCompile(`^"(.*\.go)"$`)

// inMutants renames within the strings of the mutants. Each string is about the last file that a string has named.
func (v vocabulary) inMutants(fset *token.FileSet, f *ast.File) (edits []edit) {
	file := ""
	for n := range ast.Preorder(f) {
		if s, ok := n.(*ast.BasicLit); ok && s.Kind == token.STRING {
			if m := mutatedFile.FindStringSubmatch(s.Value); m == nil {
				at := fset.Position(s.Pos()).Offset
				edits = append(edits, edit{at, at + len(s.Value), v.mentions(file, s.Value)})
			} else if strings.HasPrefix(m[1], "protocol/") {
				file = "internal/" + m[1]
			} else {
				file = protocol + "authority/" + m[1]
			}
		}
	}
	return edits
}
