package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

// scenario runs on synctest's clock, so the times in these tests are exact however busy the machine is.
func scenario(t *testing.T, run func(t *testing.T, w *world)) {
	synctest.Test(t, func(t *testing.T) { run(t, newWorld(t)) })
}

func TestAWarmCallTakesOneRoundTripAndKnowsItsCaller(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(func(_ context.Context, from roster.Member, _ peer.Message) ([]byte, error) {
			time.Sleep(300 * time.Millisecond)
			return fmt.Append(nil, from.Box, " ", from.Site, " ", from.Trusted), nil
		})
		for caller, want := range map[*host]string{a: "a north false", b: "b south false"} {
			began := time.Now()
			reply, err := caller.Call(t.Context(), map[*host]roster.Box{a: "b", b: "a"}[caller], peer.Message{Kind: kindOther})
			if took := time.Since(began); err != nil || string(reply.Body) != want || took != 320*time.Millisecond || reply.Transit != 20*time.Millisecond {
				t.Errorf("got %q, %v after %v with a transit of %v", reply.Body, err, took, reply.Transit)
			}
		}
		if near := a.Neighbours(); len(near) != 1 || near[0] != (peer.Neighbour{Site: "south", RTT: 20 * time.Millisecond}) {
			t.Errorf("neighbours are %v", near)
		}
		if w.dials.Load() != 1 {
			t.Errorf("the pair dialled %d times", w.dials.Load())
		}
	})
}

func TestBodiesOfEverySizeArriveWholeWhenClassesInterleave(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, _ := w.pair(nil)
		var calls sync.WaitGroup
		for _, size := range []int{0, 1, object.ChunkBytes, 68 << 10, 68<<10 + 1, 2 * 68 << 10, peer.MaxBodyBytes} {
			for class := range peer.Background + 1 {
				calls.Go(func() {
					body := make([]byte, size)
					rand.Read(body)
					reply, err := a.Call(t.Context(), "b", peer.Message{Kind: kindEcho, Class: class, Body: body})
					if err != nil || !bytes.Equal(reply.Body, body) {
						t.Errorf("%d bytes in class %d came back as %d: %v", size, class, len(reply.Body), err)
					}
				})
			}
		}
		calls.Wait()
	})
}

func TestAPanicInAHandlerCostsOnlyThatCall(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(func(context.Context, roster.Member, peer.Message) ([]byte, error) { panic("a bug") })
		for _, to := range []roster.Box{"a", "b"} {
			_, err := a.Call(t.Context(), to, peer.Message{Kind: kindOther})
			if refusal, ok := errors.AsType[*object.Refusal](err); !ok || refusal.Reason != object.NotNow {
				t.Errorf("calling %s gave %v", to, err)
			}
		}
		if err := a.echo("b"); err != nil || b.Stats().Panics != 1 {
			t.Errorf("afterwards: %v, with %d panics counted", err, b.Stats().Panics)
		}
	})
}

func TestBoxesThatDialEachOtherAtOnceLoseNothingAndKeepOneConnection(t *testing.T) {
	for lag := time.Duration(0); lag <= 60*time.Millisecond; lag += 5 * time.Millisecond {
		scenario(t, func(t *testing.T, w *world) {
			var handled atomic.Int64
			slow := func(context.Context, roster.Member, peer.Message) ([]byte, error) {
				handled.Add(1)
				time.Sleep(time.Second)
				return nil, nil
			}
			first := w.enrol("a", "north")
			second := w.enrol("b", "south")
			a := w.start(first, slow)
			b := w.start(second, slow)
			var calls sync.WaitGroup
			for i := range 40 {
				for _, from := range []*host{a, b} {
					calls.Go(func() {
						to := roster.Box("b")
						after := time.Duration(i) * 3 * time.Millisecond
						if from == b {
							to = "a"
							after += lag
						}
						time.Sleep(after)
						from.Send(to, peer.Message{Kind: kindOther, Class: peer.Background})
						if _, err := from.Call(t.Context(), to, peer.Message{Kind: kindOther}); err != nil {
							t.Errorf("with a lag of %v: %v", lag, err)
						}
					})
				}
			}
			calls.Wait()
			time.Sleep(5 * time.Second)
			if handled.Load() != 160 || a.sockets.Load() != 1 || b.sockets.Load() != 1 || a.Link("b").Suspect || b.Link("a").Suspect {
				t.Errorf("with a lag of %v: %d of 160 handled, %d and %d sockets, %+v", lag, handled.Load(), a.sockets.Load(), b.sockets.Load(), a.Link("b"))
			}
		})
	}
}

