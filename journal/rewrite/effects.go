package main

import (
	"go/ast"
	"go/token"
	"go/types"
	"maps"
	"slices"
	"strings"
)

// A place is a variable, a field in all structs of its type, or by a string the elements of all containers of one type.
type place = any

// outside stands for all that other modules keep: the source of random numbers, a hash, a log.
const outside = "outside"

// effects are what some code may read and write.
type effects struct {
	reads, writes map[place]bool
	calls         map[*types.Func]bool
	onlyCalls     bool // the code is one call, whose turn among other calls Go defines
}

func newEffects() *effects {
	return &effects{reads: map[place]bool{}, writes: map[place]bool{}, calls: map[*types.Func]bool{}}
}

func (e *effects) clashes(o *effects) bool {
	return overlap(e.writes, o.reads) || overlap(e.reads, o.writes) || overlap(e.writes, o.writes)
}

func overlap(a, b map[place]bool) bool {
	for p := range a {
		if b[p] {
			return true
		}
	}
	return false
}

// An analysis knows the direct effects of each function. A function literal counts for the function that makes it.
// It does not follow a function that is stored in a field, so the hashes of the traces remain the proof.
type analysis struct {
	direct  map[*types.Func]*effects
	methods map[string][]*types.Func // by name
}

func analyse(files []file) *analysis {
	a := &analysis{direct: map[*types.Func]*effects{}, methods: map[string][]*types.Func{}}
	for _, f := range files {
		for _, d := range f.Decls {
			if d, ok := d.(*ast.FuncDecl); ok && d.Body != nil {
				fn := f.pkg.TypesInfo.Defs[d.Name].(*types.Func)
				e := newEffects()
				walker{f.pkg.TypesInfo, e}.read(d.Body)
				maps.DeleteFunc(e.reads, isLocal)
				maps.DeleteFunc(e.writes, isLocal)
				a.direct[fn] = e
				if d.Recv != nil {
					a.methods[fn.Name()] = append(a.methods[fn.Name()], fn)
				}
			}
		}
	}
	return a
}

func isLocal(p place, _ bool) bool {
	v, ok := p.(*types.Var)
	return p == nil || ok && !v.IsField() && v.Parent() != v.Pkg().Scope()
}

// ofAssignment returns the effects of working out both sides, and those of storing the value.
func (a *analysis) ofAssignment(info *types.Info, target, value ast.Expr) (working, storing *effects) {
	working, storing = newEffects(), newEffects()
	walker{info, working}.read(value)
	walker{info, working}.locate(target)
	if id, ok := target.(*ast.Ident); !ok || info.Defs[id] == nil {
		walker{info, storing}.mark(storing.writes, target)
	}
	for queue := slices.Collect(maps.Keys(working.calls)); len(queue) > 0; queue = queue[1:] {
		callees := []*types.Func{queue[0]}
		if recv := queue[0].Signature().Recv(); recv != nil && types.IsInterface(recv.Type()) {
			callees = a.methods[queue[0].Name()]
		}
		for _, callee := range callees {
			if e := a.direct[callee]; e != nil {
				maps.Copy(working.reads, e.reads)
				maps.Copy(working.writes, e.writes)
				for fn := range e.calls {
					if !working.calls[fn] {
						working.calls[fn] = true
						queue = append(queue, fn)
					}
				}
			}
		}
	}
	_, working.onlyCalls = value.(*ast.CallExpr)
	return working, storing
}

type walker struct {
	info *types.Info
	*effects
}

// mark adds to a set the place that an expression names, with all that lies within it.
func (w walker) mark(set map[place]bool, e ast.Expr) {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		if v, ok := w.info.ObjectOf(e).(*types.Var); ok && e.Name != "_" {
			set[v.Origin()] = true
		}
	case *ast.SelectorExpr:
		w.mark(set, e.Sel)
	case *ast.IndexExpr:
		if t := w.info.TypeOf(e.X); t != nil {
			set[t.Underlying().String()] = true
		}
	case *ast.StarExpr:
		set[w.info.TypeOf(e.X).Underlying().String()] = true
	}
	markFields(set, w.info.TypeOf(e))
}

func markFields(set map[place]bool, t types.Type) {
	if t == nil || isForeign(t) {
		return
	}
	switch t := t.Underlying().(type) {
	case *types.Struct:
		for field := range t.Fields() {
			set[field.Origin()] = true
			markFields(set, field.Type())
		}
	case *types.Array:
		set[t.String()] = true
		markFields(set, t.Elem())
	}
}

