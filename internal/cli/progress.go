package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// A terminal's one line is redrawn every redrawEvery. A log gets a new one every logEvery.
	redrawEvery = 200 * time.Millisecond
	logEvery    = 2 * time.Second
	// eraseLine takes a terminal's cursor to the start of the line, and clears it.
	eraseLine = "\r\x1b[K"
)

// A progress shows a transfer that has lasted long enough to wonder about.
type progress struct {
	to       io.Writer
	label    string
	every    time.Duration
	terminal bool

	mu          sync.Mutex // an upload reports from the transport's goroutine
	began, last time.Time
	ended       bool
}

func (in *invocation) newProgress(label string) *progress {
	now := time.Now()
	p := &progress{to: in.errOut, label: label, every: logEvery, began: now, last: now}
	if file, ok := in.errOut.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			p.every = redrawEvery
			p.terminal = true
		}
	}
	return p
}

func (p *progress) update(doneBytes, totalBytes int64) {
	p.show(func(seconds float64) string {
		rate := size(int64(float64(doneBytes) / seconds))
		return fmt.Sprintf("%s of %s (%d%%), %s/s", size(doneBytes), size(totalBytes), 100*doneBytes/max(totalBytes, 1), rate)
	})
}

// count is update for files or names.
func (p *progress) count(done, total int) {
	p.show(func(seconds float64) string {
		return fmt.Sprintf("%d of %d (%d%%), %.0f/s", done, total, 100*done/max(total, 1), float64(done)/seconds)
	})
}

func (p *progress) show(describe func(seconds float64) string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended || time.Since(p.last) < p.every {
		return
	}
	p.last = time.Now()
	line := p.label + describe(p.last.Sub(p.began).Seconds())
	if p.terminal {
		fmt.Fprint(p.to, eraseLine, line)
	} else {
		fmt.Fprintln(p.to, line)
	}
}

func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
	if p.terminal && p.last != p.began {
		fmt.Fprint(p.to, eraseLine)
	}
}
