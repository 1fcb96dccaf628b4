package model_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/model"
)

func TestEachMechanismEarnsItsPlace(t *testing.T) {
	w, _, err := generate.Generate(generate.Options{Scenario: "rush", Seed: 1, Shape: "metro", Boxes: 16, Objects: 1000, Warmup: 20 * time.Second, Duration: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	cost := func(o model.Options) float64 {
		figures, err := model.Run(w, o)
		if err != nil {
			t.Fatal(err)
		}
		return figures.Cost
	}
	all := cost(model.Options{})
	for _, without := range []model.Options{{NoScent: true}, {NoAhead: true}} {
		if got := cost(without); got < 1.05*all {
			t.Errorf("a read costs %.2f with %+v, and %.2f with everything", got, without, all)
		}
	}
}
