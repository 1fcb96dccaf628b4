// These tests run tidewater-lab as a user would, on real processes.
package lab_test

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var building sync.Mutex

// lab is a command for tidewater-lab, which lies beside the tidewater that it is to find.
func lab(t *testing.T, args ...string) *exec.Cmd {
	path := filepath.Join(filepath.Dir(harness.Binary(t)), "tidewater-lab")
	building.Lock()
	defer building.Unlock()
	if _, err := os.Stat(path); err != nil {
		if out, err := exec.Command("go", "build", "-o", path, "harborline.example/tidewater/cmd/tidewater-lab").CombinedOutput(); err != nil {
			t.Fatalf("building tidewater-lab: %v\n%s", err, out)
		}
	}
	return exec.CommandContext(t.Context(), path, args...)
}

// exits runs the lab, insists on its exit status, and returns its output.
func exits(t *testing.T, want int, args ...string) string {
	t.Helper()
	command := lab(t, args...)
	output, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != want {
		t.Errorf("tidewater-lab %s exited %d, want %d:\n%s", strings.Join(args, " "), got, want, output)
	}
	return string(output)
}

// workload writes three sites of two boxes, with twelve objects, and reads and puts
// every 20 ms until lastMs. Each of the other events is slipped in at its time.
func workload(t *testing.T, lastMs int, others map[int][]string) (dir string, requests int) {
	sites := []string{"dock", "mall", "arena"}
	objects := "name,bytes,site\n"
	events := "ms,op,client,box,object,arg\n"
	for i := range 12 {
		objects += fmt.Sprintf("things/n%d,%d,%s\n", i, 1+i*i*4000, sites[i%3])
	}
	for ms := 0; ms <= lastMs; ms += 20 {
		for _, event := range others[ms] {
			events += fmt.Sprintf("%d,%s\n", ms, event)
		}
		i := ms / 20
		op := "get"
		arg := ""
		if i%11 == 10 {
			op = "put"
			arg = fmt.Sprint(1000 + i*997%400_000)
		} else if i%7 == 6 {
			arg = "900-70000"
		}
		events += fmt.Sprintf("%d,%s,%d,%s-%d,things/n%d,%s\n", ms, op, i%5, sites[i%3], i/3%2, i*5%13, arg)
		requests++
	}
	dir = t.TempDir()
	for name, text := range map[string]string{
		"sites.csv":   "site,boxes,uplink_mbit,box_mbit,disk_mb\ndock,2,200,1000,60\nmall,2,1000,1000,60\narena,2,1000,1000,60\n",
		"rtt.csv":     "a,b,rtt_ms\ndock,dock,2\nmall,mall,2\narena,arena,2\ndock,mall,10\ndock,arena,30\nmall,arena,20\n",
		"objects.csv": objects,
		"events.csv":  events,
	} {
		harness.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	return dir, requests
}

// history reads a run's history with none of the lab's code.
func history(t *testing.T, dir string) (rows []map[string]string) {
	zipped, err := os.ReadFile(filepath.Join(dir, "history.csv.gz"))
	harness.Must(t, err)
	text, err := gzip.NewReader(bytes.NewReader(zipped))
	harness.Must(t, err)
	table, err := csv.NewReader(text).ReadAll()
	harness.Must(t, err)
	if header := strings.Join(table[0], ","); header != "due_ms,op,client,box,object,range,phase,answered_by,outcome,version,bytes,wait_ms,finish_ms" {
		t.Fatalf("the history's header is %s", header)
	}
	for _, fields := range table[1:] {
		row := map[string]string{}
		for i, column := range table[0] {
			row[column] = fields[i]
		}
		rows = append(rows, row)
	}
	return rows
}

type figures struct {
	Reads, Failed, Stale int
	Wait                 struct{ P50, P99 *float64 } `json:"wait_ms"`
	ServedBytes          float64                     `json:"served_bytes"`
	IntersiteBytes       float64                     `json:"intersite_bytes"`
}

func total(t *testing.T, dir string) figures {
	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	harness.Must(t, err)
	var report struct{ Total figures }
	harness.Must(t, json.Unmarshal(text, &report))
	return report.Total
}
