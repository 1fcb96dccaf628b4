package rules_test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Each model is searched exhaustively as it stands, and then with each safeguard taken out.
func TestSpinProvesTheRuleAndBreaksEachWeakerOne(t *testing.T) {
	checkModel(t, "custody.pml", map[string]string{"COUNT_THEN_DELETE": "", "COUNT_FIRST": "", "NO_REREAD": "", "NO_SITES": ""})
}

func TestSpinProvesThatAMoveHidesNoCopyAndBreaksEachWeakerOne(t *testing.T) {
	checkModel(t, "move.pml", map[string]string{
		"EMPTY_WITNESS":   "floor_whole",
		"NO_STEP_BACK":    "floor_whole",
		"UNNAMED_WITNESS": "all_named",
		"VACATE_FIRST":    "all_named",
		"LATE_VACATION":   "all_named",
		"NO_WAIT":         "readers_know_them",
	})
}

func TestSpinProvesThatNoProofDeletesASavedVersionAndNoAdoptionRepeatsOneAndBreaksEachWeakerRule(t *testing.T) {
	const deleted = "nothing_saved_is_deleted"
	const repeated = "one_record_at_most"
	checkModel(t, "absence.pml", map[string]string{
		"ANY_HISTORY":     deleted,
		"NO_WAIT":         deleted,
		"ANY_TENURE":      deleted,
		"TIMER":           deleted,
		"ABSENCE_FIRST":   deleted,
		"NO_RECHECK":      deleted,
		"FORGET_ADOPTION": repeated,
		"LATE_COMMIT":     repeated,
		"BLIND_ADOPTION":  repeated,
		"LATE_ADOPTION":   repeated,
	})
}

func TestSpinProvesThatTrustedBoxesKeepTwoSitesAndBreaksEachWeakerRule(t *testing.T) {
	checkModel(t, "kept.pml", map[string]string{
		"NO_STEP_BACK":      "",
		"LEAVING_WITNESS":   "",
		"NO_SITES":          "",
		"NO_RETAIN":         "",
		"NAMES_SUFFICE":     "",
		"NO_RENEWAL":        "",
		"CHECK_THEN_DELETE": "",
	})
}

// checkModel takes the name of the promise that each weaker rule must break, or "" if the model has only one.
func checkModel(t *testing.T, file string, breaks map[string]string) {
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
	for _, variant := range append(slices.Sorted(maps.Keys(breaks)), "AS_BUILT") {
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
			broken := strings.Contains(report, "pan:1: assertion violated "+breaks[variant])
			if want := variant == "AS_BUILT"; proved != want || broken == want {
				t.Fatal(report)
			}
			t.Log(regexp.MustCompile(`depth reached \d+|\S+ states, stored`).FindAllString(report, -1))
		})
	}
}
