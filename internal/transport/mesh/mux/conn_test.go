package mux

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

// A handler is an Owner that cares only for messages.
type handler func(context.Context, peer.Message) ([]byte, error)

func (h handler) Serve(ctx context.Context, m peer.Message, _ []byte) ([]byte, error) {
	return h(ctx, m)
}
func (handler) Take(peer.Message, []byte) bool     { return false }
func (handler) TakeMayWait(peer.Kind, []byte) bool { return false }
func (handler) Heard(time.Time)                    {}
func (handler) Measured(time.Duration)             {}
func (handler) Sending(peer.Kind, int)             {}
func (handler) Go(job func())                      { go job() }
func (handler) Narrow(bool)                        {}
func (handler) Leaving(bool)                       {}

func echo(_ context.Context, m peer.Message) ([]byte, error) { return m.Body, nil }

// start runs a Conn without TLS, and returns the raw other end of its socket, which has no buffer.
func start(t *testing.T, h handler) (c *Conn, far net.Conn, ended chan error) {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	c, ended = run(t, near, h)
	return c, far, ended
}

func run(t *testing.T, socket net.Conn, h handler) (*Conn, chan error) {
	wire := NewWire(socket)
	ended := make(chan error, 1)
	c := New(t.Context(), wire, wire, h, Loads{Sender: new(Load), All: new(Load)})
	go func() { ended <- c.Run() }()
	return c, ended
}

// frames reads every header that a Conn sends until it falls silent.
func frames(far net.Conn) (got []header) {
	far.SetReadDeadline(time.Now().Add(time.Second))
	r := bufio.NewReader(far)
	for {
		h, err := readHeader(r)
		if err != nil {
			return got
		}
		got = append(got, h)
		r.Discard(h.size)
	}
}

func TestAnUrgentFrameWaitsBehindOnePieceAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		c.Send(peer.Message{Class: peer.Background, Body: make([]byte, 3*pieceBytes)}, nil)
		synctest.Wait()
		c.Send(peer.Message{Class: peer.Bulk}, nil)
		c.Send(peer.Message{Class: peer.Urgent}, nil)
		var order []peer.Class
		for _, h := range frames(far) {
			order = append(order, h.class)
		}
		if want := []peer.Class{peer.Background, peer.Urgent, peer.Bulk, peer.Background, peer.Background}; !slices.Equal(order, want) {
			t.Errorf("the classes left in the order %v", order)
		}
	})
}

func TestACallThatIsGivenUpWhileQueuedIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		c.Ping()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Call(ctx, peer.Message{Body: []byte("late")}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		if got := frames(far); len(got) != 1 {
			t.Errorf("sent %+v", got)
		}
	})
}

func TestOnlyUnwantedNoticesThatHaveNotStartedToLeaveAreWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		send := func(kind peer.Kind, class peer.Class, tag byte, route string, bytes int) {
			c.Send(peer.Message{Kind: kind, Class: class, Tag: [16]byte{tag}, Body: make([]byte, bytes)}, []byte(route))
			synctest.Wait()
		}
		send(peer.KindChunkData, peer.Bulk, 1, "to b", 2*pieceBytes)
		send(peer.KindChunkData, peer.Bulk, 2, "to b", 1)
		send(peer.KindChunkData, peer.Bulk, 3, "to b", 1)
		send(peer.KindChunkData, peer.Bulk, 4, "to c", 1)
		send(peer.KindNoChunks, peer.Bulk, 5, "to b", 1)
		send(peer.KindChunkData, peer.Background, 6, "to b", 1)
		withdrawn := c.Withdraw(peer.KindChunkData, []byte("to b"), func(tag [16]byte) bool { return tag[0] != 3 })
		var sent []byte
		for _, h := range frames(far) {
			sent = append(sent, h.tag[0])
		}
		if !slices.Equal(withdrawn, [][16]byte{{2}, {6}}) || !slices.Equal(sent, []byte{1, 1, 3, 4, 5}) {
			t.Errorf("it withdrew %v, and sent %v", withdrawn, sent)
		}
	})
}

