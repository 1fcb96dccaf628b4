package upgrade

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
)

func TestAnUpgradeCountsEveryBoxThatHasTheOldProgram(t *testing.T) {
	o := conduct(t, func(v view, _ Order) { v.boxes[1].Draining = true })
	if o.State != Done || o.Upgraded != 24 || o.Boxes != 25 || o.Note != "these are being drained: b1" {
		t.Errorf("it ended as %+v", o)
	}
}

func TestABoxOfAnotherArchitectureCountsAsUpgradedOnlyIfItHasTheSameRelease(t *testing.T) {
	for _, c := range []struct {
		ordered, foreign string
		upgraded         int
	}{
		{ordered: "0.5.0", foreign: "0.5.0", upgraded: 5},
		{ordered: "0.5.0", foreign: "0.4.0", upgraded: 4},
		{ordered: "devel", foreign: "devel", upgraded: 4},
	} {
		v := newView(1, rand.New(rand.NewPCG(1, 0)))
		for _, b := range v.boxes {
			b.Health.Version = c.ordered
			b.Health.Upgrade.Program = "new"
		}
		v.boxes[1].Health.Version = c.foreign
		v.boxes[1].Health.Upgrade = &diagnosis.Upgrade{Arch: "arm64"}
		o := Order{State: Running, Request: Request{Program: "new", Arch: "amd64", WavePercent: 100}}.next(v)
		if o.State != Done || o.Upgraded != c.upgraded || o.Boxes != 5 {
			t.Errorf("with %+v it ended as %+v", c, o)
		}
	}
}

func TestNoTrustedBoxGoesWhileAnOrdinaryOneWaitsForItsSite(t *testing.T) {
	v := newView(5, rand.New(rand.NewPCG(1, 0)))
	v.boxes = append(v.boxes[:5], v.boxes[5])
	v.copysets = nil
	v.boxes[1].Health = nil
	o := Order{State: Running, Request: Request{Program: "new", WavePercent: 100}}.next(v)
	if len(o.Wave) > 0 {
		t.Errorf("the first wave has %v", o.Wave)
	}
}

// A fixedOrder is a ledger that has one order, at one position.
type fixedOrder struct {
	Settings
	order    Order
	position object.Version
}

func (f fixedOrder) Position() object.Version { return f.position }

func (f fixedOrder) Setting(string) ([]byte, bool) {
	setting, err := json.Marshal(f.order)
	return setting, err == nil
}

func TestARecoveryStopsTheUpgradeThatWasUnderWay(t *testing.T) {
	ledger := fixedOrder{order: Order{State: Running, Request: Request{Version: 40}}, position: 50}
	if o := Current(ledger); o.State != Running {
		t.Errorf("before it, the order is %+v", o)
	}
	ledger.position = object.Opening(1)
	if o := Current(ledger); o.State != Stopped || !strings.Contains(o.Note, "restored") {
		t.Errorf("after it, the order is %+v", o)
	}
}
