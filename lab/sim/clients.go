package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

const (
	// names are few, so that publishers and readers meet on them.
	names   = 5
	writers = 2
	// patience is how long a client waits for a read, and movePatience for a move that it asked for.
	patience     = 15 * time.Second
	movePatience = 30 * time.Second
)

func nameOf(i int) object.Name { return object.Name(fmt.Sprint("sim/", i)) }

// A habit is how a reader keeps from going backwards.
type habit int

const (
	sendsMinVersion habit = iota
	keepsCookie
	// sendsPosition is a cookie that has seen so many names that it has a pair for none of these.
	sendsPosition
	// staysHome sends Min-Version too, but to one box and for one name: demand that should draw a floor copy.
	staysHome
	habits
	// remembersNothing may go backwards.
	remembersNothing
)

// A reader makes one request at a time.
type reader struct {
	habit    habit
	highest  map[object.Name]object.Version
	cookie   session.Versions
	position object.Version
}

func (c *reader) bound(q *api.Query) {
	switch c.habit {
	case sendsMinVersion, staysHome:
		q.MinVersion = c.highest[q.Name]
	case keepsCookie:
		c.cookie.Bound(q)
	case sendsPosition:
		q.MinPosition = c.position
	}
}

func (c *reader) saw(name object.Name, v object.Version) {
	if c.habit != remembersNothing {
		c.highest[name] = max(c.highest[name], v)
		c.position = max(c.position, v)
		c.cookie.Note(name, v)
	}
}

func (s *sim) startClients(ctx context.Context) {
	for i := range names {
		s.publish(s.boxes[0].run, api.Upload{Name: nameOf(i)}, anyContent(rand.New(rand.NewPCG(s.seed, uint64(i)))))
	}
	clients := uint64(0)
	loop := func(pace time.Duration, act func(*rand.Rand)) {
		clients++
		random := rand.New(rand.NewPCG(s.seed, 200+clients))
		s.work.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(upTo(random, pace)) {
				act(random)
			}
		})
	}
	for range writers {
		loop(4*time.Second, s.write)
	}
	loop(4*time.Second, s.move)
	for h := range habits {
		c := &reader{habit: h, highest: map[object.Name]object.Version{}}
		loop(time.Second, func(random *rand.Rand) {
			if h == staysHome {
				s.read(c, s.runOf(s.boxes[len(s.boxes)-1]), api.Query{Name: nameOf(0)})
			} else {
				s.read(c, s.runOf(pick(random, s.boxes)), s.anyQuery(random))
			}
		})
	}
	loop(time.Second, func(random *rand.Rand) {
		q := s.anyQuery(random)
		if rec, ok := s.anyRecord(random); ok && random.IntN(2) == 0 {
			q.Name = rec.Name
			q.Version = rec.Version
		}
		s.read(&reader{habit: remembersNothing}, s.runOf(pick(random, s.boxes)), q)
	})
}

// askAtOnce reads every name at a box that has this moment started or resumed. Hold mu.
func (s *sim) askAtOnce(b *box) {
	for i := range names {
		r := b.run
		s.work.Go(func() {
			s.read(&reader{habit: remembersNothing}, r, api.Query{Name: nameOf(i)})
		})
	}
}

// runOf is nil if the box would not take a connection.
func (s *sim) runOf(b *box) (r *run) {
	s.locked(func() {
		if !b.dead && !b.paused {
			r = b.run
		}
	})
	return r
}

// anyRecord is a version that was committed at some time, most often lately.
func (s *sim) anyRecord(random *rand.Rand) (rec object.Record, ok bool) {
	back := random.IntN(1 + random.IntN(40))
	s.locked(func() {
		if n := len(s.history.order); n > 0 {
			rec = s.history.order[n-1-back%n].Record
			ok = true
		}
	})
	return rec, ok
}

func (s *sim) anyQuery(random *rand.Rand) api.Query {
	q := api.Query{Name: nameOf(random.IntN(names)), Peek: random.IntN(10) == 0}
	if random.IntN(10) == 0 {
		q.Patience = 3 * time.Second
	}
	from := random.Float64()
	length := random.Float64()
	if random.IntN(4) == 0 {
		q.Span = func(rec object.Record) object.Span {
			offset := int64(from * float64(rec.Size))
			return object.Span{Offset: offset, Length: int64(length * float64(rec.Size-offset))}
		}
	}
	return q
}

// A reading is one read, as its client saw it.
type reading struct {
	api.Query
	at      *run
	began   time.Time
	answer  api.Answer
	body    []byte
	refusal *object.Refusal
	// brokeOff is why the body ended early.
	brokeOff error
	// ownCopy is a version that the box could have served from its own floor when the read began.
	ownCopy object.Version
	// behind says that the box was then short of what it had before its disk was spoilt.
	behind bool
	// unrecorded says that the box, when it refused, lacked entries that its disk would not take.
	unrecorded bool
}

func (s *sim) read(c *reader, r *run, q api.Query) (got reading) {
	if r == nil {
		return got
	}
	c.bound(&q)
	got = reading{Query: q, at: r, began: time.Now()}
	s.locked(func() {
		got.ownCopy = s.ownCopy(r, q)
		got.behind = r.ledger.Position() < r.mayAwait
	})
	ctx, cancel := context.WithTimeout(r.net.Context(), patience)
	defer cancel()

	become(r.process)
	answer, err := r.delivery.Reader.Open(ctx, q)
	if err != nil {
		got.refusal = object.AsRefusal(err)
		got.unrecorded = r.ledger.Unrecorded() != nil
	} else {
		got.answer = answer
		got.body = bytes.Clone(answer.First)
	}
	if err == nil && answer.Rest != nil {
		for err == nil {
			var next []byte
			next, err = answer.Rest.Next()
			got.body = append(got.body, next...)
		}
		answer.Rest.Close()
		if err != io.EOF {
			got.brokeOff = err
		}
	}
	become(outside)

	s.locked(func() {
		if r.alive() { // or else the client heard nothing
			s.checkRead(c, got)
		}
	})
	return got
}
