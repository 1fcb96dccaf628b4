package scent

import (
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

type ear struct{ heard, redeemed, boxes atomic.Int64 }

func (e *ear) Redeemed(_ object.Piece, chunks object.ChunkSet) { e.redeemed.Add(int64(chunks)) }
func (e *ear) Heard(object.Version, roster.Site)               { e.heard.Add(1) }
func (e *ear) Pool(a placement.Account)                        { e.boxes.Store(int64(a.Boxes)) }

func TestASiteTellsItsNewsOnceAndEachItemReachesItsLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		boxes := map[roster.Box]*Scent{}
		ears := map[roster.Box]*ear{}
		defer world.Close()
		var nets []*peertest.Box
		for i := range 30 {
			nets = append(nets, world.Add(roster.Member{Box: roster.Box(fmt.Sprint(i%3, "-", i/3)), Site: roster.Site(fmt.Sprint(i % 3))}))
		}
		members := world.Roster()
		for _, net := range nets {
			name := net.Self().Box
			boxes[name] = New(net, func() *roster.Roster { return members })
			ears[name] = new(ear)
			boxes[name].Listen(ears[name])
			go boxes[name].Run(net.Context())
		}
		var crossed atomic.Int64
		world.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			if from[0] != to[0] {
				crossed.Add(1)
			}
			return true
		})
		var records []object.Record
		for v := range 100 {
			rec := object.Record{Name: object.Name(fmt.Sprint("b/", v)), Version: object.Version(v + 1), Size: 1}
			holder := boxes[boxes["0-0"].Leads(rec.Name, 0)[0].Box]
			holder.Holds(rec.PieceOf(0), rec.Name.LeadKey(0), 1)
			holder.Reads(rec)
			records = append(records, rec)
		}
		time.Sleep(3 * time.Second)
		if n := crossed.Load(); n > 2*2 {
			t.Errorf("ten boxes sent %d messages to two sites", n)
		}
		for _, rec := range records {
			holder := boxes["0-0"].Leads(rec.Name, 0)[0].Box
			lead := boxes["2-0"].Leads(rec.Name, 0)[0].Box
			if got := boxes[lead].Nearby(rec, 0); len(got) != 1 || got[0] != holder || ears[lead].heard.Load() == 0 {
				t.Fatalf("%s takes %v to have %s, and not %s", lead, got, rec.Name, holder)
			}
			boxes[holder].Holds(rec.PieceOf(0), rec.Name.LeadKey(0), 0)
		}
		for _, b := range boxes {
			b.Account(placement.Account{Boxes: 1}, 1)
		}
		time.Sleep(3 * time.Second)
		for _, rec := range records {
			if _, ok := boxes[boxes["2-0"].Leads(rec.Name, 0)[0].Box].Nearest(rec.PieceOf(0)); ok {
				t.Fatalf("%s is still thought to be held", rec.Name)
			}
		}
		if n := ears["2-3"].boxes.Load(); n <= 10 {
			t.Errorf("a box's price is set by %d boxes, which is no more than its site", n)
		}
	})
}

func TestWordOfChunksThatWereReadReachesTheirLeadAndStaysInTheSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		var nets []*peertest.Box
		for i := range 12 {
			nets = append(nets, world.Add(roster.Member{Box: roster.Box(fmt.Sprint(i%2, "-", i/2)), Site: roster.Site(fmt.Sprint(i % 2))}))
		}
		members := world.Roster()
		boxes := map[roster.Box]*Scent{}
		ears := map[roster.Box]*ear{}
		for _, net := range nets {
			name := net.Self().Box
			boxes[name] = New(net, func() *roster.Roster { return members })
			ears[name] = new(ear)
			boxes[name].Listen(ears[name])
			go boxes[name].Run(net.Context())
		}
		want := map[roster.Box]int64{}
		for v := range 60 {
			rec := object.Record{Name: object.Name(fmt.Sprint("b/", v)), Version: object.Version(v + 1), Size: 1}
			reader := boxes[roster.Box(fmt.Sprint("0-", v%6))]
			reader.Holds(rec.PieceOf(0), rec.Name.LeadKey(0), 1)
			reader.Redeems(rec.PieceOf(0), rec.Name.LeadKey(0), 2)
			want[reader.Leads(rec.Name, 0)[0].Box] += 2
		}
		time.Sleep(3 * time.Second)
		for name, ear := range ears {
			if got := ear.redeemed.Load(); got != want[name] {
				t.Errorf("%s heard of chunks that add up to %d, and should have heard of %d", name, got, want[name])
			}
		}
	})
}

