// Package layers has only tests, which keep the tree in the shape that docs/ARCHITECTURE.md describes.
package layers

import (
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

// layerOf gives a folder's row, counting from the top. A folder that isn't listed shares its parent's.
func layerOf(folder string) int {
	rows := []string{
		"cmd",
		"lab",
		"devnet",
		"cli",
		"box",
		"frontend",
		"httpd",
		"upgrade",
		"observe",
		"service",
		"read",
		"placement",
		"custody",
		"ledger",
		"transport",
		"auth",
		// From here down: each folder's shared types, and the tools that go with them.
		"httpd/reply read/admission",
		"api",
		"auth/access",
		"custody/store",
		"placement/rules custody/rules",
		"transport/peer transport/budget transport/liveness object roster sys",
		"client examples",
	}
	for folder = strings.TrimPrefix(folder, "internal/"); folder != "."; folder = path.Dir(folder) {
		if i := slices.IndexFunc(rows, func(row string) bool { return slices.Contains(strings.Fields(row), folder) }); i >= 0 {
			return i
		}
	}
	return -1
}

// isScaffolding reports whether a folder is for tests only, as peertest and the simulation are.
func isScaffolding(folder string) bool {
	return strings.HasSuffix(folder, "test") || strings.HasPrefix(folder, "lab/") && !strings.HasPrefix(folder, "lab/bench")
}

// eachImport visits the module's imports of its own packages, outside test files.
func eachImport(t *testing.T, visit func(file, imported string)) {
	const root = "../.."
	for _, top := range []string{"client", "cmd", "examples", "internal", "lab"} {
		err := fs.WalkDir(os.DirFS(root), top, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/") {
				return err
			}
			syntax, err := parser.ParseFile(token.NewFileSet(), path.Join(root, file), nil, parser.ImportsOnly)
			if err != nil {
				return err
			}
			for _, spec := range syntax.Imports {
				imported, _ := strconv.Unquote(spec.Path.Value)
				if folder, ours := strings.CutPrefix(imported, "harborline.example/tidewater/"); ours {
					visit(file, folder)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	eachImport(t, func(file, imported string) {
		if from, to := layerOf(path.Dir(file)), layerOf(imported); from < 0 || to < 0 {
			t.Errorf("%s imports %s, and one of them has no layer yet", file, imported)
		} else if to < from {
			t.Errorf("%s imports %s, which is above it", file, imported)
		}
	})
}

func TestTheProductImportsNoScaffolding(t *testing.T) {
	eachImport(t, func(file, imported string) {
		if isScaffolding(imported) && !isScaffolding(path.Dir(file)) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}
