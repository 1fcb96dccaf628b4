package lab_test

import (
	"bufio"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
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
	hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"}
	root := t.TempDir()
	if probe, err := net.Listen("tcp", hosts[1]+":0"); err != nil {
		t.Skip("loopback has only one address here")
	} else {
		probe.Close()
	}
	// The lease's first port is followed by more free ones than six boxes need.
	lease, err := ports.Reserve(root, []string{"first"})
	harness.Must(t, err)
	defer lease.Close()
	_, port, _ := net.SplitHostPort(lease.Addr("first"))
	plan := filepath.Join(root, "plan")
	hostsFile := filepath.Join(root, "hosts")
	harness.Must(t, os.WriteFile(hostsFile, []byte(strings.Join(hosts, "\n")), 0o644))
	exits(t, 0, "plan", dir, "--hosts", hostsFile, "--out", plan, "--first-port", port)

	startFile := filepath.Join(root, "start")
	var folders []string
	var preparing, machines sync.WaitGroup
	for _, host := range hosts {
		folder := filepath.Join(root, host)
		folders = append(folders, folder)
		preparing.Add(1)
		machines.Go(func() {
			output := &awaiting{phrase: "waiting for a start time", said: sync.OnceFunc(preparing.Done)}
			defer output.said() // or a machine that fails early would keep the others waiting
			machine := lab(t, "run", dir, "--plan", plan, "--host", host, "--start-file", startFile, "--linger", "15s", "--out", folder)
			machine.Stdout = output
			machine.Stderr = output
			if machine.Run() != nil {
				t.Errorf("%s ended with %v:\n%s", host, machine.ProcessState, output.text)
			}
		})
	}
	preparing.Wait()
	// The machines need ten seconds' notice.
	harness.Must(t, os.WriteFile(startFile, fmt.Append(nil, time.Now().Add(15*time.Second).Unix()), 0o644))
	machines.Wait()

	out := filepath.Join(root, "whole")
	exits(t, 2, slices.Concat([]string{"merge", dir, "--out", out}, folders[1:])...)
	exits(t, 0, slices.Concat([]string{"merge", dir, "--out", out}, folders)...)
	recompute(t, out, requests)
	summedUpAgrees(t, dir, folders, out)
}

// An awaiting keeps a command's output, and calls said once that has a phrase in it.
type awaiting struct {
	phrase, text string
	said         func()
}

func (a *awaiting) Write(p []byte) (int, error) {
	a.text += string(p)
	if strings.Contains(a.text, a.phrase) {
		a.said()
	}
	return len(p), nil
}