func TestBoxesWithFewReadersGossipSeldomAndLoseNothing(t *testing.T) {
	const (
		sites    = 25
		perSite  = 8
		duration = 60
	)
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		var nets []*peertest.Box
		for i := range sites * perSite {
			site := fmt.Sprint(i % sites)
			nets = append(nets, world.Add(roster.Member{Box: roster.Box(fmt.Sprint(site, "-", i/sites)), Site: roster.Site(site)}))
		}
		members := world.Roster()
		everyEar := new(ear)
		var boxes []*Scent
		for _, net := range nets {
			box := New(net, func() *roster.Roster { return members })
			box.Listen(everyEar)
			go box.Run(net.Context())
			boxes = append(boxes, box)
		}
		var sent atomic.Int64
		world.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			if from != to {
				sent.Add(1)
			}
			return true
		})
		told := 0
		readTenASecond := func() {
			for range 2 * duration {
				for _, box := range boxes {
					told++
					box.Reads(object.Record{Name: object.Name(fmt.Sprint("b/", told)), Version: object.Version(told), Size: 1})
					box.Account(placement.Account{Boxes: 1}, 5)
				}
				time.Sleep(time.Second / 2)
			}
		}
		readTenASecond()
		sent.Store(0)
		readTenASecond()
		if each := float64(sent.Load()) / duration / sites / perSite; each > 2.5 {
			t.Errorf("a box sent %.1f messages a second", each)
		}
		time.Sleep(10 * time.Second)
		if heard := everyEar.heard.Load(); heard != int64(told*(sites-1)) {
			t.Errorf("%d reads were heard of %d times, in %d other sites", told, heard, sites-1)
		}
	})
}

func TestAStadiumsGatewayTellsItsMatesInTurnAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			stadiumBoxes = 150
			versions     = 2000
		)
		world := peertest.New(1)
		defer world.Close()
		nets := []*peertest.Box{world.Add(roster.Member{Box: "quay-0", Site: "quay"})}
		for i := range stadiumBoxes {
			nets = append(nets, world.Add(roster.Member{Box: roster.Box(fmt.Sprint("stadium-", i)), Site: "stadium"}))
		}
		members := world.Roster()
		everyEar := new(ear)
		var boxes []*Scent
		for _, net := range nets {
			box := New(net, func() *roster.Roster { return members })
			box.Listen(everyEar)
			go box.Run(net.Context())
			boxes = append(boxes, box)
		}
		var mu sync.Mutex
		sentAt := map[time.Time]int{}
		world.SetFilter(func(_, _ roster.Box, _ peer.Message) bool {
			mu.Lock()
			defer mu.Unlock()
			sentAt[time.Now()]++
			return true
		})

		for v := range versions {
			boxes[0].Reads(object.Record{Name: object.Name(fmt.Sprint("b/", v)), Version: object.Version(v + 1), Size: 1})
		}
		time.Sleep(4 * time.Second)

		if everyEar.heard.Load() != versions {
			t.Errorf("the stadium heard of %d reads, out of %d", everyEar.heard.Load(), versions)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, sent := range sentAt {
			if sent > matesPerTick {
				t.Errorf("the gateway sent %d messages in one tick", sent)
			}
		}
	})
}

func FuzzAMessageThatDecodesSurvivesBeingSentOn(f *testing.F) {
	m := message{flags: subscribes, account: placement.Account{Boxes: 3, Needed: 1e9}}
	m.add("quay", item{piece: object.Piece{Version: 1 << 40, Index: 900}, lead: 7, held: 5, holds: true})
	m.add("pier", item{piece: object.Piece{Version: 3}, reads: true})
	f.Add(m.encode())
	f.Add(m.encode()[:70])
	f.Fuzz(func(t *testing.T, in []byte) {
		if m, err := decode(in); err == nil {
			if again, err := decode(m.encode()); err != nil || !reflect.DeepEqual(m, again) {
				t.Errorf("%+v became %+v (%v)", m, again, err)
			}
		}
	})
}
