package upgrade

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/upgrade/launch"
)

// A fleet is the Ledger of a view's boxes.
type fleet struct {
	Ledger
	view
}

func (f fleet) Copysets() []object.Copyset { return nil }

func (f fleet) Roster() *roster.Roster {
	var members []roster.Member
	for _, b := range f.boxes {
		members = append(members, roster.Member{Box: b.Name, Site: b.Site})
	}
	return roster.New(members)
}

func (f fleet) ask(_ context.Context, members []roster.Member) []diagnosis.Box {
	return slices.DeleteFunc(slices.Clone(f.boxes), func(b diagnosis.Box) bool {
		return !slices.ContainsFunc(members, func(m roster.Member) bool { return m.Box == b.Name })
	})
}

// conduct gives an order as it ends, or as it is after two hours. harm runs before every step.
func conduct(t *testing.T, harm func(view, Order)) (o Order) {
	synctest.Test(t, func(t *testing.T) {
		f := fleet{view: newView(5, rand.New(rand.NewPCG(1, 0)))}
		c := Conductor{Ledger: f, Ask: f.ask, Voters: func() []roster.Box { return f.voters }}
		o = Order{ID: "order", State: Running, Request: Request{Program: "new", WavePercent: 10, SoakMs: DefaultSoak.Milliseconds()}}
		for began := time.Now(); o.State == Running && time.Since(began) < 2*time.Hour; time.Sleep(10 * time.Second) {
			harm(f.view, o)
			o = c.step(t.Context(), o)
			f.upgrade(o)
		}
	})
	return o
}

func TestABoxThatAnswersButIsNeverReadyIsLeftOutAndDoesNotHoldItsSite(t *testing.T) {
	o := conduct(t, func(v view, _ Order) { v.boxes[1].Health.Ready = false })
	if o.State != Done || o.Upgraded != 24 || !strings.HasSuffix(o.Note, "aren't ready: b1") {
		t.Errorf("it ended as %+v", o)
	}
}

func TestAnUpgradeThatCanBeginNoWaveStopsAndSaysWhy(t *testing.T) {
	o := conduct(t, func(v view, _ Order) { v.boxes[1].Health.BelowFloor = 1 })
	if o.State != Stopped || o.Upgraded != 19 || !strings.HasSuffix(o.Note, "no copies short: b1") {
		t.Errorf("it ended as %+v", o)
	}
}

func TestABoxThatGoesBackAfterItsWaveStopsTheNext(t *testing.T) {
	o := conduct(t, func(v view, o Order) {
		if o.Waves == 3 {
			v.boxes[1].Health.Upgrade = &diagnosis.Upgrade{FailedOrder: o.ID, Failure: "it crashed"}
		}
	})
	if o.State != Stopped || o.Waves != 3 || o.Note != "b1 runs the program that it had: it crashed" {
		t.Errorf("it ended as %+v", o)
	}
}

func TestABoxThatTurnsUnwellOnTheNewProgramHoldsItsSite(t *testing.T) {
	o := conduct(t, func(v view, _ Order) {
		v.boxes[1].Health.Ready = false
		v.boxes[1].Health.Upgrade.Program = "new"
	})
	if o.State != Stopped || o.Upgraded != 16 || !strings.HasSuffix(o.Note, ": b1") {
		t.Errorf("it ended as %+v", o)
	}
}

// failFirstBox has the first box that is upgraded fall silent so long after that, and then come back on its former program.
func failFirstBox(after, silence time.Duration) func(view, Order) {
	var first *diagnosis.Box
	var upgraded time.Time
	return func(v view, o Order) {
		if first == nil && len(o.Wave) > 0 {
			first = &v.boxes[slices.IndexFunc(v.boxes, func(b diagnosis.Box) bool { return b.Name == o.Wave[0] })]
			upgraded = time.Now()
		}
		switch {
		case first == nil:
		case time.Since(upgraded) >= after+silence:
			first.Health = &diagnosis.Health{Ready: true, Fresh: true, Upgrade: &diagnosis.Upgrade{FailedOrder: o.ID, Failure: "it failed"}}
		case time.Since(upgraded) >= after:
			first.Health = nil
		}
	}
}

func TestAProgramThatCrashesAfter25SecondsReachesOnlyTheFirstWave(t *testing.T) {
	o := conduct(t, failFirstBox(25*time.Second, 0))
	if o.State != Stopped || o.Waves != 1 {
		t.Errorf("it ended as %+v", o)
	}
}

func TestNoWaveBeginsWhileABoxThatHasHungIsBeingTakenBack(t *testing.T) {
	o := conduct(t, failFirstBox(25*time.Second, launch.TakeBackTime-10*time.Second))
	if o.State != Stopped || o.Waves != 1 {
		t.Errorf("it ended as %+v", o)
	}
}

func TestABoxThatDiesOnTheNewProgramOnlyDelaysTheUpgrade(t *testing.T) {
	o := conduct(t, failFirstBox(25*time.Second, 24*time.Hour))
	if o.State != Done || o.Upgraded != 24 {
		t.Errorf("it ended as %+v", o)
	}
}