func TestAnAnswerThatIsCancelledWhileQueuedIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, far, _ := start(t, echo)
		for _, h := range []header{{typ: typeRequest, id: 1}, {typ: typeRequest, id: 2}, {typ: typeRequest, id: 3}, {typ: typeCancel, id: 2}} {
			far.Write(h.append(nil))
			synctest.Wait()
		}
		if got := frames(far); len(got) != 2 || got[0].id != 1 || got[1].id != 3 {
			t.Errorf("sent %+v", got)
		}
	})
}

func TestGivingUpCancelsTheHandlerAndARefusalArrivesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := object.Refusal{Reason: object.NotFound, Detail: "deleted", Version: 300}
		var cancelled atomic.Bool
		c, far, _ := start(t, echo)
		run(t, far, func(ctx context.Context, m peer.Message) ([]byte, error) {
			if m.Kind == 1 {
				<-ctx.Done()
				cancelled.Store(true)
			}
			return nil, &want
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		c.Call(ctx, peer.Message{Kind: 1})
		synctest.Wait()
		if _, err := c.Call(t.Context(), peer.Message{Kind: 2}); *object.AsRefusal(err) != want || !cancelled.Load() {
			t.Errorf("got %+v; the first handler was cancelled: %v", object.AsRefusal(err), cancelled.Load())
		}
	})
}

func TestAFloodInOneClassIsRefusedAndLeavesTheOthersAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		run(t, far, func(_ context.Context, m peer.Message) ([]byte, error) {
			if m.Class == peer.Bulk {
				time.Sleep(time.Hour)
			}
			return nil, nil
		})
		var refused atomic.Int64
		var calls sync.WaitGroup
		for range maxHandlers + 10 {
			calls.Go(func() {
				if _, err := c.Call(t.Context(), peer.Message{Class: peer.Bulk}); err != nil {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		if _, err := c.Call(t.Context(), peer.Message{}); err != nil || refused.Load() != 10 {
			t.Errorf("%d were refused, and an urgent call gave %v", refused.Load(), err)
		}
		calls.Wait()
	})
}

func TestACrowdOfBoxesIsBoundedTogetherAndAModestOneIsStillHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boxes = 10
		var shared Load
		var handled atomic.Int64
		connect := func() *Conn {
			c, far, _ := start(t, echo)
			wire := NewWire(far)
			go New(t.Context(), wire, wire, handler(func(context.Context, peer.Message) ([]byte, error) {
				handled.Add(1)
				time.Sleep(time.Hour)
				return nil, nil
			}), Loads{Sender: new(Load), All: &shared}).Run()
			return c
		}
		var calls sync.WaitGroup
		for range boxes {
			c := connect()
			for range maxHandlers / 2 {
				calls.Go(func() { c.Call(t.Context(), peer.Message{Body: []byte("who has it?")}) })
			}
			synctest.Wait()
		}
		if handled.Load() > maxBoxHandlers+boxes*modestHandlers {
			t.Errorf("%d were being handled at once", handled.Load())
		}
		if _, err := connect().Call(t.Context(), peer.Message{}); err != nil {
			t.Errorf("a box with one call got %v", err)
		}
		calls.Wait()
		if shared[peer.Urgent].handlers.Load() != 0 || shared[peer.Urgent].bytes.Load() != 0 {
			t.Error("some of the room was not given back")
		}
	})
}

func TestABoxThatSendsButNeverReadsIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, far, ended := start(t, echo)
		far.Write(bytes.Repeat([]byte{byte(typePing)}, 2*controlLimitBytes/FrameOverheadBytes))
		if err := <-ended; !errors.Is(err, errNotReading) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestRetiringWaitsForCallsInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func(_ context.Context, m peer.Message) ([]byte, error) {
			time.Sleep(time.Duration(m.Kind) * time.Second)
			return nil, nil
		}
		a, far, aEnded := start(t, slow)
		b, bEnded := run(t, far, slow)
		results := make(chan error, 2)
		for kind, c := range []*Conn{a, b} {
			go func() {
				_, err := c.Call(t.Context(), peer.Message{Kind: peer.Kind(kind + 1)})
				results <- err
			}()
		}
		synctest.Wait()
		a.Retire(false)
		if _, err := a.Call(t.Context(), peer.Message{}); err != ErrRetired {
			t.Errorf("a new call gave %v", err)
		}
		if err := errors.Join(<-results, <-results); err != nil {
			t.Error(err)
		}
		if first, second := <-aEnded, <-bEnded; first != ErrGoodbye && second != ErrGoodbye {
			t.Errorf("they ended with %v and %v", first, second)
		}
	})
}

