package workload_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/bench/workload"
)

// folder writes a good workload, with the rows given added to one of its files.
func folder(t *testing.T, file, rows string) string {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"sites.csv":   "site,boxes,uplink_mbit,box_mbit,disk_mb\nold-town,2,100,1000,40\nquay,1,2.5,1000,40\n",
		"rtt.csv":     "a,b,rtt_ms\nold-town,old-town,2\nquay,old-town,7.5\nquay,quay,2\n",
		"objects.csv": "name,bytes,site\n\"maps/a,b c\",1000,quay\n",
		"events.csv":  "ms,op,client,box,object,arg\n0,phase,,,,warmup\n1.5,get,-4,old-town-1,maps/a,0-9\n10,kill,,old-town-*,,\n",
	} {
		if name == file {
			text += rows
		}
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func load(t *testing.T, dir string) (*workload.Workload, []workload.Event) {
	w, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	var events []workload.Event
	for event, err := range w.Events {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, event)
	}
	return w, events
}

func TestAWorkloadSurvivesBeingWrittenAndZipped(t *testing.T) {
	first, events := load(t, folder(t, "", ""))
	dir := t.TempDir()
	if err := first.Write(dir); err != nil {
		t.Fatal(err)
	}
	second, again := load(t, dir)
	first.Events = nil
	second.Events = nil
	if !reflect.DeepEqual(first, second) || !slices.Equal(events, again) || len(events) != 3 {
		t.Errorf("wrote %+v %+v\nread  %+v %+v", first, events, second, again)
	}
	if got := first.Targets(events[2].Box); !slices.Equal(got, []string{"old-town-0", "old-town-1"}) {
		t.Errorf("old-town-* stands for %v", got)
	}
}

func TestAMalformedRowIsRefusedByFileAndLine(t *testing.T) {
	for _, c := range []struct{ rows, want string }{
		{"quay,1,1,1,1", "sites.csv:4: site \"quay\" is listed twice"},
		{"pier,0,1,1,1", "sites.csv:4: boxes"},
		{"pier,1,NaN,1,1", "sites.csv:4: uplink_mbit"},
		{"pier,1,1,1", "sites.csv:4: found 4 columns"},
		{"old-town,quay,3", "rtt.csv:5: the pair"},
		{"quay,pier,3", "rtt.csv:5: site \"pier\""},
		{"nokey,5,quay", "objects.csv:3: an object's name"},
		{"a/b,-5,quay", "objects.csv:3: bytes"},
		{"a/\"b,5,quay", "objects.csv:3: bare \""},
		{"9,heal,,,,", "events.csv:5: events must be sorted"},
		{"\n\n20,dance,,,,", "events.csv:7: unknown op"},
		{"20,get,1,quay-1,a/b,", "events.csv:5: no site"},
		{"20,get,1,quay-*,a/b,", "events.csv:5: no site"},
		{"20,get,,quay-0,a/b,", "events.csv:5: client"},
		{"20,get,1,quay-0,a/b,9-3", "events.csv:5: a get's arg"},
		{"20,put,1,quay-0,a/b,", "events.csv:5: a put's arg"},
		{"20,cut,,,,quay+pier", "events.csv:5: site \"pier\""},
		{"20,wipe,,quay-0,,", "events.csv:5: wipe needs a killed box"},
		{"20,restore,,old-town-0,,", "events.csv:5: old-town-0 has no backup"},
	} {
		file, _, _ := strings.Cut(c.want, ":")
		if _, err := workload.Load(folder(t, file, c.rows+"\n")); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.rows, err, c.want)
		}
	}
}

func TestAMissingRoundTripIsNamed(t *testing.T) {
	_, err := workload.Load(folder(t, "sites.csv", "pier,1,1,1,1\n"))
	if err == nil || !strings.Contains(err.Error(), "rtt.csv:4: the file ends with no row for old-town,pier") {
		t.Errorf("got %v", err)
	}
}
