package layers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/zip"
)

func read(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestGoInstallTakesTheModule(t *testing.T) {
	module, err := modfile.Parse("go.mod", read(t, "../../go.mod"), nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(module.Replace)+len(module.Exclude) > 0 {
		t.Error("go install refuses a go.mod with a replace or an exclude line")
	}
	for _, required := range module.Require {
		if strings.HasPrefix(required.Mod.Path, module.Module.Mod.Path) {
			t.Errorf("go.mod requires %s, which is there to be fetched only once it has been tagged", required.Mod.Path)
		}
	}
	for _, folder := range []string{"cmd", "deploy", "docs", "examples", "internal", "journal", "lab"} {
		checked, _ := zip.CheckDir(filepath.Join("../..", folder)) // the error is that of the list below
		for _, file := range checked.Invalid {
			t.Errorf("no module may have this file: %v", file)
		}
	}
}

func TestTheCopyOfTheClientIsUpToDate(t *testing.T) {
	const advice = "edit only client/, and run: go generate ./internal/client"
	sources, _ := filepath.Glob("../../client/*.go") // the patterns are well formed
	copies, _ := filepath.Glob("../../internal/client/copy_*.go")
	wanted := 0
	for _, source := range sources {
		name := filepath.Base(source)
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		wanted++
		copied, _ := os.ReadFile("../../internal/client/copy_" + name) // a missing one differs
		if string(copied) != fmt.Sprintf("// Code generated from client/%s. DO NOT EDIT.\n\n%s", name, read(t, source)) {
			t.Errorf("the copy of client/%s differs; %s", name, advice)
		}
	}
	if wanted == 0 || len(copies) != wanted {
		t.Errorf("the client has %d files, and its copy %d; %s", wanted, len(copies), advice)
	}
}
