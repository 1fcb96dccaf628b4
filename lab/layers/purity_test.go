package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The rules, and the vocabulary that they import, may use only each other and what is listed below.
// Where names are listed, only those: time for its types, and rand only from a seed.
func TestTheRulesTouchNoNetworkDiskOrClock(t *testing.T) {
	pure := []string{"read/fetch/machine", "custody/rules", "placement/rules", "service/hosting", "read/version", "observe/diagnosis", "frontend/web/site", "frontend/resolve", "object", "roster"}
	allowed := map[string][]string{
		"bytes": nil, "cmp": nil, "container/heap": nil, "encoding/binary": nil, "encoding/hex": nil, "errors": nil, "iter": nil, "maps": nil,
		"math": nil, "math/bits": nil, "net/netip": nil, "regexp": nil, "slices": nil, "sort": nil, "strconv": nil, "strings": nil, "unicode": nil, "unicode/utf8": nil,
		"golang.org/x/mod/semver":        nil,
		"golang.org/x/text/cases":        nil,
		"golang.org/x/text/unicode/norm": nil,
		"lukechampine.com/blake3":        nil,
		"fmt":                            {"Errorf", "Sprint", "Sprintf"},
		"reflect":                        {"DeepEqual"},
		"net/url":                        {"PathEscape", "PathUnescape"},
		"harborline.example/tidewater/internal/frontend/web/rules": nil,
		"math/rand/v2": {"New", "NewPCG", "Rand"},
		"time":         {"Time", "Duration", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
		"harborline.example/tidewater/internal/sys/buffer": {"Ref"},
		"github.com/hashicorp/golang-lru/v2/simplelru":     nil,
	}
	for _, name := range pure {
		allowed["harborline.example/tidewater/internal/"+name] = nil
	}
	for _, name := range pure {
		allowed := maps.Clone(allowed)
		if name == "read/fetch/machine" { // several goroutines keep its tally
			allowed["sync"] = []string{"Map"}
			allowed["sync/atomic"] = []string{"Int64", "Uint64"}
		}
		files, _ := filepath.Glob("../../internal/" + name + "/*.go")
		if len(files) == 0 {
			t.Errorf("there is no package %s", name)
		}
		for _, file := range files {
			if !strings.HasSuffix(file, "_test.go") {
				checkPure(t, file, allowed)
			}
		}
	}
}

func checkPure(t *testing.T, file string, allowed map[string][]string) {
	syntax, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	limited := map[string][]string{}
	for _, spec := range syntax.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		names, ok := allowed[imported]
		if !ok || spec.Name != nil && names != nil {
			t.Errorf("%s may not import %s, or not under another name", file, imported)
		}
		limited[path.Base(strings.TrimSuffix(imported, "/v2"))] = names
	}
	ast.Inspect(syntax, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			t.Errorf("%s starts a goroutine", file)
		case *ast.SelectorExpr:
			if pkg, ok := node.X.(*ast.Ident); ok && limited[pkg.Name] != nil && !slices.Contains(limited[pkg.Name], node.Sel.Name) {
				t.Errorf("%s uses %s.%s", file, pkg.Name, node.Sel.Name)
			}
		}
		return true
	})
}