// With no delay on the link, one of the two connections can be retired before the calls that waited for it have woken.
func TestACallThatWaitsForADialOutlivesAConnectionThatIsRetiredAtOnce(t *testing.T) {
	for range 20 {
		scenario(t, func(t *testing.T, w *world) {
			w.oneWay = func(_, _ roster.Site) time.Duration { return 0 }
			answer := func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil }
			first := w.enrol("a", "north")
			second := w.enrol("b", "north")
			callers := map[roster.Box]*host{"b": w.start(first, answer), "a": w.start(second, answer)}
			var calls sync.WaitGroup
			for range 50 {
				for to, from := range callers {
					calls.Go(func() {
						if _, err := from.Call(t.Context(), to, peer.Message{Kind: kindOther}); err != nil {
							t.Error(err)
						}
					})
				}
			}
			calls.Wait()
		})
	}
}

func TestACutIsNoticedAndMendedWithinTwoSecondsOfHealing(t *testing.T) {
	for length := 3 * time.Second; length < 40*time.Second; length += 1700 * time.Millisecond {
		scenario(t, func(t *testing.T, w *world) {
			a, b := w.pair(nil)
			time.Sleep(10 * time.Minute)
			b.cut.Store(true)
			lost := make(chan error, 1)
			go func() { lost <- a.echo("b") }()
			time.Sleep(length)
			if !a.Link("b").Suspect {
				t.Errorf("not suspect after %v", length)
			}
			b.cut.Store(false)
			time.Sleep(2 * time.Second)
			if link := a.Link("b"); link.Suspect || !link.Warm {
				t.Errorf("two seconds after a cut of %v: %+v", length, link)
			}
			if err := errors.Join(a.echo("b"), b.echo("a")); err != nil {
				t.Errorf("after a cut of %v: %v", length, err)
			}
			if err := <-lost; !errors.Is(err, peer.ErrUnreachable) {
				t.Errorf("the call that was lost gave %v", err)
			}
			time.Sleep(10 * time.Second)
			if a.sockets.Load() != 1 || b.sockets.Load() != 1 {
				t.Errorf("%d and %d sockets are left", a.sockets.Load(), b.sockets.Load())
			}
		})
	}
}

func TestABoxThatRestartsIsWarmAgainUnasked(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(nil)
		b.stop()
		time.Sleep(time.Minute)
		if err := a.echo("b"); !errors.Is(err, peer.ErrUnreachable) || !a.Link("b").Suspect {
			t.Errorf("while it was down: %v, %+v", err, a.Link("b"))
		}
		w.start(b.credentials, nil)
		time.Sleep(2 * time.Second)
		if link := a.Link("b"); link.Suspect || !link.Warm {
			t.Errorf("after its restart: %+v", link)
		}
	})
}

// Each case has an idle link of its own, since a doubt begins a trial, whose answers would clear the next.
func TestDoubtIsNoVerdictUntilAFewRoundTripsHavePassed(t *testing.T) {
	for name, cut := range map[string]bool{"whole": false, "cut": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				a, b := w.pair(nil)
				time.Sleep(time.Minute)
				b.cut.Store(cut)
				a.Probe("b")
				before := a.Link("b").Suspect
				time.Sleep(61 * time.Millisecond)
				if before || a.Link("b").Suspect != cut {
					t.Errorf("suspect: %v, and then %v", before, a.Link("b").Suspect)
				}
			})
		})
	}
}

