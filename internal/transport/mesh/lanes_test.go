package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/internal/transport/peer"
)

// firstWindow is ten packets, which is all that stock TCP sends at once after a pause.
const firstWindow = 14480

func (s *pipe) AskForBBR() socket.Settings {
	return socket.Settings{Congestion: "cubic", RestartsAfterIdle: true}
}
func (s *pipe) KeepWritesApart(bool)     {}
func (s *pipe) Expect(int)               {}
func (s *pipe) SinceData() time.Duration { return time.Hour }
func (s *pipe) LimitUnsent(int)          {}
func (s *pipe) BreakAfter(time.Duration) {}

func (s *pipe) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	return nil
}

func (s *pipe) Window() socket.Window {
	if s.world.window == 0 {
		return socket.Window{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w := socket.Window{Bytes: s.world.window, RTT: 2 * s.delay, MinRTT: 2 * s.delay, Lossy: s.world.lossy}
	if s.world.paced {
		w.Paced = 2 * w.Bytes
	}
	s.flight = slices.DeleteFunc(s.flight, func(p packet) bool { return !time.Now().Before(p.due) })
	for _, p := range s.flight {
		w.InFlight += len(p.bytes)
	}
	w.Repairing = s.world.lossy && s.lag > 0 && w.InFlight > 0
	return w
}

// laned returns two boxes with narrow windows, of which a has had cause to open lanes, and those lanes.
func laned(w *world) (a, b *host, lanes []*pipe) {
	w.window = firstWindow
	w.inline = func(h *host, _ roster.Member, m peer.Message) { h.chunks <- m }
	a, b = w.pair(nil)
	a.sendChunks(b, peer.Urgent, 1)
	time.Sleep(time.Second)
	<-b.chunks
	w.mu.Lock()
	defer w.mu.Unlock()
	return a, b, w.dialled[1:]
}

func (h *host) sendChunks(to *host, class peer.Class, n int) {
	for i := range n {
		h.Send(to.member.Box, peer.Message{Kind: peer.KindChunkData, Class: class, Tag: [16]byte{byte(i)}, Body: make([]byte, object.ChunkBytes)})
	}
}

func (s *pipe) holdUp(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lag = d
}

func TestOnceItHasLanesABoxSendsAChunkInOneFlightAndClosesThemWhenLongIdle(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b, _ := laned(w)
		a.sendChunks(b, peer.Urgent, 1)
		time.Sleep(11 * time.Millisecond)
		if len(b.chunks) != 1 || a.Stats().Lanes != 4 || a.Stats().HeldBack == "" {
			t.Errorf("%d chunks have come: %+v", len(b.chunks), a.Stats())
		}
		time.Sleep(5 * time.Minute)
		if a.sockets.Load() != 1 || b.sockets.Load() != 1 || a.echo("b") != nil || len(w.dialled) != 5 {
			t.Errorf("%d and %d sockets are left, of %d", a.sockets.Load(), b.sockets.Load(), len(w.dialled))
		}
	})
}

func TestALaneThatIsHeldUpDelaysOnlyWhatItAlreadyCarries(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b, lanes := laned(w)
		lanes[2].holdUp(time.Second)
		a.sendChunks(b, peer.Urgent, 20)
		time.Sleep(900 * time.Millisecond)
		if len(b.chunks) < 16 || len(b.chunks) == 20 {
			t.Errorf("%d chunks of 20 have come", len(b.chunks))
		}
		time.Sleep(time.Second)
		if len(b.chunks) != 20 {
			t.Errorf("in the end %d chunks of 20 came", len(b.chunks))
		}
	})
}

func TestWhileALossIsBeingRepairedPacketsFollowItAndThenStop(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = firstWindow
		w.lossy = true
		w.pair(func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil })
		time.Sleep(time.Minute)
		lane := w.dialled[slices.IndexFunc(w.dialled, func(p *pipe) bool { return !isClosed(p.closed) })]
		writtenIn := func(d time.Duration) int64 {
			before := w.written.Load()
			time.Sleep(d)
			return w.written.Load() - before
		}
		lane.holdUp(100 * time.Millisecond)
		lane.host.Send(lane.other.host.member.Box, peer.Message{Kind: kindOther})
		if writtenIn(20*time.Millisecond) == 0 || writtenIn(40*time.Millisecond) == 0 {
			t.Error("a round trip after the write, nothing followed it")
		}
		lane.holdUp(0)
		time.Sleep(200 * time.Millisecond)
		if writtenIn(200*time.Millisecond) > 0 {
			t.Error("it went on after the repair")
		}
	})
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestBulkIsNotHeldToOnePacedLaneWhoseWindowHasStoppedGrowing(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = 300_000
		w.paced = true
		w.inline = func(h *host, _ roster.Member, m peer.Message) { h.chunks <- m }
		a, b := w.pair(nil)
		a.sendChunks(b, peer.Bulk, 12) // which opens the lanes
		for range 12 {
			<-b.chunks
		}
		time.Sleep(time.Second)
		a.sendChunks(b, peer.Bulk, 12)
		time.Sleep(19 * time.Millisecond)
		if len(b.chunks) != 12 {
			t.Errorf("%d chunks of 12 came in the first flight", len(b.chunks))
		}
	})
}

