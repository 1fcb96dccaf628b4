package layers

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	// maxUnkeyedFields is the size of the largest struct whose literals may omit the fields' names: a pair.
	maxUnkeyedFields = 2
	// maxParameters is the most that a function may take. One that needs more wants a struct.
	maxParameters = 7
)

// All the Go in the repository has one statement to a line.
func TestCodeIsNotPacked(t *testing.T) {
	err := fs.WalkDir(os.DirFS(repository), ".", func(folder string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		hidden := folder != "." && strings.HasPrefix(entry.Name(), ".")
		if hidden || entry.Name() == "testdata" || entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		positions := token.NewFileSet()
		for _, files := range parsePackages(t, positions, repository, folder) {
			for _, found := range findPacking(positions, files) {
				t.Errorf("%s: %s", positions.Position(found.at), found.advice)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestPackingIsToldFromIdiom(t *testing.T) {
	packed := []string{
		"if n = f(); n > 0 {}",
		"if n++; n > 0 {}",
		"if f(); ok {}",
		"if m := f(); ok { n = m }",
		"if m := f(); p.m > 0 { n = m }",
		"if ok {} else if n--; ok {}",
		"if m, k := f(), f(); m > 0 { n = k }",
		"switch n = f(); n {}",
		"n, ok = 1, true",
		"defer func() { f(); g() }()",
		"m, k := 1, 2",
		"p.a, p.b = p.b, 0",
		"var m, k = 1, 2",
		"_ = triple{1, 2, 3}",
		"_ = []*triple{{1, 2, 3}}",
		"imported.Call(triple{1, 2, 3})",
		"_ = func(a, b, c, d int, e, f, g, h bool) {}",
	}
	idiomatic := []string{
		"if err := g(); err != nil {}",
		"if v, ok := table[1]; ok { n = v }",
		"if got, want := f(), 1; got != want {}",
		"switch m := f(); { case m > 0: }",
		"for i, j := 0, 9; i < j; i, j = i+1, j-1 {}",
		"p.a, p.b = p.b, p.a",
		"n, ok = two()",
		"defer func() { f() }()",
		"_ = pair{1, 2}",
		"_ = triple{a: 1, b: 2, c: 3}",
		"_ = list{1, 2, 3}",
		"_ = func(a, b, c, d int, e, f, g bool) {}",
	}
	for _, statement := range packed {
		if found := findPackingIn(t, statement); len(found) != 1 {
			t.Errorf("%s: %d findings, want 1", statement, len(found))
		}
	}
	for _, statement := range idiomatic {
		if found := findPackingIn(t, statement); len(found) != 0 {
			t.Errorf("%s: %s", statement, found[0].advice)
		}
	}
}

func findPackingIn(t *testing.T, statement string) []finding {
	const source = `package p
		import "imported"
		type pair struct{ a, b int }
		type triple struct{ a, b, c int }
		type list []int
		func _() { %s }`
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "p.go", fmt.Sprintf(source, statement), 0)
	if err != nil {
		t.Fatal(err)
	}
	return findPacking(positions, []*ast.File{file})
}

// parsePackages parses a folder's Go files, whatever their build tags, and groups them by package name.
func parsePackages(t *testing.T, positions *token.FileSet, root, folder string) map[string][]*ast.File {
	names, err := fs.Glob(os.DirFS(root), path.Join(folder, "*.go"))
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string][]*ast.File{}
	for _, name := range names {
		source, err := os.ReadFile(filepath.Join(root, name))
		if err != nil {
			t.Fatal(err)
		}
		file, err := parser.ParseFile(positions, name, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		packages[file.Name.Name] = append(packages[file.Name.Name], file)
	}
	return packages
}

type finding struct {
	at     token.Pos
	advice string
}

// packingCheck walks one package.
type packingCheck struct {
	positions *token.FileSet
	types     *types.Info
	// inHeader holds the statements in the headers of ifs, switches and fors, which have rules of their own.
	inHeader map[ast.Stmt]bool
	findings []finding
}

func findPacking(positions *token.FileSet, files []*ast.File) []finding {
	c := packingCheck{
		positions: positions,
		types:     &types.Info{Types: map[ast.Expr]types.TypeAndValue{}},
		inHeader:  map[ast.Stmt]bool{},
	}
	// Imports are left unresolved, and the errors that follow are ignored, so that nothing need be compiled.
	// Only the package's own structs matter here: go vet refuses unkeyed literals of imported ones.
	lenient := types.Config{Error: func(error) {}}
	_, _ = lenient.Check("", positions, files, c.types)
	for _, file := range files {
		ast.Inspect(file, c.visit)
	}
	slices.SortFunc(c.findings, func(a, b finding) int { return cmp.Compare(a.at, b.at) })
	return c.findings
}

func (c *packingCheck) visit(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.BlockStmt:
		c.checkLines(node.List)
	case *ast.IfStmt:
		c.checkHeader(node.Init, []ast.Expr{node.Cond})
	case *ast.SwitchStmt:
		c.checkHeader(node.Init, conditionsOf(node))
	case *ast.ForStmt:
		c.inHeader[node.Init] = true
		c.inHeader[node.Post] = true
	case *ast.AssignStmt:
		if len(node.Rhs) > 1 && !c.inHeader[node] && !isSimultaneous(node) {
			c.report(node, "several assignments in one statement: give each a line")
		}
	case *ast.ValueSpec:
		if len(node.Values) > 1 {
			c.report(node, "several values in one declaration: give each a line")
		}
	case *ast.CompositeLit:
		if c.isUnkeyedStruct(node) && len(node.Elts) > maxUnkeyedFields {
			c.report(node, "unkeyed struct literal: name the fields")
		}
	case *ast.FuncType:
		if node.Params.NumFields() > maxParameters {
			c.report(node, "too many parameters: group them in a struct")
		}
	}
	return true
}

func (c *packingCheck) report(node ast.Node, advice string) {
	c.findings = append(c.findings, finding{node.Pos(), advice})
}

func (c *packingCheck) checkLines(statements []ast.Stmt) {
	for i := 1; i < len(statements); i++ {
		if c.positions.Position(statements[i-1].End()).Line == c.positions.Position(statements[i].Pos()).Line {
			c.report(statements[i], "several statements on one line: give each its own")
		}
	}
}

func (c *packingCheck) checkHeader(init ast.Stmt, conditions []ast.Expr) {
	if init == nil {
		return
	}
	c.inHeader[init] = true
	if !declaresWhatIsTested(init, conditions) {
		c.report(init, "statement hidden in an if or a switch: put it on the line before")
	}
}

func (c *packingCheck) isUnkeyedStruct(literal *ast.CompositeLit) bool {
	typ := c.types.TypeOf(literal)
	if typ == nil || len(literal.Elts) == 0 {
		return false
	}
	if pointer, ok := typ.Underlying().(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	_, isStruct := typ.Underlying().(*types.Struct)
	_, isKeyed := literal.Elts[0].(*ast.KeyValueExpr)
	return isStruct && !isKeyed
}

// declaresWhatIsTested reports whether init is a declaration, and the conditions test every value in it.
// Of a call's several results, one is enough.
func declaresWhatIsTested(init ast.Stmt, conditions []ast.Expr) bool {
	declaration, ok := init.(*ast.AssignStmt)
	if !ok || declaration.Tok != token.DEFINE {
		return false
	}
	tested := 0
	for _, name := range declaration.Lhs {
		if mentions(conditions, name) {
			tested++
		}
	}
	return tested >= len(declaration.Rhs)
}

// isSimultaneous reports whether a later value reads an earlier target, as in a swap, so that it can't be split.
func isSimultaneous(assignment *ast.AssignStmt) bool {
	for i, target := range assignment.Lhs {
		if mentions(assignment.Rhs[i+1:], target) {
			return true
		}
	}
	return false
}

func conditionsOf(statement *ast.SwitchStmt) []ast.Expr {
	if statement.Tag != nil {
		return []ast.Expr{statement.Tag}
	}
	var conditions []ast.Expr
	for _, clause := range statement.Body.List {
		conditions = append(conditions, clause.(*ast.CaseClause).List...)
	}
	return conditions
}

// mentions reports whether wanted is spelled out in any of the expressions, other than as a field's name.
func mentions(expressions []ast.Expr, wanted ast.Expr) bool {
	spelling := types.ExprString(wanted)
	fieldNames := map[ast.Node]bool{}
	for _, expression := range expressions {
		for node := range ast.Preorder(expression) {
			if selector, ok := node.(*ast.SelectorExpr); ok {
				fieldNames[selector.Sel] = true
			}
			if part, ok := node.(ast.Expr); ok && !fieldNames[node] && types.ExprString(part) == spelling {
				return true
			}
		}
	}
	return false
}
