package engine

import (
	"fmt"

	"harborline.example/tidewater/internal/service/guest"
)

var errOutputLimit = fmt.Errorf("it wrote more than the limit of %d MiB", guest.MaxOutputBytes>>20)

// output collects what one call writes.
type output struct {
	reports    guest.Sender
	answer     []byte
	total      int
	stderrSent int
}

// count traps the guest at the limit. A write error would not do: a flood ignores those.
func (o *output) count(p []byte) {
	o.total += len(p)
	if o.total > guest.MaxOutputBytes {
		panic(errOutputLimit)
	}
}

func (o *output) stdout(p []byte) (int, error) {
	o.count(p)
	o.answer = append(o.answer, p...)
	return len(p), nil
}

// stderr is passed on at once, so that it outlives a worker that is killed.
func (o *output) stderr(p []byte) (int, error) {
	o.count(p)
	kept := p[:min(len(p), guest.KeptStderrBytes-o.stderrSent)]
	if len(kept) == 0 {
		return len(p), nil
	}
	o.stderrSent += len(kept)
	return len(p), o.reports.Send(guest.Report{Stderr: kept})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