// Whatever arrives, a Conn must not panic or hang, and its own call must return.
func FuzzFrames(f *testing.F) {
	for typ := typeRequest; typ <= typePad; typ++ {
		h := header{typ: typ, class: peer.Bulk, id: 1, length: 3}
		f.Add(append(h.append(nil), 1, 2, 3))
	}
	f.Add(append(piece{header: header{typ: typeTagged, length: 3, offset: 1, size: 2}}.appendHeader(nil), 1, 2))
	f.Fuzz(func(t *testing.T, hostile []byte) {
		c, far, ended := start(t, echo)
		go io.Copy(io.Discard, far)
		called := make(chan struct{})
		go func() {
			defer close(called)
			if reply, err := c.Call(t.Context(), peer.Message{}); err == nil && reply.Transit <= 0 {
				t.Errorf("a transit of %v", reply.Transit)
			}
		}()
		far.Write(hostile)
		far.Close()
		<-ended
		<-called
	})
}

func TestPiecesThatClaimMoreThanTheirMessageEndTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, far, ended := start(t, echo)
		p := piece{header: header{typ: typeNotice, length: 3, serial: 9, size: 2}}
		far.Write(bytes.Repeat(append(p.appendHeader(nil), "ab"...), 2))
		if err := <-ended; !errors.Is(err, errProtocol) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// A trickle is a socket that gives its bytes a few at a time, and knows whether the reader expects more than will come.
type trickle struct {
	net.Conn
	TCP
	left           *bytes.Buffer
	step, expected int
	overshot       bool
}

func (s *trickle) Expect(n int) {
	s.expected = max(s.expected, n)
	s.overshot = s.overshot || n > s.left.Len()
}

func (s *trickle) Read(p []byte) (int, error) { return s.left.Read(p[:min(len(p), s.step)]) }

// unsealed opens records as TLS does: it holds back a part of one, and reads only when it has no whole one.
type unsealed struct {
	raw   *bufio.Reader
	plain []byte
}

func (u *unsealed) Read(p []byte) (int, error) {
	if len(u.plain) == 0 {
		var header [5]byte
		if _, err := io.ReadFull(u.raw, header[:]); err != nil {
			return 0, err
		}
		u.plain = make([]byte, int(header[3])<<8|int(header[4]))
		io.ReadFull(u.raw, u.plain)
	}
	n := copy(p, u.plain)
	u.plain = u.plain[n:]
	return n, nil
}

func TestAReaderSleepsThroughAChunkButNeverWaitsForBytesThatAreNotComing(t *testing.T) {
	frame := append(header{typ: typeReply, length: object.ChunkBytes}.append(nil), make([]byte, object.ChunkBytes)...)
	for _, step := range []int{1, 3, 1448, 16389, 40000} {
		s := &trickle{left: new(bytes.Buffer), step: step}
		for record := range slices.Chunk(frame, recordBytes) {
			s.left.Write(append([]byte{23, 3, 3, byte(len(record) >> 8), byte(len(record))}, record...))
		}
		wire := &Wire{Conn: s, tcp: s, active: new(atomic.Bool)}
		c := New(t.Context(), &Wire{}, nil, handler(echo), Loads{Sender: new(Load), All: new(Load)})
		if err := c.read(wire, &unsealed{raw: bufio.NewReaderSize(wire, 1<<16)}); err != io.EOF || s.overshot || s.expected < recordBytes {
			t.Errorf("in steps of %d: %v; it expected %d bytes at most; too many: %v", step, err, s.expected, s.overshot)
		}
	}
}

func TestAMessageIsSeenToArriveBeforeItIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		far.Write(header{typ: typeNotice, length: 2000}.append(nil))
		time.Sleep(time.Second)
		far.Write(make([]byte, 1000))
		sent := time.Now()
		time.Sleep(time.Second)
		if last := c.Arriving(); !last.Equal(sent) {
			t.Errorf("the last bytes came at %v, and not %v", sent, last)
		}
	})
}
