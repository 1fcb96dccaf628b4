package ledger_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

var storms = flag.Int("storms", 4, "how many seeds TestStorm runs")

// An attempt is one publish as its client saw it.
type attempt struct {
	draft     object.Record
	condition object.Condition
	ticket    ledger.Ticket
	got       object.Record
	refused   object.Reason
	call, ret int64
}

// register models one name, whose state is its newest record.
func register() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return object.Version(0) },
		Step: func(state, input, _ any) (bool, any) {
			newest := state.(object.Version)
			a := input.(attempt)
			holds := a.condition.Holds(object.Record{Version: newest})
			if a.refused == object.ConditionFailed {
				return !holds, newest
			}
			return holds && a.got.Version > newest && a.got.Previous == newest, a.got.Version
		},
	}
}

// TestStorm publishes, with and without conditions, while boxes are killed, paused, cut off and given old disks.
func TestStorm(t *testing.T) { runStorms(t, false) }

// TestStormWithinOneBoot is the same, but each voter's note outlasts its restarts and its old disks.
func TestStormWithinOneBoot(t *testing.T) { runStorms(t, true) }

func runStorms(t *testing.T, oneBoot bool) {
	t.Parallel()
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := []shape{{sites: 3, boxes: 3}, {sites: 5, boxes: 1}, {sites: 2, boxes: 2}, {sites: 4, boxes: 2}}[seed%4]
			s.seed = seed
			s.oneBoot = oneBoot
			simulate(t, s, func(n *network) { storm(n, seed, n.strike) })
		})
	}
}

func storm(n *network, seed uint64, strike func(*rand.Rand)) {
	n.SetJitter(15 * time.Millisecond)
	var clock atomic.Int64 // orders calls and returns, which simulated time would leave tied
	ctx, stop := context.WithCancel(n.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	attempts := make([][]attempt, 6)
	for client := range attempts {
		clients.Go(func() { attempts[client] = n.publishAtRandom(ctx, rand.New(rand.NewPCG(seed, uint64(client))), &clock) })
	}
	random := rand.New(rand.NewPCG(seed, 99))
	for _, box := range n.all {
		n.backUp(box)
	}
	for range 14 {
		strike(random)
	}
	stop()
	clients.Wait()

	n.settle(min(5, len(n.all)))
	n.seen(10*time.Second, n.publish(n.all[0], "storm/last"), n.all)
	time.Sleep(time.Minute) // until every ticket has ended
	histories := map[object.Name][]porcupine.Operation{}
	counts := map[object.Reason]int{}
	for _, mine := range attempts {
		for _, a := range mine {
			counts[a.refused]++
			a = n.resolve(a)
			if a.refused != object.NotNow {
				histories[a.draft.Name] = append(histories[a.draft.Name], porcupine.Operation{Input: a, Call: a.call, Return: a.ret})
			}
		}
	}
	n.Logf("%d acknowledged, %d failed their condition, %d not now", counts[0], counts[object.ConditionFailed], counts[object.NotNow])
	if counts[0] < 50 || counts[object.ConditionFailed] == 0 {
		n.Error("too little got through for the check to mean much")
	}
	for name, history := range histories {
		if !porcupine.CheckOperations(register(), history) {
			n.Errorf("the history of %s is not linearizable", name)
		}
	}
}

func (n *network) publishAtRandom(ctx context.Context, random *rand.Rand, clock *atomic.Int64) (done []attempt) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) {
		r := n.at(n.all[random.IntN(len(n.all))])
		if r == nil {
			continue
		}
		a := attempt{draft: draft(object.Name(fmt.Sprint("storm/", random.IntN(2)))), ticket: r.Ticket(30 * time.Second)}
		newest, ok := r.Newest(a.draft.Name)
		if random.IntN(2) == 0 {
			a.condition = object.Condition{Absent: !ok}
			if ok {
				a.condition.OneOf = []object.Version{newest.Version}
			}
		}
		var err error
		a.call = clock.Add(1)
		a.got, err = r.Commit(r.net.Context(), a.draft, a.condition, a.ticket)
		a.ret = clock.Add(1)
		a.refused = reason(err)
		done = append(done, a)
	}
	return done
}

// resolve checks an attempt's answer against every box's final word, which also settles those that had no answer.
func (n *network) resolve(a attempt) attempt {
	final, fate := n.at(n.all[0]).Outcome(a.draft.Upload, a.ticket)
	for _, box := range n.all {
		if r, f := n.at(box).Outcome(a.draft.Upload, a.ticket); f != fate || f == ledger.Pending || r.Version != final.Version {
			n.Fatalf("%s says %v at %d, and %s says %v at %d", box, f, r.Version, n.all[0], fate, final.Version)
		}
	}
	switch {
	case a.refused == 0 && final.Version != a.got.Version:
		n.Fatalf("acknowledged version %d was lost", a.got.Version)
	case a.refused == object.ConditionFailed && fate != ledger.Never:
		n.Fatalf("a refused publish became version %d", final.Version)
	case a.refused == object.NotNow && fate == ledger.Committed:
		a.got = final
		a.refused = 0
		a.ret = math.MaxInt64
	}
	return a
}

// strike does one or two things to the network, often to its leader, and undoes them.
func (n *network) strike(random *rand.Rand) {
	pause := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	shuffled := without(n.all)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	leader := n.status().Leader
	if random.IntN(2) == 0 {
		shuffled = append([]roster.Box{leader}, without(shuffled, leader)...)
	}
	victims := shuffled[:1+random.IntN(3)]
	switch random.IntN(4) {
	case 0:
		n.Isolate(shuffled[len(shuffled)-2:]...)
	case 1:
		for _, box := range shuffled[1:] {
			n.CutOneWay(box, shuffled[0])
		}
	}
	pause(2 * time.Second)
	damaged := false
	switch kind := random.IntN(6); kind {
	case 0:
		n.Isolate(victims...)
		pause(12 * time.Second)
	case 1:
		for _, box := range victims {
			n.Pause(box)
			defer n.Resume(box)
		}
		pause(12 * time.Second)
	default:
		if random.IntN(3) == 0 {
			victims = shuffled
		}
		n.kill(victims...)
		damaged = kind >= 3
		switch kind {
		case 2:
			n.backUp(victims[0])
		case 3:
			n.wipe(victims[0])
		default:
			n.restore(victims[0])
		}
		for _, box := range victims {
			pause(2 * time.Second)
			n.start(box)
		}
	}
	pause(3 * time.Second)
	n.Heal()
	if damaged { // the promise is for one bad disk at a time
		n.settle(min(5, len(n.all)))
	}
}
