package model_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/model"
)

// The model's waits are worked out, not timed, so they are the same on any machine.
func TestOnASecondDayTheRulesBeatACacheAndTheNextRangeIsWhy(t *testing.T) {
	w, _, err := generate.Generate(generate.Options{Scenario: "weekday", Seed: 1, Boxes: 24, Duration: 3 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	with, err := model.Run(w, model.Options{})
	if err != nil {
		t.Fatal(err)
	}
	without, _ := model.Run(w, model.Options{NoNextRange: true})
	if with.Rules.P99 > with.Cache.P99/2 || without.Shares[model.Hit] > with.Shares[model.Hit]-0.005 {
		t.Errorf("with the next range: %v\nwithout: %v", with, without)
	}
}
