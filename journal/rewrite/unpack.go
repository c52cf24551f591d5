package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"log"
	"os"
	"slices"
	"strings"
)

// unpack goes over the protocol until nothing changes, since one statement may lie within another.
func unpack() {
	for changed := true; changed; {
		changed = false
		files := loadSound("./"+protocol+"...", false)
		analysis := analyse(files)
		var left []string
		for _, f := range files {
			if !strings.HasPrefix(f.name, protocol) {
				continue
			}
			u := unpacker{file: f, analysis: analysis, source: must(os.ReadFile(f.name))}
			ast.Inspect(f.File, u.visit)
			left = append(left, u.left...)
			if len(u.edits) > 0 {
				save(f.name, apply(u.source, u.edits))
				changed = true
			}
		}
		if !changed {
			log.Printf("%d statements are left for a person:\n%s", len(left), strings.Join(left, "\n"))
		}
	}
}

type unpacker struct {
	file
	*analysis
	source []byte
	edits  []edit
	left   []string // what it cannot show to be safe
}

func (u *unpacker) text(n ast.Node) string {
	return string(u.source[u.offset(n.Pos()):u.offset(n.End())])
}

func (u *unpacker) replace(from, to token.Pos, text string) {
	u.edits = append(u.edits, edit{u.offset(from), u.offset(to), text})
}

func (u *unpacker) line(p token.Pos) int { return u.pkg.Fset.Position(p).Line }

func (u *unpacker) leave(n ast.Node) {
	first, _, _ := strings.Cut(u.text(n), "\n")
	u.left = append(u.left, fmt.Sprintf("%s:%d: %s", u.name, u.line(n.Pos()), first))
}

// visit does not descend into what it has changed. The next pass does.
func (u *unpacker) visit(n ast.Node) bool {
	var list []ast.Stmt
	switch n := n.(type) {
	case *ast.BlockStmt:
		list = n.List
	case *ast.CaseClause:
		list = n.Body
	case *ast.IfStmt:
		if next, ok := n.Else.(*ast.IfStmt); ok && isPacked(next.Init) {
			u.separateElse(n, next)
			return false
		}
	}
	before := len(u.edits)
	for _, s := range list {
		switch s := s.(type) {
		case *ast.IfStmt:
			u.hoist(n, s, s.Init, "if ", s.Cond.Pos())
		case *ast.SwitchStmt:
			rest := s.Body.Pos()
			if s.Tag != nil {
				rest = s.Tag.Pos()
			}
			u.hoist(n, s, s.Init, "switch ", rest)
		case *ast.TypeSwitchStmt:
			u.hoist(n, s, s.Init, "switch ", s.Assign.Pos())
		case *ast.AssignStmt:
			u.split(s)
		}
	}
	return len(u.edits) == before
}

// isPacked reports whether the first statement of a header does more than declare a value or two, or set err.
func isPacked(init ast.Stmt) bool {
	a, assigns := init.(*ast.AssignStmt)
	switch {
	case !assigns:
		return init != nil
	case a.Tok == token.DEFINE:
		return len(a.Rhs) >= 3
	}
	return slices.ContainsFunc(a.Lhs, func(e ast.Expr) bool { return !isNamed(e, "err") && !isNamed(e, "_") })
}

func isNamed(e ast.Node, name string) bool {
	id, ok := e.(*ast.Ident)
	return ok && id.Name == name
}

// separateElse turns "else if A; B {…}" into "else { if A; B {…} }", which the next pass can unpack.
func (u *unpacker) separateElse(first, next *ast.IfStmt) {
	u.replace(first.Body.End(), next.End(), " else {\n"+u.text(next)+"\n}")
}