func TestWhatIsPushedBeginsWithLessThanTheLanesWindowsAndSoonGrows(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = 8 << 20
		w.paced = true
		a, b := w.pair(func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil })
		time.Sleep(time.Second)
		before := w.written.Load()
		for range 64 {
			a.Send(b.member.Box, peer.Message{Kind: kindOther, Class: peer.Bulk, Body: make([]byte, object.ChunkBytes)})
		}
		time.Sleep(15 * time.Millisecond)
		first := w.written.Load() - before
		time.Sleep(150 * time.Millisecond)
		if all := w.written.Load() - before; first > 512<<10 || all < 64*object.ChunkBytes {
			t.Errorf("%d bytes left in the first round trip, and %d in eight", first, all)
		}
	})
}

func TestAStartIsSharedAmongPacedLanesThoughOneHasRoomForIt(t *testing.T) {
	// On more threads the writer may begin before the whole start is queued, and can share out only what it has.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scenario(t, func(t *testing.T, w *world) {
		w.window = 300_000
		w.paced = true
		w.inline = func(h *host, _ roster.Member, m peer.Message) { h.chunks <- m }
		a, b := w.pair(nil)
		a.sendChunks(b, peer.Bulk, 12) // which opens the lanes
		for range 12 {
			<-b.chunks
		}
		time.Sleep(time.Second)
		a.sendChunks(b, peer.Urgent, object.PieceChunks)
		time.Sleep(time.Millisecond)
		w.mu.Lock()
		pipes := slices.Clone(w.dialled)
		w.mu.Unlock()
		carried := 0
		for _, p := range pipes {
			bytes := p.Window().InFlight
			carried += bytes
			if bytes > object.PieceBytes/3 {
				t.Errorf("one lane of five carries %d bytes", bytes)
			}
		}
		if carried < object.PieceBytes {
			t.Errorf("only %d bytes are on their way", carried)
		}
	})
}

func TestAnUrgentChunkPassesABacklogOfBulk(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b, _ := laned(w)
		a.sendChunks(b, peer.Bulk, 100)
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		a.sendChunks(b, peer.Urgent, 1)
		for m := <-b.chunks; m.Class != peer.Urgent; m = <-b.chunks {
		}
		if took := time.Since(began); took > 30*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestCallsAreWholeWhenTheirPiecesOvertakeEachOther(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, _, lanes := laned(w)
		for i, lane := range lanes {
			lane.holdUp(time.Duration(len(lanes)-i) * 7 * time.Millisecond)
		}
		var calls sync.WaitGroup
		for i, size := range []int{0, 1, firstWindow, object.ChunkBytes, 100_000, peer.MaxBodyBytes} {
			calls.Go(func() {
				body := make([]byte, size)
				rand.Read(body)
				if reply, err := a.Call(t.Context(), "b", peer.Message{Kind: kindEcho, Class: peer.Class(i % 3), Body: body}); err != nil || !bytes.Equal(reply.Body, body) {
					t.Errorf("%d bytes came back as %d: %v", size, len(reply.Body), err)
				}
			})
		}
		calls.Wait()
	})
}

func TestAGoodbyeLosesNoNoticeThatIsStillOnALane(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b, lanes := laned(w)
		lanes[2].holdUp(time.Second)
		a.sendChunks(b, peer.Urgent, 20)
		time.Sleep(time.Millisecond)
		a.part(b)
		time.Sleep(10 * time.Second)
		if len(b.chunks) != 20 || a.sockets.Load() != 0 || b.sockets.Load() != 0 {
			t.Errorf("%d chunks of 20 came, and %d and %d sockets are left", len(b.chunks), a.sockets.Load(), b.sockets.Load())
		}
	})
}

func TestALaneThatBreaksFailsTheCallsThatMayHaveBeenOnIt(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, _, lanes := laned(w)
		lanes[0].dead.Store(true)
		time.AfterFunc(time.Second, func() { lanes[0].Close() })
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := a.Call(ctx, "b", peer.Message{Kind: kindEcho, Body: make([]byte, object.ChunkBytes)}); !errors.Is(err, peer.ErrUnreachable) {
			t.Errorf("got %v", err)
		}
		time.Sleep(2 * time.Second)
		if a.echo("b") != nil {
			t.Error("they did not connect again")
		}
	})
}

func TestLanesAreBoundedAndSharedAmongManyLossyPairs(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = firstWindow
		w.lossy = true
		var hosts []*host
		for i := range 21 {
			hosts = append(hosts, w.start(w.enrol(roster.Box(fmt.Sprint("box", i)), roster.Site(fmt.Sprint("site", i))), nil))
		}
		w.settle(hosts...)
		for _, to := range hosts[1:] {
			hosts[0].sendChunks(to, peer.Bulk, 40)
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for _, h := range hosts[1:] {
			if lanes, all := h.sockets.Load()-20, hosts[0].Stats().Lanes; lanes == 0 || all > maxLanes || all < maxLanes/2 {
				t.Errorf("%s has %d lanes of %d", h.member.Box, lanes, all)
			}
		}
	})
}
