// Package kinds names the kinds of message between boxes, which have only numbers on the wire.
package kinds

import (
	"cmp"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"strconv"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/transport/peer"
)

// Name is a kind's name, or its number if package peer has no name for it.
func Name(kind peer.Kind) string { return cmp.Or(names()[kind], strconv.Itoa(int(kind))) }

var names = sync.OnceValue(readNames)

func readNames() map[peer.Kind]string {
	files := token.NewFileSet()
	kindType, _ := parser.ParseFile(files, "", "package peer; type Kind uint8", 0)
	parsed := []*ast.File{kindType}
	sources, _ := peer.KindsSource.ReadDir(".") // these were compiled, so they can be read and parsed
	for _, source := range sources {
		text, _ := peer.KindsSource.ReadFile(source.Name())
		file, _ := parser.ParseFile(files, source.Name(), text, 0)
		parsed = append(parsed, file)
	}
	checker := types.Config{Error: func(error) {}} // the rest of the package is missing
	checked, _ := checker.Check("peer", files, parsed, nil)
	names := map[peer.Kind]string{}
	for _, name := range checked.Scope().Names() {
		kind, isConstant := checked.Scope().Lookup(name).(*types.Const)
		if isConstant && strings.HasPrefix(name, "Kind") {
			number, _ := constant.Uint64Val(kind.Val())
			names[peer.Kind(number)] = strings.TrimPrefix(name, "Kind")
		}
	}
	return names
}
