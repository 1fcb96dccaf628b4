package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Package wire bounds what a message grows to, and counts that against its sender. No kind of message may go round it.
func TestWhatOtherBoxesSendIsDecodedOnlyWithinBounds(t *testing.T) {
	mayUseTheLibrary := []string{
		"internal/transport/peer/wire",
		"internal/auth/access",   // what the ledger has committed
		"internal/service/guest", // what this box's own workers say
	}
	for _, file := range filesEndingIn(t, ".go") {
		folder, _ := filepath.Rel(repository, filepath.Dir(file))
		if strings.HasSuffix(file, "_test.go") || isScaffolding(folder) || slices.Contains(mayUseTheLibrary, folder) {
			continue
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, advice := range unboundedDecoding(syntax) {
			t.Errorf("%s: %s", file, advice)
		}
	}
}

func unboundedDecoding(file *ast.File) (advice []string) {
	messages := map[string]bool{} // the names of parameters that are a peer.Message
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.Field:
			for _, name := range node.Names {
				messages[name.Name] = messages[name.Name] || types.ExprString(node.Type) == "peer.Message"
			}
		case *ast.SelectorExpr:
			name := types.ExprString(node)
			if strings.HasPrefix(name, "cbor.Unmarshal") || strings.HasPrefix(name, "cbor.Dec") || name == "cbor.NewDecoder" {
				advice = append(advice, name+" has no bound: use package wire")
			}
		case *ast.CallExpr:
			function := types.ExprString(node.Fun)
			if !strings.HasPrefix(function, "wire.Decode") {
				continue
			}
			owner, isBody := strings.CutSuffix(types.ExprString(node.Args[0]), ".Body")
			if isBody && messages[owner] {
				advice = append(advice, function+" counts nothing against the sender: use wire.Question")
			} else if isBody && strings.HasPrefix(function, "wire.DecodeOwn") {
				advice = append(advice, function+" has no bound: use wire.Decode")
			}
		}
	}
	return advice
}
