package world

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"runtime"
	"strings"

	"harborline.example/tidewater/internal/transport/peer"
)

// kindNames reads the names of the kinds of message from their source, which is there since the command has just built itself.
func kindNames() map[peer.Kind]string {
	_, here, _, _ := runtime.Caller(0)
	files := token.NewFileSet()
	kinds, err := parser.ParseFile(files, filepath.Join(here, "../../../../internal/transport/peer/kinds.go"), nil, 0)
	if err != nil {
		return nil
	}
	kindType, _ := parser.ParseFile(files, "", "package peer; type Kind uint8", 0)
	checker := types.Config{Error: func(error) {}} // the rest of the package is missing
	checked, _ := checker.Check("peer", files, []*ast.File{kinds, kindType}, nil)
	names := map[peer.Kind]string{}
	for _, name := range checked.Scope().Names() {
		kind, isConstant := checked.Scope().Lookup(name).(*types.Const)
		if isConstant {
			number, _ := constant.Uint64Val(kind.Val())
			names[peer.Kind(number)] = strings.TrimPrefix(name, "Kind")
		}
	}
	return names
}
