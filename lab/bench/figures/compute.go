package figures

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// A tally is the raw material of one phase's Figures.
type tally struct {
	waits                           map[cell]*samples
	cohorts                         map[cohort]*cohortTally
	finish, publish, visible, calls samples
	screens                         samples
	// sums has the figures that simply add up.
	sums Figures
}

// A cell is the reads that are alike in every way that the report divides them.
type cell struct {
	site, source, size string
	live, retried      bool
}

type computer struct {
	phases map[string]*tally
	order  []string
	acks   map[string]acks
	// late, and the live waits in each step of the clock, are filled in only in the parts: one for each machine.
	late  samples
	steps []*samples
	parts []*computer
	// screens has each client's latest, while a part takes in its reads.
	screens map[int64]screen
}

// Compute works out the figures of one run from the records of the machines that took part.
func Compute(records ...history.Record) (*Report, error) {
	c, err := newComputer(records)
	if err != nil {
		return nil, err
	}
	parts := make([]*computer, len(records))
	err = history.SideBySide(records, func(i int, r history.Record) (err error) {
		parts[i], err = c.partOf(r)
		parts[i].sort()
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.conclude(parts, records)
}

// newComputer takes in the samples and the puts.
func newComputer(records []history.Record) (*computer, error) {
	c := &computer{phases: map[string]*tally{}, acks: map[string]acks{}}
	for _, r := range records {
		for _, s := range r.Samples {
			sums := &c.phase(s.Phase).sums
			sums.IntersiteBytes += s.IntersiteBytes
			sums.CPUSeconds += s.CPUSeconds
			sums.PeakRSSMB = max(sums.PeakRSSMB, s.PeakRSSMB)
			sums.AnonMB = max(sums.AnonMB, s.AnonMB)
		}
	}
	if err := history.EachPut(c.addPut, false, records...); err != nil {
		return nil, err
	}
	for _, acks := range c.acks {
		acks.settle()
	}
	return c, nil
}

// partOf takes in one machine's reads.
func (c *computer) partOf(r history.Record) (*computer, error) {
	part := &computer{phases: map[string]*tally{}, acks: c.acks, screens: map[int64]screen{}}
	defer part.closeScreens()
	return part, history.Each(part.addGet, r.Details)
}

func (c *computer) conclude(parts []*computer, records []history.Record) (*Report, error) {
	byMachine := phasesByMachine(c.order, parts, records) // first, since absorb joins the parts' samples
	for _, part := range parts {
		c.absorb(part)
	}
	err := c.addProbes(records)
	if err != nil {
		return nil, err
	}
	report := c.report(records)
	report.PhasesByMachine = byMachine
	return report, cmp.Or(report.addSpending(records), report.addRoles(records))
}

// sort does now, on this goroutine's core, what ranking would do later on one.
func (c *computer) sort() {
	c.late.upTo(0)
	for _, t := range c.phases {
		for _, s := range t.waits {
			s.upTo(0)
		}
		for _, reads := range t.cohorts {
			reads.waits.upTo(0)
		}
	}
	for _, s := range c.steps {
		s.upTo(0)
	}
}

// absorb takes in what addGet found in one machine's record.
func (c *computer) absorb(part *computer) {
	c.parts = append(c.parts, part)
	for _, name := range part.order {
		t := c.phase(name)
		more := part.phases[name]
		t.sums.ServedBytes += more.sums.ServedBytes
		for key, reads := range more.cohorts {
			t.cohorts[key] = reads.joinedTo(t.cohorts[key])
		}
		t.finish.addAll(&more.finish)
		t.screens.addAll(&more.screens)
		t.calls.addAll(&more.calls)
		for key, s := range more.waits {
			if t.waits[key] == nil {
				t.waits[key] = s
			} else { // the site was split between machines
				t.waits[key].addAll(s)
			}
		}
	}
}

func (c *computer) phase(name string) *tally {
	if c.phases[name] == nil {
		c.phases[name] = &tally{waits: map[cell]*samples{}, cohorts: map[cohort]*cohortTally{}}
		c.order = append(c.order, name)
	}
	return c.phases[name]
}

func (c *computer) addPut(row history.Row) {
	t := c.phase(row.Phase)
	t.sums.Publishes++
	if row.Outcome != history.OK {
		t.sums.PublishesFailed++
		return
	}
	t.publish.add(row.Finish, true)
	c.acks[row.Object] = append(c.acks[row.Object], ack{began: row.Due, at: row.End(), version: row.Version})
}

func (c *computer) addGet(row history.Row) {
	c.late.add(row.Late, true)
	if row.Op == workload.Call && row.Outcome != history.Unscored {
		c.phase(row.Phase).calls.add(row.Finish, row.Outcome == history.OK)
	}
	if row.Op != workload.Get {
		return
	}
	t := c.phase(row.Phase)
	t.addToCohort(row, c.acks[row.Object])
	if row.Outcome == history.Unscored {
		return
	}
	c.addToScreen(row)
	ok := row.Outcome == history.OK
	key := cell{
		site:    workload.SiteOf(row.Box),
		source:  cmp.Or(row.Source, "unsaid"),
		size:    sizeClass(row.Bytes),
		live:    row.Live,
		retried: row.Tries > 1,
	}
	if !ok {
		key.source = "failed"
		key.size = "any"
	}
	if t.waits[key] == nil {
		t.waits[key] = new(samples)
	}
	t.waits[key].add(row.Wait, ok)
	if row.Live {
		c.step(row.Due).add(row.Wait, ok)
	}
	t.sums.ServedBytes += row.Bytes
	if row.Live && row.Bytes > history.WaitBytes {
		t.finish.add(row.Finish, ok)
	}
}

func sizeClass(bytes int64) string {
	switch {
	case bytes <= 64<<10:
		return "to 64 KiB"
	case bytes <= history.WaitBytes:
		return "to 256 KB"
	}
	return "larger"
}

// addProbes times each probe until the last box had it that was running, and connected to the publisher, all the while.
func (c *computer) addProbes(records []history.Record) error {
	var faults []history.Fault
	puts := map[int64]history.Row{}
	gets := map[int64][]history.Row{}
	for _, r := range records {
		faults = append(faults, r.Faults...)
		err := history.Each(func(row history.Row) {
			if row.Object != history.ProbeName || row.Phase == history.Closing {
				return
			} else if row.Op == workload.Get {
				gets[row.Client] = append(gets[row.Client], row)
			} else if puts[row.Client].Outcome != history.OK { // another machine may have skipped it
				puts[row.Client] = row
			}
		}, r.Probes)
		if err != nil {
			return err
		}
	}
	outages := outage.NewLog(faults)
	for probe, put := range puts {
		var took time.Duration
		everywhere := true
		anywhere := false
		for _, get := range gets[probe] {
			if during := (outage.Span{From: put.Due, To: get.End()}); outages.Running(get.Box, during) && outages.Connected(get.Box, put.AnsweredBy, during) {
				took = max(took, get.End()-put.End())
				anywhere = true
				everywhere = everywhere && get.Outcome == history.OK && (get.Publish >= put.Publish || get.Version > put.Version)
			}
		}
		t := c.phase(put.Phase)
		t.sums.Probes++
		if put.Outcome == history.OK && anywhere {
			t.visible.add(took, everywhere)
		} else {
			t.sums.ProbesSkipped++
		}
	}
	return nil
}

func (c *computer) report(records []history.Record) *Report {
	var late union
	for _, part := range c.parts {
		late = append(late, &part.late)
	}
	r := &Report{Steps: c.overTime(records), System: records[0].System, Workload: records[0].Workload, Phases: map[string]Figures{}, PhaseOrder: c.order,
		Violations: []string{}, Notes: []string{}, Lab: judgeLab(late.times(), records), Counters: map[string]float64{}}
	r.LastMinute = c.lastMinute(len(r.Steps))
	r.Stages = stagesOf(records)
	r.Riders = cmp.Or(records[0].Riders, history.H1)
	r.Radio = records[0].Radio
	r.Connections = records[0].Connections
	slowed := slowedSites(records)
	var scored []*tally
	var intersite int64
	for _, name := range c.order {
		t := c.phases[name]
		f := summarise(slowed, t)
		f.Uplinks = busiestUplinks(records, func(phase string) bool { return phase == name })
		r.Phases[name] = f
		intersite += t.sums.IntersiteBytes
		if name != workload.Warmup {
			scored = append(scored, t)
		}
	}
	r.Total = summarise(slowed, scored...)
	r.Total.IntersiteBytes = intersite
	r.Total.Uplinks = busiestUplinks(records, func(phase string) bool { return phase != workload.Warmup })
	for _, record := range records {
		r.Notes = append(r.Notes, record.Warnings...)
		r.Collapsed = cmp.Or(r.Collapsed, record.Collapsed)
		if record.Missed != "" {
			r.Gaps = append(r.Gaps, record.Missed)
		}
		if record.Unfinished && record.Collapsed == "" {
			r.Gaps = append(r.Gaps, fmt.Sprintf("%s was stopped at %.0f s", record.Host, record.AuditedUntilMs/1000))
		}
		for name, value := range record.Counters {
			r.Counters[name] += value
		}
	}
	if r.Collapsed != "" {
		r.Gaps = append(r.Gaps, "the run was ended because the network collapsed "+r.Collapsed)
	}
	return r
}

func summarise(slowedSites map[string]bool, tallies ...*tally) Figures {
	f := Figures{Sources: map[string]int{}}
	var all, live, finish, publish, visible, calls, screens union
	sites := map[string]union{}
	groups := map[Group]union{}
	for _, t := range tallies {
		f.Publishes += t.sums.Publishes
		f.PublishesFailed += t.sums.PublishesFailed
		f.Probes += t.sums.Probes
		f.ProbesSkipped += t.sums.ProbesSkipped
		f.ServedBytes += t.sums.ServedBytes
		f.IntersiteBytes += t.sums.IntersiteBytes
		f.CPUSeconds = math.Round((f.CPUSeconds+t.sums.CPUSeconds)*100) / 100
		f.PeakRSSMB = max(f.PeakRSSMB, t.sums.PeakRSSMB)
		finish = append(finish, &t.finish)
		publish = append(publish, &t.publish)
		visible = append(visible, &t.visible)
		screens = append(screens, &t.screens)
		calls = append(calls, &t.calls)
		f.AnonMB = max(f.AnonMB, t.sums.AnonMB)
		for key, s := range t.waits {
			group := Group{Source: key.source, Size: key.size}
			if key.retried && key.source != "failed" {
				group = Group{Source: "next box", Size: "any"}
			}
			all = append(all, s)
			groups[group] = append(groups[group], s)
			f.Sources[key.source] += s.count()
			if key.live {
				live = append(live, s)
				sites[key.site] = append(sites[key.site], s)
			}
		}
	}
	f.addCohorts(tallies)
	f.Reads, f.Failed = all.counts()
	f.Wait = all.waits()
	f.LiveWait = live.waits()
	f.Screens, _ = screens.counts()
	f.ScreenWait = screens.waits()
	f.Finish = finish.waits()
	f.Publish = publish.times()
	f.Visible = visible.times()
	f.Calls, f.CallsFailed = calls.counts()
	if f.Calls > 0 {
		f.Call = calls.waits()
	}
	var healthy union
	worst := -1
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		if !slowedSites[site] {
			healthy = append(healthy, sites[site]...)
		}
		if p99, _ := sites[site].rank(990); p99 > worst {
			worst = p99
			f.WorstSite = site
			f.WorstSiteP99 = sites[site].percentile(990)
		}
	}
	f.HealthyWait = healthy.waits()
	p99, _ := all.rank(990)
	f.Slowest = slowest(groups, p99)
	return f
}

// slowest counts each group's reads that waited at least so long.
func slowest(groups map[Group]union, micros int) []Group {
	slow := []Group{}
	for group, u := range groups {
		for _, s := range u {
			group.Reads += s.count() - s.upTo(micros-1)
		}
		if group.Reads > 0 {
			slow = append(slow, group)
		}
	}
	slices.SortFunc(slow, func(a, b Group) int {
		return cmp.Or(b.Reads-a.Reads, strings.Compare(a.Source, b.Source), strings.Compare(a.Size, b.Size))
	})
	return slow
}
