package lab_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/lab/harness"
)

// sumUp does on each machine what `sum` is for, and then takes its reads away.
func sumUp(t *testing.T, dir string, folders []string) {
	for _, folder := range folders {
		exits(t, 0, slices.Concat([]string{"sum", dir, folder}, folders)...)
		harness.Must(t, os.Remove(filepath.Join(folder, "details.csv.gz")))
	}
}

type verdict struct {
	Violations, Gaps []string
	Failures         any
	Boxes            []struct {
		Messages float64
		AnonMB   float64 `json:"anon_mb"`
	}
}

func verdictIn(t *testing.T, dir string) (v verdict) {
	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	harness.Must(t, err)
	harness.Must(t, json.Unmarshal(text, &v))
	return v
}

// summedUpAgrees holds the report from the machines' summaries against the one in whole, which was made from all of their reads.
func summedUpAgrees(t *testing.T, dir string, folders []string, whole string) {
	sumUp(t, dir, folders)
	summed := t.TempDir()
	exits(t, 0, slices.Concat([]string{"merge", dir, "--out", summed}, folders)...)
	if got, want := verdictIn(t, summed), verdictIn(t, whole); !reflect.DeepEqual(got, want) {
		t.Errorf("the summaries give %+v, and the reads %+v", got, want)
	}
	got := total(t, summed)
	want := total(t, whole)
	if *got.Wait.P50 < *want.Wait.P50 || *got.Wait.P50 > 1.016**want.Wait.P50 {
		t.Errorf("the summaries give a median of %v ms, and the reads %v", *got.Wait.P50, *want.Wait.P50)
	}
	got.Wait = want.Wait
	if got != want {
		t.Errorf("the summaries give %+v, and the reads %+v", got, want)
	}
}

// startMachines plans a workload for so many machines, each an address of loopback, and starts them.
func startMachines(t *testing.T, dir string, count int, flags ...string) (folders []string, machines []*exec.Cmd) {
	var hosts []string
	for i := range count {
		hosts = append(hosts, fmt.Sprint("127.0.0.", i+1))
	}
	probe, err := net.Listen("tcp", hosts[1]+":0")
	if err != nil {
		t.Skip("loopback has only one address here")
	}
	probe.Close()
	root := t.TempDir()
	// The lease's first port is followed by more free ones than six boxes need.
	lease, err := ports.Reserve(root, []string{"first"})
	harness.Must(t, err)
	t.Cleanup(func() { lease.Close() })
	_, port, _ := net.SplitHostPort(lease.Addr("first"))
	meetingPort, _ := strconv.Atoi(port)
	plan := filepath.Join(root, "plan")
	hostsFile := filepath.Join(root, "hosts")
	harness.Must(t, os.WriteFile(hostsFile, []byte(strings.Join(hosts, "\n")), 0o644))
	exits(t, 0, "plan", dir, "--hosts", hostsFile, "--out", plan, "--first-port", fmt.Sprint(meetingPort+1))
	for _, host := range hosts {
		folder := filepath.Join(root, host)
		args := []string{"run", dir, "--plan", plan, "--host", host, "--meet", hosts[0] + ":" + port, "--out", folder}
		machine := lab(t, append(args, flags...)...)
		machine.Stderr = t.Output()
		harness.Must(t, machine.Start())
		folders = append(folders, folder)
		machines = append(machines, machine)
	}
	return folders, machines
}

func TestARunThatCanPublishNothingStopsItselfAndLeavesProfilesAndAReport(t *testing.T) {
	t.Parallel()
	kills := []string{"kill,,dock-0,,", "kill,,mall-0,,", "kill,,arena-0,,", "kill,,arena-1,,"}
	dir, requests := workload(t, 600_000, map[int][]string{1000: kills})
	folders, machines := startMachines(t, dir, 2, "--profile-boxes", "trusted")
	for _, machine := range machines {
		harness.Must(t, machine.Wait())
	}
	out := t.TempDir()
	merge := lab(t, slices.Concat([]string{"merge", dir, "--out", out}, folders)...)
	output, err := merge.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "because the network collapsed") {
		t.Errorf("the merge ended with %v:\n%s", err, output)
	}
	if reads := total(t, out).Reads; reads == 0 || reads > requests/2 {
		t.Errorf("%d of %d requests were read", reads, requests)
	}
	profiles, _ := filepath.Glob(filepath.Join(folders[0], "..", "*", "profiles", "collapse-cpu-*"))
	if len(profiles) != 2 {
		t.Errorf("two boxes were running, and the profiles are %q", profiles)
	}
}

func TestMachinesMeetAndOneThatIsKilledLeavesARecordThatCanBeJudged(t *testing.T) {
	t.Parallel()
	dir, _ := workload(t, 12_000, nil)
	folders, machines := startMachines(t, dir, 3, "--linger", "1s", "--meet-within", "3s",
		"--profile-boxes", "dock-0,dock-1,mall-0,mall-1,arena-0,arena-1", "--profile-at", "0s")
	root := filepath.Dir(folders[0])
	harness.Within(t, 2*time.Minute, "the last machine saves its record so far", func() error {
		_, err := os.Stat(filepath.Join(folders[2], "timeline.json"))
		return err
	})
	harness.Must(t, machines[2].Process.Kill())
	machines[2].Wait()
	harness.Must(t, machines[0].Wait())
	harness.Must(t, machines[1].Wait())

	sumUp(t, dir, folders)
	out := filepath.Join(root, "whole")
	output := exits(t, 0, slices.Concat([]string{"merge", dir, "--out", out}, folders)...)
	got := verdictIn(t, out)
	if len(got.Gaps) != 1 || !strings.Contains(output, "INCOMPLETE") || strings.Contains(output, "No promise was broken") {
		t.Errorf("the merge does not say that one record is incomplete:\n%s", output)
	}
	if len(got.Boxes) < 4 || got.Boxes[3].AnonMB == 0 || got.Boxes[0].Messages == 0 {
		t.Errorf("the boxes spent %+v", got.Boxes)
	}
	profiles, _ := filepath.Glob(filepath.Join(root, "*", "profiles", "0s-[ch]*.pprof"))
	if len(profiles) != 8 {
		t.Errorf("four surviving boxes were to be profiled, and there are %q", profiles)
	}
}