// hoist puts the first statement of a header before it. What that declares must not be in use elsewhere in the block.
func (u *unpacker) hoist(block ast.Node, s, init ast.Stmt, keyword string, rest token.Pos) {
	if !isPacked(init) {
		return
	}
	if a, ok := init.(*ast.AssignStmt); ok && a.Tok == token.DEFINE {
		for _, declared := range a.Lhs {
			if u.isUsedBeside(block, s, u.text(declared)) {
				u.leave(s)
				return
			}
		}
	}
	between := strings.TrimPrefix(string(u.source[u.offset(init.End()):u.offset(rest)]), ";")
	u.replace(s.Pos(), rest, u.text(init)+strings.TrimSpace(between)+"\n"+keyword)
}

func (u *unpacker) isUsedBeside(block ast.Node, s ast.Stmt, name string) bool {
	if _, outer := u.pkg.Types.Scope().Innermost(s.Pos()).LookupParent(name, s.Pos()); outer != nil {
		return true
	}
	for n := range ast.Preorder(block) {
		if isNamed(n, name) && n.Pos() >= s.End() {
			return true
		}
	}
	return false
}

// split gives each of three or more assignments a line, in an order in which none sees another's result.
func (u *unpacker) split(s *ast.AssignStmt) {
	if len(s.Rhs) < 3 {
		return
	}
	order := u.safeOrder(s)
	if order == nil {
		u.leave(s)
		return
	}
	var lines []string
	end := s.End()
	for _, group := range u.Comments {
		inside := slices.ContainsFunc(s.Rhs, func(e ast.Expr) bool { return e.Pos() < group.Pos() && group.End() < e.End() })
		if !inside && group.Pos() > s.Pos() && u.line(group.Pos()) <= u.line(s.End()) && !u.endsBlock(s) {
			lines = append(lines, u.text(group)) // it is about them all
			end = max(end, group.End())
		}
	}
	for _, i := range order {
		operator := " = "
		if id, ok := s.Lhs[i].(*ast.Ident); ok && id.Name != "_" && u.pkg.TypesInfo.Defs[id] != nil {
			operator = " := "
		}
		lines = append(lines, u.text(s.Lhs[i])+operator+u.text(s.Rhs[i]))
	}
	u.replace(s.Pos(), end, strings.Join(lines, "\n"))
}

// endsBlock reports whether a brace follows on the statement's line.
func (u *unpacker) endsBlock(s ast.Stmt) bool {
	return strings.HasPrefix(string(u.source[u.offset(s.End()):]), " }")
}

// safeOrder returns the order nearest to the written one, or nil if there is none, as for a swap.
func (u *unpacker) safeOrder(s *ast.AssignStmt) (order []int) {
	n := len(s.Lhs)
	values, targets := make([]*effects, n), make([]*effects, n)
	for i := range n {
		values[i], targets[i] = u.ofAssignment(u.pkg.TypesInfo, s.Lhs[i], s.Rhs[i])
	}
	for i := range n {
		for j := range i {
			if values[i].clashes(values[j]) && !(values[i].onlyCalls && values[j].onlyCalls) {
				return nil // Go does not say whether a variable is read before a call beside it, or after
			}
		}
	}
	precedes := func(i, j int) bool {
		return values[i].clashes(targets[j]) || u.hides(s.Lhs[j], s.Rhs[i]) ||
			i < j && (values[i].clashes(values[j]) || targets[i].clashes(targets[j]))
	}
	for len(order) < n {
		next := -1
		for j := n - 1; j >= 0; j-- {
			free := !slices.Contains(order, j)
			for i := range n {
				free = free && (i == j || slices.Contains(order, i) || !precedes(i, j))
			}
			if free {
				next = j
			}
		}
		if next < 0 {
			return nil
		}
		order = append(order, next)
	}
	return order
}

// hides reports whether a target declares a name that a value uses.
func (u *unpacker) hides(target, value ast.Expr) bool {
	id, ok := target.(*ast.Ident)
	if !ok || u.pkg.TypesInfo.Defs[id] == nil {
		return false
	}
	for n := range ast.Preorder(value) {
		if used, ok := n.(*ast.Ident); ok && used.Name == id.Name && hasScope(u.pkg.TypesInfo.Uses[used]) {
			return true
		}
	}
	return false
}

func hasScope(o types.Object) bool { return o != nil && o.Parent() != nil }
