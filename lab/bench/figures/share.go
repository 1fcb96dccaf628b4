package figures

import (
	"math"
	"math/bits"

	"harborline.example/tidewater/lab/bench/history"
)

// A Share is one machine's reads, summed up in about a hundred kilobytes however many they were.
type Share struct {
	Phases []phaseShare
	// Steps has the live reads' waits.
	Steps []histogram
	Late  histogram
}

type phaseShare struct {
	Name          string
	ServedBytes   int64
	Finish, Calls histogram
	Cells         []cellShare
	Cohorts       []cohortShare
}

type cohortShare struct {
	Class           string
	Age             age
	Unscored        int
	Waits, StaleFor histogram
}

type cellShare struct {
	Site, Source, Size string
	Live, Retried      bool
	Waits              histogram
}

// Sum sums up the reads of records[own]. It needs only the small tables of the other records.
func Sum(own int, records ...history.Record) (Share, error) {
	c, err := newComputer(records)
	if err != nil {
		return Share{}, err
	}
	part, err := c.partOf(records[own])
	if err != nil {
		return Share{}, err
	}
	share := Share{Late: part.late.histogram()}
	for _, step := range part.steps {
		share.Steps = append(share.Steps, step.histogram())
	}
	for _, name := range part.order {
		share.Phases = append(share.Phases, part.phases[name].share(name))
	}
	return share, nil
}

func (t *tally) share(name string) phaseShare {
	phase := phaseShare{Name: name, ServedBytes: t.sums.ServedBytes, Finish: t.finish.histogram(), Calls: t.calls.histogram()}
	for key, waits := range t.waits {
		phase.Cells = append(phase.Cells, cellShare{
			Site:    key.site,
			Source:  key.source,
			Size:    key.size,
			Live:    key.live,
			Retried: key.retried,
			Waits:   waits.histogram(),
		})
	}
	for key, reads := range t.cohorts {
		phase.Cohorts = append(phase.Cohorts, cohortShare{
			Class:    key.class,
			Age:      key.age,
			Unscored: reads.unscored,
			Waits:    reads.waits.histogram(),
			StaleFor: reads.staleFor.histogram(),
		})
	}
	return phase
}

// Combine is Compute for records whose reads have been summed up. Its times may be too long by 1.6%, and are never too short.
func Combine(shares []Share, records ...history.Record) (*Report, error) {
	c, err := newComputer(records)
	if err != nil {
		return nil, err
	}
	var parts []*computer
	for _, share := range shares {
		parts = append(parts, share.part())
	}
	return c.conclude(parts, records)
}

func (s Share) part() *computer {
	part := &computer{phases: map[string]*tally{}, late: *s.Late.samples()}
	for _, step := range s.Steps {
		part.steps = append(part.steps, step.samples())
	}
	for _, phase := range s.Phases {
		t := part.phase(phase.Name)
		t.sums.ServedBytes = phase.ServedBytes
		for _, c := range phase.Cohorts {
			t.cohorts[cohort{class: c.Class, age: c.Age}] = &cohortTally{waits: *c.Waits.samples(), staleFor: *c.StaleFor.samples(), unscored: c.Unscored}
		}
		t.finish = *phase.Finish.samples()
		t.calls = *phase.Calls.samples()
		for _, c := range phase.Cells {
			t.waits[cell{site: c.Site, source: c.Source, size: c.Size, live: c.Live, retried: c.Retried}] = c.Waits.samples()
		}
	}
	return part
}

// A histogram is samples that have been rounded up to significantBits.
type histogram struct {
	Counts []uint32
	Failed int
}

const (
	significantBits    = 7
	bucketsPerDoubling = 1 << (significantBits - 1)
)

func bucketOf(micros uint32) int {
	shift := max(0, bits.Len32(micros)-significantBits)
	roundedUp := (int(micros) + 1<<shift - 1) >> shift
	return shift*bucketsPerDoubling + roundedUp
}

// topOf is the longest time in a bucket.
func topOf(bucket int) (micros uint32) {
	shift := max(0, bucket/bucketsPerDoubling-1)
	return uint32(min(math.MaxUint32, (bucket-shift*bucketsPerDoubling)<<shift))
}

func (s *samples) histogram() histogram {
	h := histogram{Failed: s.failed}
	for _, micros := range s.micros {
		bucket := bucketOf(micros)
		for len(h.Counts) <= bucket {
			h.Counts = append(h.Counts, 0)
		}
		h.Counts[bucket]++
	}
	return h
}

func (h histogram) samples() *samples {
	total := 0
	for _, count := range h.Counts {
		total += int(count)
	}
	s := &samples{micros: make([]uint32, 0, total), failed: h.Failed, sorted: true}
	for bucket, count := range h.Counts {
		top := topOf(bucket)
		for range count {
			s.micros = append(s.micros, top)
		}
	}
	return s
}