func TestASilentSiteMateIsSuspectedWithoutAnyCall(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		first := w.enrol("a", "north")
		second := w.enrol("b", "north")
		a := w.start(first, nil)
		b := w.start(second, nil)
		time.Sleep(10 * time.Minute)
		b.cut.Store(true)
		time.Sleep(3 * time.Second)
		if !a.Link("b").Suspect {
			t.Error("it is not suspect")
		}
	})
}

func TestIdleConnectionsBetweenSitesAreNearlySilent(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		var hosts []*host
		for i := range 12 {
			hosts = append(hosts, w.start(w.enrol(roster.Box(fmt.Sprint("box", i)), roster.Site(fmt.Sprint("site", i%3))), nil))
		}
		w.settle(hosts...)
		t.Logf("connecting 48 pairs between sites took %d bytes", w.written.Load())
		time.Sleep(5 * time.Minute)
		before := w.written.Load()
		time.Sleep(10 * time.Minute)
		perBox := float64(w.written.Load()-before) / 600 / 12
		t.Logf("idle: %.2f bytes a second for each box", perBox)
		if perBox > 2 {
			t.Error("that is too many")
		}
		for _, h := range hosts {
			if h.Stats().Warm != 11 {
				t.Errorf("%s has %d connections", h.member.Box, h.Stats().Warm)
			}
		}
	})
}

func TestARevokedBoxIsDroppedAndKeptOut(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(nil)
		w.revoked.Store(roster.Box("b"), true)
		time.Sleep(5 * time.Second)
		if err := b.echo("a"); err == nil || a.echo("b") == nil || a.Link("b").Warm {
			t.Errorf("they still talk: %v, %+v", err, a.Link("b"))
		}
	})
}

func TestOnlyTheEnrolledBoxGetsIn(t *testing.T) {
	impostors := map[string]func(*world) *identity.Credentials{
		"of another network":   func(w *world) *identity.Credentials { return newWorld(w.t).certify("c", "south") },
		"with a member's name": func(w *world) *identity.Credentials { return w.certify("b", "south") },
		"whose certificate is spent": func(w *world) *identity.Credentials {
			old := w.certify("c", "south")
			time.Sleep(identity.Lifetime + time.Hour)
			return old
		},
	}
	for name, impostor := range impostors {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				credentials := impostor(w)
				w.enrol("b", "south")
				w.start(w.enrol("a", "north"), nil)
				if err := w.start(credentials, nil).echo("a"); !errors.Is(err, peer.ErrUnreachable) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestABoxAtAnothersAddressIsNotTakenForIt(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.enrol("b", "south")
		squatter := w.start(w.certify("c", "south"), nil)
		w.mu.Lock()
		w.hosts["b"] = squatter
		w.mu.Unlock()
		if err := w.start(w.enrol("a", "north"), nil).echo("b"); err == nil || !strings.Contains(err.Error(), "the box at that address is c") {
			t.Errorf("got %v", err)
		}
	})
}

func TestANewerProtocolIsRefusedInPlainWords(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, _ := w.pair(nil)
		socket, err := w.dial(t.Context(), a, "b")
		if err != nil {
			t.Fatal(err)
		}
		config := a.baseConfig()
		config.NextProtos = []string{"tidewater/9"}
		if err := tls.Client(socket, config).Handshake(); err == nil || !strings.Contains(explain(err).Error(), "upgrade") {
			t.Errorf("got %v", err)
		}
	})
}

func TestConnectionsLeftHangingDoNotKeepABoxOut(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a := w.start(w.enrol("a", "north"), nil)
		vandal := &host{member: roster.Member{Site: "north"}}
		for range 3 * maxHandshakes {
			go w.dial(t.Context(), vandal, "a")
		}
		time.Sleep(100 * time.Millisecond)
		if n := a.sockets.Load(); n != 3*maxHandshakes {
			t.Fatalf("only %d are hanging", n)
		}
		if err := w.start(w.certify("b", "south"), nil).echo("a"); err != nil {
			t.Error(err)
		}
	})
}
