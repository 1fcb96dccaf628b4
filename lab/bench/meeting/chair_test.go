package meeting

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
)

// A hall is ten machines, m0 to m9, of which m0 has a publisher.
type hall struct {
	*chair
	now time.Time
}

func newHall() *hall {
	publishes := map[string]bool{}
	for i := range 10 {
		publishes[fmt.Sprint("m", i)] = i == 0
	}
	now := time.Unix(1e9, 0)
	return &hall{chair: newChair(publishes, now), now: now}
}

// pass has every machine report once a second, but those that say blanks the Host of.
func (h *hall) pass(seconds int, say func(*Report)) News {
	for range seconds {
		h.now = h.now.Add(time.Second)
		for host := range h.publishes {
			r := Report{Host: host, Stage: Ready}
			say(&r)
			if r.Host != "" {
				h.hear(r, h.now)
			}
		}
	}
	return h.news
}

func stillFlushing(host string) func(*Report) {
	return func(r *Report) {
		if r.Host == host {
			r.Stage = Preloaded
		}
	}
}

func TestARunStartsWithoutAStragglerWhichLaterHearsTheSameStart(t *testing.T) {
	h := newHall()
	if news := h.pass(15, stillFlushing("m5")); !news.Start.IsZero() {
		t.Fatal("the straggler was not waited for")
	}
	start := h.pass(15, stillFlushing("m5")).Start
	late := h.hear(Report{Host: "m5", Stage: Ready}, h.now)
	if start.IsZero() || !late.Start.Equal(start) || late.CalledOff != "" {
		t.Errorf("the start was %v, and the straggler heard %+v", start, late)
	}
}

func TestARunNeverStartsWithoutAPublisher(t *testing.T) {
	if news := newHall().pass(600, stillFlushing("m0")); !news.Start.IsZero() {
		t.Errorf("the chair said %+v", news)
	}
}

func TestASilentMachineCallsARunOffOnlyBeforeItsStart(t *testing.T) {
	silent := func(r *Report) {
		if r.Host == "m5" {
			r.Host = ""
		}
	}
	h := newHall()
	h.pass(1, func(r *Report) { r.Stage = Arrived })
	if news := h.pass(70, silent); news.CalledOff != "m5 is silent" || !news.Start.IsZero() {
		t.Errorf("before the start, the chair said %+v", news)
	}
	h = newHall()
	h.pass(5, func(*Report) {})
	if news := h.pass(70, silent); news.CalledOff != "" {
		t.Errorf("after the start, the chair said %+v", news)
	}
}

func TestARunEndsOnlyWhenItHasStayedCollapsed(t *testing.T) {
	healthy := Counts{Reads: 100, Tries: 110, Publishes: 5, Acknowledged: 5}
	for want, sick := range map[string]Counts{
		"tries each":          {Reads: 100, Tries: 250, Publishes: 5, Acknowledged: 5},
		"publishes succeeded": {Reads: 100, Tries: 100, Publishes: 5},
	} {
		h := newHall()
		totals := map[string]Counts{}
		each := func(second Counts) func(*Report) {
			return func(r *Report) {
				totals[r.Host] = totals[r.Host].plus(second, 1)
				r.Counts = totals[r.Host]
			}
		}
		h.pass(40, each(healthy))
		h.pass(10, each(sick))
		if news := h.pass(40, each(healthy)); news.Collapsed != "" {
			t.Errorf("10 s of trouble ended the run: %s", news.Collapsed)
		}
		if news := h.pass(35, each(sick)); !strings.Contains(news.Collapsed, want) {
			t.Errorf("after 35 s of %+v, the chair said %q", sick, news.Collapsed)
		}
	}
}

func TestAMachineHearsWhatTheOthersUseOfASharedUplink(t *testing.T) {
	h := newHall()
	h.pass(1, func(r *Report) { r.Uplinks = map[string]Flow{"arena": {In: 1, Out: 2}} })
	news := h.hear(Report{Host: "m1", Uplinks: map[string]Flow{"arena": {In: 100}}}, h.now)
	if got := news.OthersUplinks["arena"]; got != (Flow{In: 9, Out: 18}) {
		t.Errorf("the other nine use %+v", got)
	}
}

func TestOneMachinesFailureCallsTheRunOffAtTheOthers(t *testing.T) {
	lease, err := ports.Reserve(t.TempDir(), []string{"meeting"})
	if err != nil {
		t.Fatal(err)
	}
	defer lease.Close()
	addr := lease.Addr("meeting")
	first, _, _ := net.SplitHostPort(addr)
	publishes := map[string]bool{first: true, "sound": false, "broken": false}
	var machines sync.WaitGroup
	defer machines.Wait()
	for host := range publishes {
		machines.Go(func() {
			m, err := Join(Config{Addr: addr, Host: host, Publishes: publishes})
			if err != nil {
				t.Error(err)
				return
			}
			err = m.Reach(t.Context(), Joined)
			if host == "broken" {
				m.Leave(errors.New("no room"))
				return
			}
			err = cmp.Or(err, m.Reach(t.Context(), Preloaded))
			m.Leave(err)
			if err == nil || !strings.Contains(err.Error(), "broken failed: no room") {
				t.Errorf("%s went on with %v", host, err)
			}
		})
	}
}
