package world

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"strings"

	"harborline.example/tidewater/internal/transport/peer"
)

// kindsSource is internal/transport/peer/kinds.go, which the command puts here as it builds the simulation.
const kindsSource = ""

// kindNames has the name of each kind of message.
func kindNames() map[peer.Kind]string {
	files := token.NewFileSet()
	kinds, err := parser.ParseFile(files, "", kindsSource, 0)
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
