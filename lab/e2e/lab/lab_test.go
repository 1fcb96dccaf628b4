package lab_test

import (
	"bufio"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func everyFault() map[int][]string {
	return map[int][]string{
		0:    {"phase,,,,warmup"},
		500:  {"kill,,mall-0,,", "backup,,mall-0,,", "start,,mall-0,,"},
		1000: {"phase,,,,faults", "pause,,arena-1,,"},
		2500: {"resume,,arena-1,,", "corrupt,,dock-1,,2"},
		3000: {"kill,,mall-0,,", "restore,,mall-0,,", "start,,mall-0,,"},
		4000: {"cut,,,,dock"},
		6000: {"heal,,,,", "phase,,,,recovery", "kill,,arena-*,,", "wipe,,arena-0,,"},
		6500: {"start,,arena-*,,"},
	}
}

func TestEveryFaultBreaksNoPromiseAndTheReportFollowsFromTheHistory(t *testing.T) {
	t.Parallel()
	dir, requests := workload(t, 8000, everyFault())
	out := t.TempDir()
	exits(t, 0, "run", dir, "--system", "tidewater", "--out", out)
	recompute(t, out, requests)
	if left, _ := filepath.Glob(filepath.Join(out, "scratch-*")); len(left) > 0 {
		t.Errorf("%v was left behind", left)
	}
}

// recompute works the main figures out again, straight from their definitions.
func recompute(t *testing.T, out string, requests int) {
	rows := history(t, out)
	if len(rows) != requests {
		t.Errorf("the history has %d rows for %d requests", len(rows), requests)
	}
	number := func(row map[string]string, column string) float64 {
		x, _ := strconv.ParseFloat(row[column], 64)
		return x
	}
	var want figures
	var waits []float64
	for _, get := range rows {
		if get["op"] != "get" || get["phase"] == "warmup" || get["outcome"] == "unscored" {
			continue
		}
		want.Reads++
		want.ServedBytes += number(get, "bytes")
		if get["outcome"] != "ok" {
			want.Failed++
			waits = append(waits, math.Inf(1))
			continue
		}
		waits = append(waits, number(get, "wait_ms"))
		if slices.ContainsFunc(rows, func(put map[string]string) bool {
			return put["op"] == "put" && put["outcome"] == "ok" && put["object"] == get["object"] &&
				number(put, "due_ms")+number(put, "finish_ms") <= number(get, "due_ms") && number(put, "version") > number(get, "version")
		}) {
			want.Stale++
		}
	}
	slices.Sort(waits)
	got := total(t, out)
	for percent, reported := range map[int]*float64{50: got.Wait.P50, 99: got.Wait.P99} {
		if wait := waits[(len(waits)*percent+99)/100-1]; reported == nil != math.IsInf(wait, 1) || reported != nil && *reported != wait {
			t.Errorf("p%d is %v by the history, and the report differs", percent, wait)
		}
	}
	want.Wait = got.Wait
	want.IntersiteBytes = got.IntersiteBytes
	if got != want || got.IntersiteBytes == 0 || got.Failed > got.Reads/2 {
		t.Errorf("the report has %+v, and the history %+v", got, want)
	}
}

// running starts the lab, and returns once it has said that it is playing.
func running(t *testing.T, args ...string) (process *os.Process, wait func() (status int, output string)) {
	command := lab(t, args...)
	var stdout strings.Builder
	command.Stdout = &stdout
	progress, err := command.StderrPipe()
	harness.Must(t, err)
	harness.Must(t, command.Start())
	lines := bufio.NewScanner(progress)
	said := ""
	for !strings.Contains(said, "under way") && lines.Scan() {
		said += lines.Text() + "\n"
	}
	return command.Process, func() (int, string) {
		for lines.Scan() {
			said += lines.Text() + "\n"
		}
		command.Wait()
		return command.ProcessState.ExitCode(), said + stdout.String()
	}
}

func TestFloorCopiesThatVanishAreAViolation(t *testing.T) {
	t.Parallel()
	dir, _ := workload(t, 8000, nil)
	out := t.TempDir()
	_, wait := running(t, "run", dir, "--out", out)
	// Every copy of things/n1 goes, so that no quick repair can hide it from a slow audit.
	copies, _ := filepath.Glob(filepath.Join(out, "scratch-*/system/boxes/*/data/floor/*"))
	for _, path := range copies {
		if info, err := os.Stat(path); err == nil && info.Size() == 4001 {
			harness.Must(t, os.Remove(path))
		}
	}
	if status, output := wait(); status != 1 || !strings.Contains(output, "VIOLATION placement: things/n1 ") {
		t.Errorf("the lab exited %d:\n%s", status, output)
	}
}

func TestNothingOutlivesAnInterruptedLab(t *testing.T) {
	t.Parallel()
	dir, _ := workload(t, 120_000, map[int][]string{100: {"pause,,mall-*,,"}})
	out := t.TempDir()
	process, wait := running(t, "run", dir, "--out", out)
	harness.Must(t, process.Signal(os.Interrupt))
	if status, output := wait(); status != 2 {
		t.Errorf("the lab exited %d:\n%s", status, output)
	}
	commands, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), out) {
			t.Errorf("%q is still running", command)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(out, "scratch-*")); len(left) > 0 {
		t.Errorf("%v was left behind", left)
	}
}

func TestAMalformedWorkloadIsRefusedWithItsLine(t *testing.T) {
	t.Parallel()
	dir, _ := workload(t, 100, map[int][]string{20: {"kill,,pier-0,,"}})
	if output := exits(t, 2, "run", dir, "--out", t.TempDir()); !strings.Contains(output, "events.csv:3") {
		t.Errorf("it said %q", output)
	}
}

func TestFourMachinesPlayOneRun(t *testing.T) {
	t.Parallel()
	dir, requests := workload(t, 5000, map[int][]string{1000: {"kill,,dock-1,,"}, 2000: {"start,,dock-1,,", "cut,,,,mall"}, 3000: {"heal,,,,"}})
	folders, machines := startMachines(t, dir, 4, "--linger", "15s")
	for _, machine := range machines {
		harness.Must(t, machine.Wait())
	}

	out := filepath.Join(t.TempDir(), "whole")
	exits(t, 2, slices.Concat([]string{"merge", dir, "--out", out}, folders[1:])...)
	exits(t, 0, slices.Concat([]string{"merge", dir, "--out", out}, folders)...)
	recompute(t, out, requests)
	summedUpAgrees(t, dir, folders, out)
}
