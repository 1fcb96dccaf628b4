package figures

import (
	"fmt"
	"math"
	"testing"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/usage"
)

func TestAStagesSlowestMachinesAreShownApartFromTheRest(t *testing.T) {
	var records []history.Record
	for seconds := 10; seconds > 0; seconds-- {
		stage := history.Stage{Name: "starting", Seconds: float64(seconds), Split: usage.Split{Idle: 0.5}}
		if seconds == 10 {
			stage.Split = usage.Split{Stolen: 0.8}
		}
		records = append(records, history.Record{Timeline: history.Timeline{Host: fmt.Sprint("m", seconds), Stages: []history.Stage{stage}}})
	}
	got := stagesOf(records)[0]
	if *got.Half != 5 || *got.NineTenths != 9 || *got.Last != 10 || got.LastHost != "m10" {
		t.Errorf("half took %v s, nine tenths %v, and the last, %s, %v", *got.Half, *got.NineTenths, got.LastHost, *got.Last)
	}
	if math.Abs(got.Most.Idle-0.5) > 1e-9 || got.Most.Stolen != 0 || got.Tail.Stolen != 0.8 {
		t.Errorf("most machines had %+v, and the last %+v", got.Most, got.Tail)
	}
}

func TestAMachinesUseInAPhaseIsWeightedByTheLengthOfItsSamples(t *testing.T) {
	got := useIn("calm", []history.Sample{
		{Phase: "cut", FromMs: 0, ToMs: 1000, CPUSeconds: 9},
		{Phase: "calm", FromMs: 1000, ToMs: 4000, CPUSeconds: 3, Split: usage.Split{User: 1}},
		{Phase: "calm", FromMs: 4000, ToMs: 5000, CPUSeconds: 5},
	})
	if got.BoxCores != 2 || got.User != 0.75 {
		t.Errorf("the use is %+v, want 2 cores for the boxes and 0.75 in user code", got)
	}
}
