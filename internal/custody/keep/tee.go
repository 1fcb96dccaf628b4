package keep

import (
	"bytes"
	"io"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// diskPatience is how long a publish waits for any one step of this box's own copy, and discardPatience how long to be rid of that.
	diskPatience    = 10 * time.Second
	discardPatience = 100 * time.Millisecond
	// queuedWrites is how many reads of the body, each of a chunk at most, may wait for the disk.
	queuedWrites = 4
	// A box that can't keep a version sends up to carriedBytes to another trusted holder itself, which fit one message. To fetch them from the holders
	// that trusted holder would first have to wait for those to hear of the record.
	carriedBytes = 12 * object.ChunkBytes
)

// A tee stages a kept copy of what is read through it. A goroutine of its own makes every call to the disk,
// so a stage that fails or hangs only costs the publish this copy.
type tee struct {
	k    *TrustedHolder
	in   io.Reader
	size int64
	// carried has the bytes so far, while they are few, and read counts them all.
	carried []byte
	read    int64
	// hasEnded is set once writes is closed, and isLate once the disk has been given up.
	hasEnded, isLate bool

	// The channels are made by the first read. The goroutine takes the bytes from writes, and then the record, if there is to be one.
	writes chan []byte
	record chan object.Record
	// It says how the writing and the installing went, and closes done when it has tidied up.
	written, installed chan error
	done               chan struct{}
}

func (t *tee) begin() {
	t.writes = make(chan []byte, queuedWrites)
	t.record = make(chan object.Record, 1)
	t.written = make(chan error, 1)
	t.installed = make(chan error, 1)
	t.done = make(chan struct{})
	go t.save()
}

func (t *tee) save() {
	defer close(t.done)
	st := t.k.stage(max(t.size, 0))
	defer st.discard()
	for p := range t.writes {
		_, _ = st.Write(p) // the stage remembers its failure
	}
	t.written <- st.err
	st.finish() // while the holders sync theirs, and the ledger commits
	for rec := range t.record {
		t.installed <- t.k.install(st, rec)
	}
}

func (t *tee) Read(p []byte) (int, error) {
	if t.done == nil {
		t.begin()
	}
	n, err := t.in.Read(p)
	t.read += int64(n)
	if max(t.read, t.size) <= carriedBytes {
		t.carried = append(t.carried, p[:n]...)
		t.queue(t.carried[len(t.carried)-n:])
	} else {
		t.carried = nil
		t.queue(bytes.Clone(p[:n]))
	}
	if err == io.EOF {
		t.endWrites()
	}
	return n, err
}

func (t *tee) queue(p []byte) {
	if t.hasEnded || t.isLate {
		return
	}
	select {
	case t.writes <- p:
	case <-time.After(diskPatience):
		t.isLate = true
	}
}

func (t *tee) endWrites() {
	if !t.hasEnded {
		t.hasEnded = true
		close(t.writes)
	}
}

// whole gives the bytes that were carried, if they are all of them.
func (t *tee) whole(size int64) []byte {
	if int64(len(t.carried)) != size {
		return nil
	}
	return t.carried
}

// isWritten reports whether the stage has had room for the whole body. It may be called once.
func (t *tee) isWritten() bool { return t.hasEnded && t.succeeds(t.written) }

// install reports whether the stage has become a version's kept copy. It may be called once.
func (t *tee) install(rec object.Record) bool {
	if !t.hasEnded || t.isLate {
		return false
	}
	t.record <- rec
	return t.succeeds(t.installed)
}

func (t *tee) succeeds(step <-chan error) bool {
	if t.isLate {
		return false
	}
	select {
	case err := <-step:
		return err == nil
	case <-time.After(diskPatience):
		t.isLate = true
		return false
	}
}

func (t *tee) discard() {
	if t.done == nil {
		return
	}
	t.endWrites()
	close(t.record)
	select {
	case <-t.done:
	case <-time.After(discardPatience):
	}
}
