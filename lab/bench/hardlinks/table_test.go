package hardlinks

import (
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestTheWorkloadLoadsWithItsHardshipsAndReadsNothingTwice(t *testing.T) {
	dir := t.TempDir()
	if err := Workload(packets.Stock, 10*time.Second, 1).Write(dir); err != nil {
		t.Fatal(err)
	}
	w, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	sites := map[string]workload.Site{}
	for _, s := range w.Sites {
		sites[s.Name] = s
	}
	if sites["loss0.5-busy"].LossPct != 0.5 || sites["jitter20-idle"].Jitter != 20*time.Millisecond || sites["shared-pulls"].RivalFlows != 1 {
		t.Errorf("the hardships were lost: %+v", w.Sites)
	}
	read := map[string]bool{}
	for e := range w.Events {
		if e.Op == workload.Get && read[e.Object] {
			t.Errorf("%s is read twice", e.Object)
		}
		read[e.Object] = true
	}
}

func TestOverlappingPullsShareTheirTimeAndWarmReadsAreLeftOut(t *testing.T) {
	get := func(box, object string, due, takes time.Duration, bytes int64) history.Row {
		return history.Row{Op: workload.Get, Box: box, Object: object, Due: due, Wait: takes, Finish: takes, Bytes: bytes, Outcome: history.OK}
	}
	warm := get("loss2-busy-0", "hard/a.64000", 0, 0, 64000)
	failed := get("loss2-busy-0", "hard/b.64000", 0, 0, 0)
	warm.Source = "box"
	failed.Outcome = history.Timeout
	rows := []history.Row{warm, failed, get("loss2-busy-0", "hard/c.64000", 0, 70*time.Millisecond, 64000),
		get("loss2-pulls-0", "hard/d.5000000", 0, 3*time.Second, 5e6),
		get("loss2-pulls-0", "hard/e.5000000", time.Second, 3*time.Second, 5e6),
		get("loss2-pulls-0", "hard/f.64000", 2*time.Second, 90*time.Millisecond, 64000),
		get("loss2-pulls-0", "hard/g.64000", 5*time.Second, 45*time.Millisecond, 64000)}
	var table Table
	var text strings.Builder
	table.Add("x", func(yield func(history.Row, error) bool) {
		for _, row := range rows {
			yield(row, nil)
		}
	})
	table.Write(&text)
	if want := "| loss2 | x | -, - | 70, - | 90, 90 | 3000 | 20.0 | 1 | 1 |"; !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
		t.Errorf("no %q in\n%s", want, &text)
	}
}
