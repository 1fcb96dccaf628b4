package world

import (
	"slices"
	"sync"
	"time"
)

// A tally gathers the outcomes of reads and publishes, by the period in which they began.
type tally struct {
	mu      sync.Mutex
	current *outcomes
	// reasons counts why live reads and publishes failed.
	reasons map[string]int
}

type outcomes struct {
	began time.Time
	reads int
	ended int
	// liveWaits has a wait for each live read. One that failed waited for ever.
	liveWaits  []time.Duration
	liveFailed int
	// publishWaits has a wait for each of the publishes that was acknowledged.
	publishWaits               []time.Duration
	publishes, publishesFailed int
}

// nextPeriod begins a period, and returns the place where its outcomes will gather.
func (t *tally) nextPeriod() *outcomes {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current = &outcomes{began: time.Now()}
	return t.current
}

func (t *tally) currentLocked() *outcomes {
	if t.current == nil {
		t.current = new(outcomes)
		t.reasons = map[string]int{}
	}
	return t.current
}

func (t *tally) begin() *outcomes {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.currentLocked().reads++
	return t.current
}

func (t *tally) end(of *outcomes, wait time.Duration, live bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	of.ended++
	if !live {
		return
	}
	if err != nil {
		wait = giveUp
		of.liveFailed++
		t.reasons["live reads failed: "+withoutNumbers(err.Error())]++
	}
	of.liveWaits = append(of.liveWaits, wait)
}

func (t *tally) beginPublish() *outcomes {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.currentLocked().publishes++
	return t.current
}

func (t *tally) endPublish(of *outcomes, wait time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		of.publishesFailed++
		t.reasons["publishes failed: "+withoutNumbers(err.Error())]++
		return
	}
	of.publishWaits = append(of.publishWaits, wait)
}

// describe fills in what is known so far of a period's reads. With final, those that have not ended count as slow live ones.
func (t *tally) describe(of *outcomes, p *Period, final bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	waits := slices.Clone(of.liveWaits)
	if final {
		waits = append(waits, slices.Repeat([]time.Duration{time.Since(of.began)}, of.reads-of.ended)...)
	}
	slices.Sort(waits)
	p.Reads = of.reads
	p.Live = len(waits)
	p.Failed = of.liveFailed
	p.PublishesFailed = of.publishesFailed
	p.Publishes = of.publishes
	slices.Sort(of.publishWaits)
	p.PublishesInTime, _ = slices.BinarySearch(of.publishWaits, acknowledgedIn+1)
	if n := len(of.publishWaits); n > 0 {
		p.PublishP50Ms = of.publishWaits[n/2].Milliseconds()
		p.PublishP99Ms = of.publishWaits[n*99/100].Milliseconds()
	}
	if len(waits) > 0 {
		p.P50Ms = waits[len(waits)/2].Milliseconds()
		p.P99Ms = waits[len(waits)*99/100].Milliseconds()
	}
}

func withoutNumbers(text string) string {
	return string(slices.DeleteFunc([]rune(text), func(r rune) bool { return '0' <= r && r <= '9' }))
}
