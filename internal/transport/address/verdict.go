package address

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A verdict needs two sites to agree, so one stolen box can't give it, and maxWitnesses are asked, so one can't withhold it.
	agreeingSites = 2
	maxWitnesses  = 3
	// witnessTimeout covers a dial that is never answered.
	witnessTimeout = 3 * time.Second
	// unpromptedProofTime is how long a box that has started waits to be dialled before it asks, unless Settle is called.
	unpromptedProofTime = 4 * time.Second
	// The pause between verdicts doubles from the first of these to the second. It starts at the second for a box that can be dialled.
	minVerdictPause = 4 * time.Second
	maxVerdictPause = 30 * time.Minute
)

// A verdict says whether other sites can dial this box.
type verdict struct {
	undialable bool
	// asked is whether one has been sought in this run, tried whether that round is over, and reached whether one was found.
	asked, tried, reached bool
	// Only dials that came after since are proof. The next verdict is sought at due, which is pause after the last.
	since, due time.Time
	pause      time.Duration
}

// doubt asks for a new verdict, after a delay, from new evidence.
func (v *verdict) doubt(now time.Time, delay time.Duration) {
	v.since = now
	v.due = now.Add(delay)
	v.pause = 0
}

// judge renews the verdict, if that is due.
func (t *Tracker) judge(ctx context.Context, members *roster.Roster) {
	v := &t.verdict
	isAwaited := t.awaited.Load() && !v.asked
	if time.Now().Before(v.due) && !isAwaited {
		return
	}
	v.asked = v.asked || isAwaited
	otherSites := len(members.Sites()) - 1
	dialable := t.Net.DialledFrom(v.since) >= min(agreeingSites, max(otherSites, 1))
	undialable := false
	if !dialable {
		witnesses := t.witnesses(members)
		if len(witnesses) == 0 {
			return
		}
		dialable, undialable = t.askToBeDialled(ctx, witnesses)
	}
	v.asked = true
	v.pause = min(max(2*v.pause, minVerdictPause), maxVerdictPause)
	if dialable {
		v.pause = maxVerdictPause
	}
	if dialable || undialable {
		t.logVerdict(undialable)
		v.undialable = undialable
		v.reached = true
		v.since = time.Now()
	}
	v.due = time.Now().Add(v.pause/2 + rand.N(v.pause/2))
}

func (t *Tracker) logVerdict(undialable bool) {
	switch {
	case undialable == t.verdict.undialable:
	case !undialable:
		t.Log.Info("other sites can dial this box again", "at", t.Place.Addr)
	case t.self.Trusted:
		t.Log.Warn("other sites can't dial this box, and a trusted one must take inbound connections: open or forward its port, and give --advertise", "at", t.Place.Addr)
	default:
		t.Log.Info("other sites can't dial this box, as behind NAT, so they will reach it through its NAT relays", "at", t.Place.Addr)
	}
}

// witnesses picks connected boxes, each in a different site.
func (t *Tracker) witnesses(members *roster.Roster) (boxes []roster.Box) {
	sites := members.Sites()
	for _, i := range rand.Perm(len(sites)) {
		theirs := members.In(sites[i])
		at := slices.IndexFunc(theirs, func(m roster.Member) bool {
			link := t.Net.Link(m.Box)
			return m.Site != t.self.Site && link.Warm && !link.Suspect
		})
		if at >= 0 {
			boxes = append(boxes, theirs[at].Box)
		}
		if len(boxes) == maxWitnesses {
			break
		}
	}
	return boxes
}

// askToBeDialled may find neither. A witness's word that it got through is not taken: the dial itself must arrive.
func (t *Tracker) askToBeDialled(ctx context.Context, witnesses []roster.Box) (dialable, undialable bool) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	addr := t.Place.Addr
	failures := make(chan bool, len(witnesses))
	for _, box := range witnesses {
		go func() {
			gotThrough, err := wire.Ask[bool](ctx, t.Net, box, peer.KindDialMe, peer.Urgent, addr)
			failures <- err == nil && !gotThrough
		}()
	}
	enough := min(agreeingSites, len(witnesses))
	failed := 0
	for range witnesses {
		if <-failures {
			failed++
		}
		if t.Net.DialledFrom(t.verdict.since) >= enough {
			return true, false
		}
		if failed >= enough {
			return false, true
		}
	}
	// With two witnesses that disagree, the box is better off hidden, which works for both.
	return false, failed > 0 && len(witnesses) < maxWitnesses
}
