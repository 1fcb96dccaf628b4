package service_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/transport/peer"
)

const hello = "app/hello.wasm"

func TestACrowdOfFirstCallsStartsOneCopy(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "north-1", "south-0", "west-0", "east-0")
	n.publish(hello, greeter(t, "Hello"))
	var crowd sync.WaitGroup
	for box := range n.boxes {
		crowd.Go(func() { n.expect(n.get(box, hello), 200, "Hello, rider") })
	}
	crowd.Wait()
	if started := n.timesDecided(placement.Clone); started != 1 {
		t.Errorf("it was started %d times, and runs on %v", started, n.running())
	}
}

func TestAServiceFollowsItsCallersAndThenDissolves(t *testing.T) {
	n := newNetwork(t, 3*time.Second, "north-0", "south-0", "south-1")
	n.publish(hello, greeter(t, "Hello"))
	n.start("north-0", hello)
	n.eventually("it runs in the south", func() bool {
		a := n.do("south-0", "POST", "/-/run/"+hello, "Ada")
		n.expect(a, 200, "Hello, Ada")
		return a.source() != "remote"
	})
	n.eventually("it answers the box beside it", func() bool { return n.get("south-1", hello).source() != "remote" })
	n.eventually("it runs nowhere", func() bool { return len(n.running()) == 0 })
	n.expect(n.get("north-0", hello), 200, "Hello")
}

func TestABusyServiceAndItsFilesAreReadyInTheNextSiteBeforeAnyCallThere(t *testing.T) {
	n := newNetwork(t, 240*time.Hour, "north-0", "south-0", "south-1")
	const cat = hello + "/cat?/objects/timetable"
	n.publish(hello, servicetest.Probe(t))
	n.publish("app/timetable", []byte("08:05"))
	n.eventually("it is put ahead", func() bool {
		n.get("north-0", cat)
		return n.timesDecided(placement.Ahead) > 0
	})
	running := n.running()
	if len(running) != 2 {
		t.Fatalf("it should be on one box in each site, and is on %v", running)
	}
	n.eventually("the timetable is prefetched", func() bool {
		n.get("north-0", cat)
		return n.hasRead(running[1], "app/timetable")
	})
	n.world.SetFilter(func(_, to roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindServiceFind || m.Kind == peer.KindServiceCall && to == "north-0" {
			t.Errorf("a first call in the south sent a message of kind %d to %s", m.Kind, to)
		}
		return true
	})
	n.expect(n.get("south-0", cat), 200, "08:05")
	n.expect(n.get("south-1", cat), 200, "08:05")
}

func TestANewVersionIsWarmedWhereTheOldOneRuns(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish(hello, greeter(t, "Hello"))
	n.start("north-0", hello)
	second := n.publish(hello, greeter(t, "Howdy"))
	n.eventually("it is compiled without a call", func() bool {
		running, _ := n.boxes["north-0"].Running(hello)
		return running == second
	})
	n.expect(n.get("south-0", hello), 200, "Howdy")

	n.publish(hello, greeter(t, "Salut"))
	n.expect(n.get("south-0", hello, "Tidewater-Min-Version", "3"), 200, "Salut")
	n.expect(n.get("south-0", hello, "Tidewater-Min-Version", "4"), 503, "")
	n.publish(hello, nil)
	n.expect(n.get("south-0", hello), 404, "")
	n.eventually("it runs nowhere", func() bool { return len(n.running()) == 0 })
}

func TestAHostThatIsBehindHidesNoPublish(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish(hello, greeter(t, "Hello"))
	n.start("north-0", hello)
	n.freeze("north-0")
	n.publish(hello, greeter(t, "Howdy"))
	n.expect(n.do("south-0", "POST", "/-/run/"+hello, ""), 200, "Howdy")
}

func TestABoxThatIsBehindPassesOnNoSecretFromAHostThatIsNot(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "kiosk-0")
	n.publish(hello, servicetest.Probe(t))
	n.start("north-0", hello)
	n.freeze("kiosk-0")
	n.publish("app/private", []byte{})
	n.publish("app/plans", []byte("secret"))
	n.expect(n.get("kiosk-0", hello+"/cat?/objects/plans"), 503, "behind")
}

func TestOnlyAnIdempotentCallIsRunAgain(t *testing.T) {
	for method, status := range map[string]int{"GET": 200, "POST": 503} {
		t.Run(method, func(t *testing.T) {
			n := newNetwork(t, time.Hour, "north-0", "south-0")
			n.publish(hello, greeter(t, "Hello"))
			n.start("north-0", hello)
			n.start("south-0", hello)
			var forwarded atomic.Int32
			n.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
				if m.Kind == peer.KindServiceCall {
					forwarded.Add(1)
					n.world.CutOneWay("north-0", "south-0") // it runs, and the answer is lost
				}
				return true
			})
			n.expect(n.do("south-0", method, "/-/run/"+hello, ""), status, "")
			if ranAgain := slices.Contains(n.running(), "south-0"); forwarded.Load() != 1 || ranAgain != (method == "GET") {
				t.Errorf("it was forwarded %d times, and runs on %v", forwarded.Load(), n.running())
			}
			n.expect(n.do("south-0", method, "/-/run/"+hello, ""), 200, "Hello")
		})
	}
}

func TestAnOrdinaryBoxRunsAServiceOnlyForItsOwnClients(t *testing.T) {
	n := newNetwork(t, time.Minute, "north-0", "kiosk-0", "kiosk-1")
	n.publish(hello, greeter(t, "Hello"))
	n.eventually("it is cloned to the kiosk", func() bool { return n.get("kiosk-0", hello).source() == "box" })
	a := n.get("kiosk-1", hello)
	n.expect(a, 200, "Hello")
	if source := a.source(); source != "remote" && source != "box" {
		t.Errorf("the box beside it was answered from %q", source)
	}
}

func TestAnOverloadedBoxSharesItsCallsWithTheOneBesideIt(t *testing.T) {
	n := newNetwork(t, time.Minute, "north-0", "north-1")
	n.publish(hello, servicetest.Probe(t))
	n.start("north-0", hello)
	var shared, over atomic.Bool
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer over.Store(true)
	for range 64 {
		crowd.Go(func() {
			for !over.Load() {
				if a := n.get("north-0", hello+"/sleep?100"); a.status == 200 && a.source() == "site" {
					shared.Store(true)
				}
			}
		})
	}
	n.eventually("a call is answered by the other box", shared.Load)
}
