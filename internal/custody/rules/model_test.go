package rules_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each model is searched exhaustively as it stands, and then with each safeguard taken out.
func TestSpinProvesTheRuleAndBreaksEachWeakerOne(t *testing.T) {
	checkModel(t, "custody.pml", "COUNT_THEN_DELETE", "COUNT_FIRST", "NO_REREAD", "NO_SITES")
}

func TestSpinProvesThatAMoveHidesNoCopyAndBreaksEachWeakerOne(t *testing.T) {
	checkModel(t, "move.pml", "UNNAMED_WITNESS", "NO_WAIT", "RESIGNING_WITNESS", "RESIGN_FIRST")
}

func checkModel(t *testing.T, file string, weakerRules ...string) {
	t.Parallel()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") != "true" {
			t.Skipf("%s is not installed", tool)
		}
	}
	model, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, variant := range append(weakerRules, "AS_BUILT") {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			// Breadth first: it needs no depth limit, and its counterexample is a shortest one.
			spin := exec.CommandContext(t.Context(), "spin", "-D"+variant, "-run", "-bfs", "-O1", "-DSAFETY", "-DNOREDUCE", file)
			spin.Dir = t.TempDir()
			if err := os.WriteFile(filepath.Join(spin.Dir, file), model, 0o644); err != nil {
				t.Fatal(err)
			}
			output, _ := spin.CombinedOutput()
			report := string(output)
			proved := strings.Contains(report, "errors: 0") && !strings.Contains(report, "Search not completed")
			broken := strings.Contains(report, "pan:1: assertion violated")
			if want := variant == "AS_BUILT"; proved != want || broken == want {
				t.Fatal(report)
			}
			t.Log(regexp.MustCompile(`depth reached \d+|\S+ states, stored`).FindAllString(report, -1))
		})
	}
}
