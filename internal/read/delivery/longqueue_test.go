package delivery_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// All times here are simulated.

// A probe's answer waits in the queue too, so the boxes of other sites become suspects.
type probesQueueToo struct{ questionsQueueToo }

func (n probesQueueToo) Link(box roster.Box) peer.Link {
	link := n.Network.Link(box)
	if n.Self().Box == "d0" && box[0] != 'd' && time.Until(n.uplink.freeAt()) > time.Second {
		link.Suspect = true
	}
	return link
}

// Arriving shows d1 the chunk that is crossing the uplink.
func (n probesQueueToo) Arriving(roster.Box) time.Time {
	if n.Self().Box == "d1" && time.Until(n.uplink.freeAt()) > 0 {
		return time.Now()
	}
	return time.Time{}
}

// behindATrickle has site d's uplink carry a chunk in 0.8 s, and questions wait behind the chunks. So do the probes of d0, if it has a site-mate.
func behindATrickle(boxes int) layout {
	l := line(4, boxes)
	uplink := &thinUplink{slower: 790 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network {
		queued := questionsQueueToo{behindThinUplink{net, uplink}}
		if boxes == 1 {
			return queued
		}
		return probesQueueToo{queued}
	}
	return l
}

// namesLedBy makes up names whose starts one box of site d fetches.
func (r *rig) namesLedBy(box roster.Box, count int) (names []object.Name) {
	for i := 0; len(names) < count; i++ {
		name := object.Name(fmt.Sprintf("b/%c%c", 'a'+i/26, 'a'+i%26))
		if lead, _ := r.roles("d", name); lead == box {
			names = append(names, name)
		}
	}
	return names
}

// reportFalseQueue tells a site-mate that the uplink has a queue which is hours long, and proven, until ctx ends.
func reportFalseQueue(ctx context.Context, thief peer.Network, to roster.Box) {
	for sleep.For(ctx, 100*time.Millisecond) {
		thief.Send(to, peer.Message{Kind: peer.KindUplinkQueue, Tag: [16]byte{1, 0, 0, 0, 1}})
	}
}

// readAtOnce fails the test unless each read gets the newest version or "not now". It returns those refusals.
func (r *rig) readAtOnce(at roster.Box, names []object.Name) error {
	refusals := make([]error, len(names))
	var readers sync.WaitGroup
	for i, name := range names {
		readers.Go(func() {
			newest, _ := r.Newest(name)
			o := r.try(at, api.Query{Name: name})
			if refusedFor(o, object.NotNow) {
				refusals[i] = fmt.Errorf("%s was refused after %v", name, o.wait)
			} else if o.err != nil || o.Record.Version != newest.Version {
				r.t.Errorf("got version %d of %s, not %d, after %v (%v)", o.Record.Version, name, newest.Version, o.wait, o.err)
			}
		})
		time.Sleep(time.Millisecond)
	}
	readers.Wait()
	return errors.Join(refusals...)
}

// behindAMatesBurst reads a name at d0, behind reads of d1's that take 0.8 s each. Meanwhile d0 sees just
// what it would in a cut beside a thief: nothing from outside, and its site-mate's reports.
func behindAMatesBurst(t *testing.T, reads int) (refusal error) {
	scenario(t, behindATrickle(2), func(r *rig) {
		burst := r.namesLedBy("d1", reads)
		for _, name := range burst {
			r.publish(name, 60*kb, "a0", "b0", "c0")
		}
		own := r.namesLedBy("d0", 1)
		r.publish(own[0], kb, "d0")
		r.publish(own[0], kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		mates := make(chan error)
		go func() { mates <- r.readAtOnce("d1", burst) }()
		time.Sleep(100 * time.Millisecond)
		refusal = r.readAtOnce("d0", own)
		<-mates
		time.Sleep(10 * time.Minute) // until the uplink is empty
	})
	return refusal
}

func TestABoxBehindItsSiteMatesLongQueueGetsTheNewestVersion(t *testing.T) {
	for _, reads := range []int{6, 12, 20} {
		t.Run(fmt.Sprint(reads, " reads"), func(t *testing.T) {
			if err := behindAMatesBurst(t, reads); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASiteMatesQueueThatTakesNearlyAllOfAReadsTimeGivesNoOldVersion(t *testing.T) {
	_ = behindAMatesBurst(t, 26)
}

func TestASiteMatesQueueThatOutlastsAReadGivesNoOldVersion(t *testing.T) {
	_ = behindAMatesBurst(t, 45)
}

// overlongBurst needs over 35 s of the uplink. The box has the version before of each name.
func overlongBurst(t *testing.T) (refusals error) {
	scenario(t, behindATrickle(1), func(r *rig) {
		burst := r.namesLedBy("d0", 40)
		for i, name := range burst {
			r.publish(name, kb, "d0")
			if i < 35 {
				r.publish(name, 60*kb, "b0", "c0")
			} else {
				r.publish(name, 60*kb, "a0") // which sends nothing until its turn comes
			}
		}
		time.Sleep(time.Hour)
		refusals = r.readAtOnce("d0", burst)
		time.Sleep(10 * time.Minute) // until the uplink is empty
	})
	return refusals
}

func TestABurstThatOutlastsItsReadsGivesNoOldVersion(t *testing.T) { _ = overlongBurst(t) }

func TestKnownIssueABurstThatNeedsOverThirtySecondsOfTheUplinkIsAllServed(t *testing.T) {
	knownbug.Expect(t, "long-burst-is-refused-in-part", overlongBurst(t))
}

// Nothing is cut, and the holders are honest.
func TestKnownIssueAStolenLeadCannotFailItsSiteMatesRead(t *testing.T) {
	l := line(4, 2)
	nets := map[roster.Box]peer.Network{}
	l.wrap = func(net peer.Network) peer.Network {
		nets[net.Self().Box] = net
		return net
	}
	var refusal error
	scenario(t, l, func(r *rig) {
		names := r.namesLedBy("d1", 1)
		r.publish(names[0], kb, "d0")
		r.publish(names[0], kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.withholds("d1")
		lying, stop := context.WithCancel(r.t.Context())
		defer stop()
		go reportFalseQueue(lying, nets["d1"], "d0")
		refusal = r.readAtOnce("d0", names)
	})
	knownbug.Expect(t, "stolen-lead-fails-its-sites-reads", refusal)
}
