package usage

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// saveEvery is how much a box that is killed forgets.
	saveEvery = time.Second
	// Of more than savedNames names in that time, those with under one in savedNames of the reads reach the disk only when its file is rewritten.
	savedNames = 256
	// NoWait is the wait of a read whose client chose to be held.
	NoWait time.Duration = -1
)

// A Read is one GET of an object that was answered.
type Read struct {
	Name   object.Name
	Source api.Source
	// Wait is from the request's arrival until its answer began.
	Wait time.Duration
	// Bytes is how much of the body was sent.
	Bytes int64
}

// An hour is counted from 1970.
type hour int64

func hourOf(t time.Time) hour { return hour(t.Unix() / int64(time.Hour/time.Second)) }

func (h hour) start() time.Time { return time.Unix(int64(h)*int64(time.Hour/time.Second), 0).UTC() }

// A Meter counts one box's reads. A read touches only a table of the last second, so it never waits for a sort or for the disk.
type Meter struct {
	now func() time.Time
	log *slog.Logger

	counting sync.Mutex
	recent   counts

	saving sync.Mutex
	spare  counts
	hour   hour
	// sheet is the hour's. It has no maps before the first read.
	sheet     sheet
	files     *files
	isFailing bool
}

// counts is a table whose memory is used again.
type counts struct {
	index map[object.Name]int
	rows  []row
}

type row struct {
	reads, bytes, hits, siteHits uint64
	waits                        [tally.WaitBuckets]uint64
}

// NewMeter makes a Meter that keeps its figures in a folder. It needs Run.
func NewMeter(dir string, now func() time.Time, log *slog.Logger) *Meter {
	return &Meter{
		now:    now,
		log:    log,
		recent: counts{index: map[object.Name]int{}},
		spare:  counts{index: map[object.Name]int{}},
		files:  newFiles(dir),
	}
}

// Add counts a read.
func (m *Meter) Add(read Read) {
	m.counting.Lock()
	defer m.counting.Unlock()
	r := m.recent.rowOf(read.Name)
	r.reads++
	r.bytes += uint64(read.Bytes)
	switch read.Source {
	case api.FromRemote:
	case api.FromSite:
		r.siteHits++
	default:
		r.hits++
	}
	if read.Wait != NoWait {
		r.waits[tally.BucketOf(read.Wait)]++
	}
}

// rowOf gives the bucket's own row once the table is full. A busy name has nearly always come before then.
func (c *counts) rowOf(name object.Name) *row {
	i, ok := c.index[name]
	if !ok && len(c.rows) >= maxNames {
		name = object.Name(name.Bucket())
		i, ok = c.index[name]
	}
	if !ok {
		i = len(c.rows)
		c.rows = append(c.rows, row{})
		c.index[object.Name(strings.Clone(string(name)))] = i // a copy, or the key could keep a whole request
	}
	return &c.rows[i]
}

// addTo adds the counts to an hour's sheet, and returns as much of them as is worth saving at once.
func (c *counts) addTo(whole sheet) sheet {
	var reads uint64
	for i := range c.rows {
		reads += c.rows[i].reads
	}
	latest := newSheet()
	for name, i := range c.index {
		r := &c.rows[i]
		f := figures{Reads: r.reads, Bytes: r.bytes, Hits: r.hits, SiteHits: r.siteHits, Waits: r.waits[:]}
		bucket := name.Bucket()
		latest.Buckets.add(bucket, f)
		if string(name) == bucket {
			continue
		}
		plain := string(name.WithoutQuery())
		whole.Names.add(plain, f)
		if len(c.rows) <= savedNames || r.reads*savedNames >= reads {
			latest.Names.add(plain, f)
		}
	}
	whole.add(sheet{Buckets: latest.Buckets})
	return latest
}

func (c *counts) empty() {
	clear(c.index)
	c.rows = c.rows[:0]
}

// Run saves the counts until ctx ends, and then those that are left. It writes nothing while nothing is read.
func (m *Meter) Run(ctx context.Context) error {
	for sleep.Tick(ctx, saveEvery) {
		m.saving.Lock()
		m.saveLocked()
		m.saving.Unlock()
	}
	m.saving.Lock()
	defer m.saving.Unlock()
	m.saveLocked()
	m.closeHourLocked()
	return nil
}

// saveLocked moves the latest reads to the hour's sheet, and to its file.
func (m *Meter) saveLocked() {
	m.counting.Lock()
	m.recent, m.spare = m.spare, m.recent
	m.counting.Unlock()
	if len(m.spare.rows) == 0 {
		return
	}
	defer m.spare.empty()
	if now := hourOf(m.now()); now != m.hour || m.sheet.Buckets == nil {
		m.closeHourLocked()
		saved, err := m.files.open(now)
		m.noteLocked(err)
		if err != nil {
			return // and these reads are lost, which is better than writing over the hour's earlier ones
		}
		m.hour = now
		m.sheet = saved
	}
	latest := m.spare.addTo(m.sheet)
	m.sheet = m.sheet.bounded()
	if m.files.mayAppend() {
		m.noteLocked(m.files.append(m.hour, latest))
	} else {
		m.noteLocked(m.files.rewrite(m.hour, m.sheet.trimmed(keptNamesBytes)))
	}
}

func (m *Meter) closeHourLocked() {
	if m.sheet.Buckets != nil {
		m.noteLocked(m.files.rewrite(m.hour, m.sheet.trimmed(keptNamesBytes)))
		m.sheet = sheet{}
	}
}

// noteLocked logs the first failure of a series.
func (m *Meter) noteLocked(err error) {
	if err != nil && !m.isFailing {
		m.log.Warn("can't save the figures for `tidewater top`", "err", err)
	}
	m.isFailing = err != nil
}

// summarise adds up some hours, with every read that has ended.
func (m *Meter) summarise(q question) (summary, error) {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.saveLocked()
	hours := make([]figures, q.Hours)
	sum := newSheet()
	// One hour more is taken for the last, since this box's clock may be a little ahead of the asker's.
	for i := range q.Hours + 1 {
		s, err := m.sheetOfLocked(q.From + hour(i))
		if err != nil {
			return summary{}, err
		}
		s = s.only(q.Bucket)
		for _, f := range s.Buckets {
			hours[min(i, q.Hours-1)].add(f)
		}
		sum.add(s)
		sum = sum.bounded()
	}
	return summary{Hours: hours, Sheet: sum.trimmed(q.NamesBytes)}, nil
}

func (m *Meter) sheetOfLocked(h hour) (sheet, error) {
	if h == m.hour && m.sheet.Buckets != nil {
		return m.sheet, nil
	}
	return m.files.read(h)
}
