package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A try is one request to one box, on behalf of a read.
type try struct {
	*read
	pool *pool
	// version, unless zero, is asked for exactly. least, unless zero, is the newest that the client has seen.
	version, least uint64
	// asked is the read's range, and resumeAt how many of its bytes the client already had.
	asked    string
	resumeAt int64
	// number is its place among the read's tries, from 1.
	number int
	// hedge is set if an earlier try of the read was still open when this one began.
	hedge bool

	// What the answer's header said.
	status   int
	answered uint64
	source   string
	stale    bool

	// Guarded by the read's lock.
	heard  time.Duration
	failed bool
}

func (t *try) run() { t.read.conclude(t, t.exchange()) }

func (t *try) exchange() verdict {
	if t.hedge {
		err := t.hedges.take(t.ctx, t.Patience.Silence)
		if err != nil {
			return verdict{outcome: history.Refused, note: err.Error()}
		}
		defer t.hedges.give()
	}
	answer, release, err := t.ask()
	if errors.Is(err, syscall.ECONNREFUSED) {
		return verdict{outcome: history.Refused, note: "connection refused"}
	} else if err != nil {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.starving()
		}
		return verdict{outcome: history.Broken, note: err.Error()}
	}
	t.status = answer.StatusCode
	t.read.hear(t)
	if t.status == http.StatusOK || t.status == http.StatusPartialContent {
		v, whole := t.receive(answer)
		release(whole)
		return v
	}
	release(false)
	return t.judgeRefusal(answer)
}

// starving lets a try wait for a connection only as long as it would for a silent box. A longer
// queue would send its reads after the overload that made it was over.
//
// It counts only a live read's sole try. A hedge may be at a paused box, and would have waited anyway.
func (t *try) starving() time.Duration {
	if t.row.Live && !t.hedge {
		t.starved.Add(1)
	}
	return t.Patience.Silence
}

// interim takes a 1xx as part of an answer: the box is not silent, though it has given no byte of the object.
func (t *try) interim() { t.read.hear(t) }

// span is the bytes wanted from this box. Last may lie beyond the object.
func (t *try) span() (span workload.Range, ranged bool) {
	span, ranged = (workload.Event{Arg: t.asked}).Range()
	if !ranged {
		span.Last = wholeObject
	}
	span.First += t.resumeAt
	return span, ranged || t.resumeAt > 0
}

const wholeObject = 1<<63 - 1

func wrong(format string, args ...any) verdict {
	return verdict{outcome: history.Wrong, final: true, note: fmt.Sprintf(format, args...)}
}

func (t *try) judgeRefusal(answer *http.Response) verdict {
	span, ranged := t.span()
	switch {
	case t.status == http.StatusServiceUnavailable && answer.Header.Get("Tidewater-Retry") == "later":
		return verdict{outcome: history.Refused, later: true, note: answer.Status + ", until later"}
	case t.status >= 500:
		return verdict{outcome: history.Refused, note: answer.Status}
	case t.status < 400:
		return wrong("%s is neither the object nor a refusal", answer.Status)
	case t.status == http.StatusNotFound && t.least > 0 && !t.pinned:
		return wrong("404, though the client had seen version %d", t.least)
	case t.status == http.StatusNotFound && !t.name.AcknowledgedBy(t.row.Due):
		return verdict{outcome: history.Unscored, final: true}
	case t.status != http.StatusRequestedRangeNotSatisfiable:
		return verdict{outcome: history.Refused, final: true, note: answer.Status}
	}
	stated, err := strconv.ParseInt(strings.TrimPrefix(answer.Header.Get("Content-Range"), "bytes */"), 10, 64)
	tooShort := func(c content.Content) bool { return c.Size <= span.First && (err != nil || c.Size == stated) }
	excuse := t.name.Earliest(max(t.least, t.version), tooShort)
	if !ranged || excuse == 0 {
		return wrong("416 for a range that the object has")
	}
	return verdict{outcome: history.Unscored, final: true, excuse: excuse}
}

