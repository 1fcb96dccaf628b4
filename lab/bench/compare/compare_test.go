package compare

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// fakeLab logs its system and flags, and leaves a report. "flawed" breaks a promise, and "missing" can't run.
func fakeLab(t *testing.T) (lab, log string) {
	dir := t.TempDir()
	lab = filepath.Join(dir, "lab")
	log = filepath.Join(dir, "log")
	script := `#!/bin/sh
echo $4$7 >>` + log + `
[ $4 = missing ] && exit 2
echo {} >$6/report.json
[ $4 != flawed ]
`
	if err := os.WriteFile(lab, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	return lab, log
}

func TestContendersAlternateAndFinishedRunsAreKept(t *testing.T) {
	lab, log := fakeLab(t)
	plan := Plan{Lab: lab, Workloads: []string{"rush"}, Out: t.TempDir(), Progress: io.Discard,
		Contenders: []Contender{{Label: "a", System: "sound", Flags: []string{"-x"}}, {Label: "b", System: "flawed"}}}
	for _, plan.Runs = range []int{3, 4} {
		if dirs, err := plan.Play(t.Context()); err != nil || len(dirs) != 2*plan.Runs {
			t.Fatalf("got %v, %v", dirs, err)
		}
	}
	played, _ := os.ReadFile(log)
	if got, want := strings.Join(strings.Fields(string(played)), " "), "sound-x flawed flawed sound-x sound-x flawed flawed sound-x"; got != want {
		t.Errorf("played %s, not %s", got, want)
	}
}

func TestWhatCannotBeCompared(t *testing.T) {
	lab, _ := fakeLab(t)
	sound := Contender{Label: "a", System: "sound"}
	for why, plan := range map[string]Plan{
		"too few runs":        {Runs: 2, Contenders: []Contender{sound}},
		"a label given twice": {Runs: 3, Contenders: []Contender{sound, sound}},
		"a missing system":    {Runs: 3, Contenders: []Contender{{Label: "a", System: "missing"}}},
	} {
		plan.Lab = lab
		plan.Workloads = []string{"rush"}
		plan.Out = t.TempDir()
		plan.Progress = io.Discard
		if _, err := plan.Play(t.Context()); err == nil {
			t.Errorf("%s was accepted", why)
		}
	}
}

func TestABuildIsASystemWithFlags(t *testing.T) {
	got, err := ParseContender("old=tidewater --binary=./old")
	if want := (Contender{Label: "old", System: "tidewater", Flags: []string{"--binary=./old"}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
