package delivery_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// Times are simulated.

// besideAClaim reads a name at b0, which has only the old version. The newest is beyond a cut, but c0 claims it and sends none of it.
// c1 is named too, and says that it lacks it. b0's uplink is idle.
func besideAClaim(t *testing.T, l layout, meanwhile func(ctx context.Context)) (o outcome) {
	scenario(t, l, func(r *rig) {
		old := r.publish("b/menu", kb, "b0")
		r.withholds("c0")
		r.world.IsolateSites("a")
		r.name(r.publish("b/menu", 300*kb, "a0", "c0"), "a0", "c0", "c1")
		time.Sleep(version.VisibleIn)
		reading, stop := context.WithCancel(r.t.Context())
		defer stop()
		go meanwhile(reading)
		o = r.try("b0", api.Query{Name: old.Name})
		if o.Record.Version != old.Version && !refusedFor(o, object.NotNow) {
			t.Errorf("got version %d: %v", o.Record.Version, o.err)
		}
	})
	return o
}

func TestOneBoxThatAnswersLateHoldsAReadForUnderTenSeconds(t *testing.T) {
	const late = 2 * time.Second
	l := line(3, 2)
	detectors := map[roster.Box]*liveness.Detector{}
	l.liveness = func(box roster.Box) *liveness.Detector {
		detectors[box] = new(liveness.Detector)
		return detectors[box]
	}
	o := besideAClaim(t, l, func(ctx context.Context) {
		// As the mesh would report them: c0's answers are late, and c1's come over the same uplink at once.
		const trip = 10 * time.Millisecond
		for sleep.For(ctx, 200*time.Millisecond) {
			detectors["b0"].Answered(liveness.Path{To: "c0", Far: true, RTT: trip}, late)
			detectors["b0"].Answered(liveness.Path{To: "c1", Far: true, RTT: trip}, trip)
		}
	})
	if err := tooLong(o.wait); err != nil {
		t.Error(err)
	}
}

// alwaysMidMessage is a box's view while site c's boxes keep sending it long messages, none of which it has asked for.
type alwaysMidMessage struct{ peer.Network }

func (n alwaysMidMessage) Arriving(box roster.Box) time.Time {
	if box[0] != 'c' {
		return time.Time{}
	}
	return time.Now()
}

func TestBytesThatNobodyAskedForHoldAReadForUnderTenSeconds(t *testing.T) {
	l := line(3, 2)
	l.wrap = func(net peer.Network) peer.Network { return alwaysMidMessage{net} }
	o := besideAClaim(t, l, func(context.Context) {})
	if err := tooLong(o.wait); err != nil {
		t.Error(err)
	}
}

func TestAClaimFromASiteThatIsPromptAndQuietHoldsAReadForUnderTenSeconds(t *testing.T) {
	if o := besideAClaim(t, line(3, 2), func(context.Context) {}); o.wait >= version.VisibleIn {
		t.Errorf("it waited %v", o.wait)
	}
}

func tooLong(wait time.Duration) error {
	if wait >= version.VisibleIn {
		return fmt.Errorf("it waited %v", wait)
	}
	return nil
}
