package generate

import (
	"math"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func TestMachinesThatEachMakeTheirShareMakeTheWholeWorkload(t *testing.T) {
	o := Options{
		Scenario:  "target",
		Seed:      3,
		Boxes:     30,
		Rate:      500,
		Publishes: 10,
		Warmup:    2 * time.Second,
		Duration:  10 * time.Second,
		Calm:      time.Second,
	}
	eventsAt := func(w *workload.Workload, boxes []string) (events []workload.Event) {
		for e := range w.Events {
			if e.Op != workload.Get || slices.Contains(boxes, e.Box) {
				events = append(events, e)
			}
		}
		return events
	}
	whole, _, err := Generate(o)
	if err != nil {
		t.Fatal(err)
	}
	var all []string
	for _, site := range whole.Sites {
		all = append(all, site.BoxNames()...)
	}
	o.Sample = 10
	dir := t.TempDir()
	if err := o.WriteRecipe(dir); err != nil {
		t.Fatal(err)
	}
	recipe, _ := ReadRecipe(dir)
	for boxes := range slices.Chunk(all, 7) { // which splits sites
		share, err := recipe.Share(boxes)
		if err != nil {
			t.Fatal(err)
		}
		if got, want := eventsAt(share, all), eventsAt(whole, boxes); !slices.Equal(got, want) || len(got) < 200 {
			t.Errorf("the share of %v has %d events, which are not the whole workload's %d", boxes, len(got), len(want))
		}
	}
	sample, _, _ := Generate(o)
	if !slices.Equal(eventsAt(sample, nil), eventsAt(whole, nil)) || !slices.Equal(sample.Objects, whole.Objects) {
		t.Error("the sample differs from the whole in more than its reads")
	}
}

func TestReadsRiseThroughARampAndThenHoldTheRate(t *testing.T) {
	w, _, err := Generate(Options{
		Scenario: "target",
		Boxes:    30,
		Rate:     1000,
		OneHit:   -1,
		Warmup:   30 * time.Second,
		Ramp:     20 * time.Second,
		Duration: 5 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	var reads [4]int // in each ten seconds
	for e := range w.Events {
		if e.Op == workload.Get {
			reads[e.At/(10*time.Second)]++
		}
	}
	for i, want := range []int{2500, 7500, 10000} {
		if reads[i] < want*9/10 || reads[i] > want*11/10 {
			t.Errorf("there are %d reads in the ten seconds from %d s, and should be about %d", reads[i], 10*i, want)
		}
	}
}

func TestALongerCutPutsOffWhatFollowsAndNothingElse(t *testing.T) {
	w, _, err := Generate(Options{
		Scenario: "target",
		Boxes:    30,
		Rate:     50,
		Warmup:   10 * time.Second,
		Duration: 100 * time.Second,
		Calm:     20 * time.Second,
		Cut:      75 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	seconds := map[string]float64{}
	for e := range w.Events {
		seconds["end"] = e.At.Seconds()
		if e.Op == workload.Phase {
			seconds[e.Arg] = e.At.Seconds()
		} else if !e.Op.ByClient() {
			seconds[string(e.Op)] = e.At.Seconds()
		}
	}
	for event, want := range map[string]float64{"kill": 52, "start": 70, "cut": 75, "heal": 150, "recovery": 150, "calm": 163} {
		if math.Abs(seconds[event]-want) > 0.002 {
			t.Errorf("%s is at %v s, and should be at %v", event, seconds[event], want)
		}
	}
	if seconds["end"] < 175 {
		t.Errorf("the calm ends at %v s", seconds["end"])
	}
}

func TestTrimmingKeepsEveryByteThatIsReadEvenByReadsOutsideTheSample(t *testing.T) {
	o := Options{Scenario: "target", Boxes: 30, Rate: 200, Warmup: 2 * time.Second, Duration: 10 * time.Second}
	whole, _, _ := Generate(o)
	o.Sample = 10
	o.Trim = true
	trimmed, _, err := Generate(o)
	if err != nil {
		t.Fatal(err)
	}
	if totalBytes(trimmed.Objects) >= totalBytes(whole.Objects) {
		t.Error("nothing was trimmed")
	}
	shortened := map[string]int64{}
	for i, object := range trimmed.Objects {
		if object.Bytes < whole.Objects[i].Bytes {
			shortened[object.Name] = object.Bytes
		}
	}
	for e := range whole.Events {
		span, ranged := e.Range()
		size, isShorter := shortened[e.Object]
		if e.Op == workload.Get && isShorter && (!ranged || span.Last >= size) {
			t.Fatalf("%s was trimmed to %d bytes, and is read with the range %q", e.Object, size, e.Arg)
		}
	}
}

func TestWithFewPublishersFewBoxesAreTrusted(t *testing.T) {
	o := Options{
		Scenario:   "target",
		Seed:       3,
		Boxes:      400,
		Rate:       100,
		Publishes:  50,
		Objects:    2000,
		Warmup:     time.Second,
		Duration:   10 * time.Second,
		Publishers: 6,
	}
	made, _, err := Generate(o)
	if err != nil {
		t.Fatal(err)
	}
	through := map[string]bool{}
	for e := range made.Events {
		if e.Op == workload.Put {
			through[e.Box] = true
		}
	}
	for _, object := range made.Objects {
		through[workload.Site{Name: object.Site}.Box(0)] = true
	}
	if len(through) != o.Publishers {
		t.Errorf("objects are published through %d boxes", len(through))
	}
}