// receive checks an answer that has bytes. whole is whether all of its body was read.
func (t *try) receive(answer *http.Response) (v verdict, whole bool) {
	t.source = answer.Header.Get("Tidewater-Source")
	t.stale = answer.Header.Get("Tidewater-Stale") == "1"
	t.answered = t.version
	if t.row.Op == workload.Call {
		t.answered, _ = strconv.ParseUint(answer.Header.Get(courier.VersionHeader), 10, 64)
	} else if !t.pinned {
		t.answered, _ = strconv.ParseUint(answer.Header.Get("Tidewater-Version"), 10, 64)
	}
	switch {
	case t.answered == 0 && !t.pinned:
		return wrong("the answer has no Tidewater-Version"), false
	case t.version != 0 && t.answered != t.version:
		return wrong("asked for version %d and got %d", t.version, t.answered), false
	case t.answered < t.least:
		return wrong("version %d, though the client had seen %d", t.answered, t.least), false
	}
	span, _ := t.span()
	position, size, err := extent(answer, span)
	if err != nil {
		return wrong("%v", err), false
	}
	candidates, known := t.name.Candidates(t.answered)
	check := newVerifier(candidates, size, position)
	if len(check.suspects) == 0 {
		return wrong("no publish of this name is version %d with %d bytes", t.answered, size), false
	}
	size = check.suspects[0].Size
	end := min(span.Last, size-1) + 1
	if end <= span.First && size > 0 {
		return wrong("bytes for a range that starts past the end"), false
	}
	return t.stream(answer, check, known, position, span.First, end)
}

// stream reads the body, which begins at position, until end. Bytes before first are checked but not counted.
func (t *try) stream(answer *http.Response, check verifier, known bool, position, first, end int64) (v verdict, whole bool) {
	buffer := t.buffers.Get().(*[bufferBytes]byte)
	defer t.buffers.Put(buffer)
	for began := position; ; {
		n, err := answer.Body.Read(buffer[:])
		if !check.consume(buffer[:n]) {
			return wrong("bytes %d to %d are not those of version %d", position, position+int64(n)-1, t.answered), false
		}
		position += int64(n)
		publish, certain := check.only()
		if certain && !known && t.answered != 0 && position-began >= tellingBytes {
			t.name.Number(publish, t.answered)
			known = true
		}
		p := progress{bytes: t.resumeAt + min(position, end) - first, total: t.resumeAt + max(0, end-first), publish: publish.Number}
		p.bytes = max(p.bytes, 0)
		if !t.read.advance(t, p) {
			return verdict{outcome: history.Refused, note: "another box had begun with another version"}, err == io.EOF
		} else if err != nil {
			return verdict{outcome: history.Broken, note: fmt.Sprintf("broken off at byte %d: %v", position, err)}, false
		}
	}
}

// extent is where an answer's body begins in the object, and the object's size, or -1 if it doesn't say.
func extent(answer *http.Response, asked workload.Range) (first, size int64, err error) {
	if answer.StatusCode == http.StatusOK { // which RFC 9110 allows even when a range was asked for
		return 0, answer.ContentLength, nil
	}
	header := answer.Header.Get("Content-Range")
	span, total, _ := strings.Cut(strings.TrimPrefix(header, "bytes "), "/")
	got, ok := workload.ParseRange(span)
	size, err = strconv.ParseInt(total, 10, 64)
	if !ok || err != nil || got != (workload.Range{First: asked.First, Last: min(asked.Last, size-1)}) {
		return 0, 0, fmt.Errorf("the range %q is not the one asked for", header)
	} else if answer.ContentLength >= 0 && answer.ContentLength != got.Last-got.First+1 {
		return 0, 0, fmt.Errorf("the length %d doesn't fit the range %q", answer.ContentLength, header)
	}
	return got.First, size, nil
}
