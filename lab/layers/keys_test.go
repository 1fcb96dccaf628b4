package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"testing"
)

// CBOR silently drops both of two fields that have the same key.
func TestNoTwoFieldsShareAKeyOnTheWire(t *testing.T) {
	number := regexp.MustCompile(`cbor:"(\d+),`)
	err := filepath.WalkDir("../../internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(file) != ".go" {
			return err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(syntax) {
			fields, _ := node.(*ast.StructType)
			taken := map[string]bool{}
			for i := 0; fields != nil && i < len(fields.Fields.List); i++ {
				if tag := fields.Fields.List[i].Tag; tag != nil && number.MatchString(tag.Value) {
					key := number.FindStringSubmatch(tag.Value)[1]
					if taken[key] {
						t.Errorf("%s has two fields with the key %s", file, key)
					}
					taken[key] = true
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
