package follow

import (
	"cmp"
	"sync"
	"time"
)

const (
	// maxAnswerBytes takes 20 ms of the slowest ordinary uplink, and minAnswerBytes crosses 20 kbit/s within answerTime.
	maxAnswerBytes = 256 << 10
	minAnswerBytes = 2 << 10
)

// A window is how many bytes of entries a box asks for at once. An answer that is late is thrown away, so at a fixed size
// there would be links too thin for any progress. The zero value is fully open.
type window struct {
	mu       sync.Mutex
	halvings int
	// quickest is the least that a full answer has taken since the window was narrowed, or zero.
	quickest time.Duration
}

func (w *window) bytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maxAnswerBytes >> w.halvings
}

// narrow is for a poll that went unanswered. So a cut closes the window, and whatever link follows it is tried gently.
func (w *window) narrow() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quickest = 0
	for range 2 {
		if maxAnswerBytes>>w.halvings > minAnswerBytes {
			w.halvings++
		}
	}
}

// noteFull takes the time that a full answer took. The window opens while one twice as large would
// still come in time. What even the quickest took is the link's delay, which no size changes: a
// window that counted it would stay shut on a link that is only late, and the box would never catch
// up.
func (w *window) noteFull(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delay := min(w.quickest, took)
	w.quickest = cmp.Or(delay, took)
	if took-delay < answerTime/2 && took < bulkTime/2 && w.halvings > 0 {
		w.halvings--
	}
}
