package server

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
)

func TestOnlyARoundOfAnswersToOlderConnectionsFillsAPort(t *testing.T) {
	for name, c := range map[string]struct {
		round
		batch  int
		isFull bool
	}{
		"an idle port":                     {round: round{}, batch: leastBatch},
		"a busy one that keeps up":         {round: round{answers: 500}, batch: 500 - leastBatch},
		"one that does not":                {round: round{isSlow: true, answers: 500}, batch: leastBatch, isFull: true},
		"one that has only just caught up": {round: round{wasFull: true, answers: 500}, batch: leastBatch, isFull: true},
		"one that was paused":              {round: round{isSlow: true, answers: 20}, batch: leastBatch},
		"one that is slowed by newcomers":  {round: round{isSlow: true, answers: 500, newcomers: 500}, batch: leastBatch},
		"one that mostly refuses":          {round: round{isSlow: true, answers: 500, isRefusing: true}, batch: 500 - leastBatch},
	} {
		c.roomFor = 1 << 20
		c.newcomers = max(c.newcomers, leastBatch)
		if batch, isFull := judge(c.round); batch != c.batch || isFull != c.isFull {
			t.Errorf("%s: a batch of %d, and is it full? %v", name, batch, isFull)
		}
	}
}

// A laborious frontend takes the CPU for a millisecond over each read.
type laborious struct{ http.Handler }

func (laborious) Takes(string) bool     { return true }
func (laborious) TakeUp() time.Duration { return 0 }
func (laborious) ServeRead(context.Context, *exchange.Response, *exchange.Request) {
	for began := time.Now(); time.Since(began) < time.Millisecond; {
	}
}

func TestAPortIsFullWhileItsRidersTakeAllItsTimeAndNoLonger(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 1000, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- s.Serve(t.Context(), laborious{}) }()
	t.Cleanup(func() { <-stopped })
	r, err := newRounds(s, new(exchange.Port))
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	var riders []io.Writer
	for range 100 {
		rider := dial(t, s.Addr().String())
		ask(rider, "")
		riders = append(riders, rider)
	}
	for began := time.Now(); !r.isFull.Load(); r.await(leastBatch) {
		if time.Since(began) > time.Minute {
			t.Fatal("it was never full")
		}
		io.WriteString(io.MultiWriter(riders...), strings.Repeat(get("/"), 4))
	}
	for began := time.Now(); r.isFull.Load(); time.Sleep(fullPause) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is still full")
		}
	}
}

func TestARefusingPortKeepsItsLineShortOnceNewcomersKeepGivingUpInIt(t *testing.T) {
	limits := connlimit.Limits{Connections: 10, Bytes: 1 << 30}
	s, err := Listen("127.0.0.1:0", limits, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	synctest.Test(t, func(t *testing.T) {
		r, err := newRounds(s, new(exchange.Port))
		if err != nil {
			t.Fatal(err)
		}
		defer r.close()
		line := fullLine
		growth := 0
		leaveFor := func(length time.Duration) {
			for began := time.Now(); time.Since(began) < length; time.Sleep(fullTime / 2) {
				r.noteLost(time.Now().Add(-2*time.Second), line)
				line += growth
			}
		}
		leaveFor(3 * time.Second)
		if r.hasNoRoom(fullLine) {
			t.Error("a flood at a box that refuses nothing shortened the line")
		}
		time.Sleep(fullTime)
		r.isOverloaded = func() bool { return true }
		growth = -1
		leaveFor(5 * time.Second)
		if r.hasNoRoom(fullLine) {
			t.Error("a line that was shrinking was cut short")
		}
		time.Sleep(fullTime)
		growth = 0
		leaveFor(2 * time.Second)
		if r.hasNoRoom(fullLine) {
			t.Error("one burst shortened the line")
		}
		leaveFor(time.Second)
		r.hasNoRoom(outrunLine)
		for range 5 {
			time.Sleep(fullTime / 2)
			if !r.hasNoRoom(outrunLine) || r.hasNoRoom(outrunLine-1) {
				t.Fatal("the line was not kept short while it kept filling")
			}
		}
		time.Sleep(2 * fullTime)
		if r.hasNoRoom(fullLine) {
			t.Error("the line stayed short after the flood")
		}
	})
}
