package generate

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func TestAStarvedTargetSlowsATenthOfTheBoxesAndKillsTheBusiestPublisher(t *testing.T) {
	const from = 30 * time.Second
	w, _, err := Generate(Options{
		Scenario: "target", Boxes: 400, Rate: 400, Publishes: 50, Publishers: 8, Objects: 2000,
		Warmup: 5 * time.Second, Duration: 20 * time.Second, Calm: 5 * time.Second, Starve: 10 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	puts := map[string]int{}
	var slowed, killed []string
	var last time.Duration
	for e := range w.Events {
		last = e.At
		switch {
		case e.Op == workload.Put:
			puts[e.Box]++
		case e.Op == workload.SlowCPU && e.At == from && e.Arg == "5":
			slowed = append(slowed, w.Targets(e.Box)...)
		case e.Op == workload.Kill && e.At == from:
			killed = append(killed, e.Box)
		}
	}
	if len(slowed) < 38 || len(slowed) > 40 || len(killed) != 1 || last < from+9*time.Second {
		t.Fatalf("%d boxes are slowed and %v killed, in a run of %v", len(slowed), killed, last)
	}
	for box, n := range puts {
		if n > puts[killed[0]] {
			t.Errorf("%s publishes more than %s, which is killed", box, killed[0])
		}
	}
}