// isForeign reports whether a type is another module's, so that our code names none of its private fields.
func isForeign(t types.Type) bool {
	named, ok := t.(*types.Named)
	return ok && !isOurs(named.Obj())
}

func isOurs(o types.Object) bool {
	return o.Pkg() != nil && strings.HasPrefix(o.Pkg().Path(), "halden.example/")
}

// locate reads what it takes to find a place: the pointers and indices on the way.
func (w walker) locate(e ast.Expr) {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
	case *ast.SelectorExpr:
		w.through(e.X)
	case *ast.IndexExpr:
		w.through(e.X)
		w.read(e.Index)
	case *ast.StarExpr:
		w.read(e.X)
	default:
		w.read(e)
	}
}

func (w walker) through(e ast.Expr) {
	if t := w.info.TypeOf(e); t != nil {
		if _, byValue := t.Underlying().(*types.Struct); byValue && !isForeign(t) {
			w.locate(e)
			return
		}
	}
	w.read(e)
}

func (w walker) write(e ast.Expr) {
	w.locate(e)
	w.mark(w.writes, e)
}

func (w walker) read(n ast.Node) {
	ast.Inspect(n, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.AssignStmt:
			for _, e := range n.Lhs {
				if id, ok := e.(*ast.Ident); ok {
					w.writes[w.info.ObjectOf(id)] = true
				} else {
					w.write(e)
				}
			}
		case *ast.IncDecStmt:
			w.write(n.X)
		case *ast.UnaryExpr:
			if _, fresh := n.X.(*ast.CompositeLit); n.Op == token.AND && !fresh {
				w.write(n.X)
			}
		case *ast.RangeStmt:
			w.reads[w.info.TypeOf(n.X).Underlying().String()] = true
		case *ast.CompositeLit:
			for _, e := range n.Elts {
				if pair, ok := e.(*ast.KeyValueExpr); ok && w.isField(pair.Key) {
					e = pair.Value
				}
				w.read(e)
			}
			return false
		case *ast.CallExpr:
			w.call(n)
		case *ast.Ident:
			w.use(n)
		case *ast.SelectorExpr:
			w.use(n.Sel)
			if w.isField(n.Sel) {
				w.through(n.X)
				return false
			}
		case *ast.IndexExpr, *ast.StarExpr:
			if w.info.Types[n.(ast.Expr)].IsValue() {
				w.mark(w.reads, n.(ast.Expr))
			}
		}
		return true
	})
}

func (w walker) isField(e ast.Expr) bool {
	id, _ := e.(*ast.Ident)
	v, ok := w.info.Uses[id].(*types.Var)
	return ok && v.IsField()
}

func (w walker) use(id *ast.Ident) {
	switch o := w.info.Uses[id].(type) {
	case *types.Var:
		w.mark(w.reads, id)
	case *types.Func:
		w.calls[o.Origin()] = true
	}
}

// These functions of other modules only look at their arguments.
const pure = " len cap min max new make append time cmp math strings errors fmt.Sprint fmt.Sprintf fmt.Errorf bytes.Equal bytes.Clone " +
	"slices.Clone slices.Concat slices.Contains slices.ContainsFunc slices.Index slices.IndexFunc slices.Equal slices.Max slices.Min maps.Clone "

// call notes what a built-in or foreign function may do to its arguments.
func (w walker) call(c *ast.CallExpr) {
	id, _ := c.Fun.(*ast.Ident)
	if selector, ok := c.Fun.(*ast.SelectorExpr); ok {
		id = selector.Sel
	}
	var name, pkg string
	switch o := w.info.Uses[id].(type) {
	case *types.Builtin:
		name = o.Name()
	case *types.Func:
		if isOurs(o) || o.Pkg() == nil {
			return
		}
		pkg = o.Pkg().Name()
		name = pkg + "." + o.Name()
	default:
		return
	}
	set := w.reads
	if !strings.Contains(pure, " "+name+" ") && !strings.Contains(pure, " "+pkg+" ") {
		set = w.writes
		set[outside] = true
	}
	for _, argument := range c.Args {
		switch t := w.info.TypeOf(argument).Underlying().(type) {
		case *types.Slice, *types.Map:
			set[t.String()] = true
		}
	}
}
