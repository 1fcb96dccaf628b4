// Package check holds a run's record against the five promises. It sees only what clients
// sent and got, the faults, and the files on the disks, and shares no code with a box.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// The promised numbers. The floor also needs a second site.
const (
	FloorBoxes     = 3
	VisibleWithin  = 10 * time.Second
	RepairedWithin = 60 * time.Second
)

// A Promise begins each of its violations.
type Promise string

// The five promises, and the workload's rule about disks.
const (
	Saved    Promise = "saved"     // an acknowledged version is intact on three boxes in two sites, and is repaired in time
	Exact    Promise = "exact"     // a read gets a published version's bytes, or a refusal
	Forward  Promise = "forward"   // a client's versions never go backwards
	Visible  Promise = "visible"   // a new version is served everywhere reachable within 10 s
	Durable  Promise = "placement" // no move, clone or dissolve takes a version below its floor
	DiskRoom Promise = "disk"      // no box passes its disk_mb, and none starts with copies above the floor
)

// machineSkew is allowed between the clocks of a run's machines, always in the system's favour.
const machineSkew = 100 * time.Millisecond

// mostListed violations of one promise are enough to start debugging with. The rest are counted.
const mostListed = 20

// Findings are a check's results. Notes are things worth knowing that are not the system's fault.
type Findings struct {
	Violations, Notes []string
	counts            map[Promise]int
}

func (f *Findings) violate(p Promise, format string, args ...any) {
	if f.counts[p]++; f.counts[p] <= mostListed {
		f.Violations = append(f.Violations, string(p)+": "+fmt.Sprintf(format, args...))
	}
}

func (f *Findings) add(more Findings) {
	listed := map[Promise]int{}
	for _, violation := range more.Violations {
		promise, what, _ := strings.Cut(violation, ": ")
		listed[Promise(promise)]++
		f.violate(Promise(promise), "%s", what)
	}
	for p, n := range more.counts {
		f.counts[p] += n - listed[p]
	}
}

// A checker is what is known of the whole run before its reads are looked at.
type checker struct {
	Findings
	sites  []workload.Site
	caches bool
	end    time.Duration
	// skew is how far apart the clocks behind two times may be.
	skew    time.Duration
	outages *outage.Log
	// puts has each name's publishes, acknowledged or not, and publishes the same by number.
	puts      map[string][]*publish
	publishes map[uint64]*publish
	// inOrder keeps the findings in the same order from one check to the next.
	inOrder  []*publish
	copies   map[content.Fingerprint][]*holding
	failures failures
}

// A publish is one put, with what was learnt of it afterwards.
type publish struct {
	object, box string
	fingerprint content.Fingerprint
	span        outage.Span
	acked       bool
	status      int
	// version is from the acknowledgement, or failing that from the first read that got these bytes.
	version uint64
	// unreadable says why the closing read failed, if it did.
	unreadable string
	// corrupted is set if the lab flipped a byte in any copy.
	corrupted bool
}

func (p *publish) String() string { return fmt.Sprintf("%s version %d", p.object, p.version) }

// Run checks the records of one run: one for each machine that took part.
func Run(sites []workload.Site, records ...history.Record) (Findings, error) {
	c := &checker{Findings: Findings{Violations: []string{}, counts: map[Promise]int{}}, sites: sites, end: outage.Forever,
		puts: map[string][]*publish{}, publishes: map[uint64]*publish{}, copies: map[content.Fingerprint][]*holding{}}
	if len(records) > 1 {
		c.skew = machineSkew
	}
	var faults []history.Fault
	for _, r := range records {
		faults, c.caches = append(faults, r.Faults...), r.Caches
		c.end = min(c.end, time.Duration(r.AuditedUntilMs*float64(time.Millisecond))-c.skew)
		if err := history.Each(c.learnSighting, r.Sightings); err != nil {
			return Findings{}, err
		}
	}
	if err := history.EachPut(c.learnPut, true, records...); err != nil {
		return Findings{}, err
	}
	for i, f := range faults {
		faults[i].Began, faults[i].Done = f.Began-c.skew, f.Done+c.skew
	}
	c.outages = outage.NewLog(faults)
	c.checkVersionOrder()
	if err := c.checkRecords(records); err != nil {
		return Findings{}, err
	}
	if !c.caches {
		c.checkFloors()
		if f := c.failures; f.noBox+f.noCopy+f.avoidable > 0 {
			c.Notes = append(c.Notes, f.String())
		}
	}
	for _, p := range []Promise{Saved, Exact, Forward, Visible, Durable, DiskRoom} {
		if more := c.counts[p] - mostListed; more > 0 {
			c.Violations = append(c.Violations, fmt.Sprintf("%s: and %d more", p, more))
		}
	}
	return c.Findings, nil
}

// checkRecords goes through the machines' requests side by side, each with findings of its own.
// The few reads that add to what is known of a publish are put by, and checked one at a time.
func (c *checker) checkRecords(records []history.Record) error {
	parts, telling := make([]checker, len(records)), make([][]history.Row, len(records))
	err := history.SideBySide(records, func(i int, r history.Record) error {
		part, seen := *c, memories{}
		part.Findings = Findings{counts: map[Promise]int{}}
		defer func() { parts[i] = part }()
		return history.Each(func(row history.Row) {
			if c.tells(row) {
				telling[i] = append(telling[i], row)
			} else {
				part.checkRow(row)
			}
			part.checkForward(seen, row)
			part.countFailure(row)
		}, r.Details)
	})
	if err != nil {
		return err
	}
	for i, r := range records {
		c.Findings.add(parts[i].Findings)
		c.failures.add(parts[i].failures)
		for _, row := range telling[i] {
			c.checkRow(row)
		}
		if err := cmp.Or(history.Each(c.checkRow, r.Probes), c.checkDisks(r.DiskUses)); err != nil {
			return err
		}
	}
	return nil
}

// tells reports whether checkRow might change a publish or a holding.
func (c *checker) tells(row history.Row) bool {
	p := c.publishes[row.Publish]
	return p != nil && (p.version == 0 || row.Phase == history.Closing || p.corrupted)
}

func (c *checker) learnPut(row history.Row) {
	p := &publish{object: row.Object, box: row.AnsweredBy, fingerprint: row.Content().Fingerprint(),
		span: outage.Span{From: row.Due - c.skew, To: row.End() + c.skew}, acked: row.Outcome == history.OK, status: row.Status, version: row.Version}
	p.corrupted = slices.ContainsFunc(c.copies[p.fingerprint], func(h *holding) bool { return h.ending == history.Corrupted })
	c.puts[row.Object], c.publishes[row.Publish], c.inOrder = append(c.puts[row.Object], p), p, append(c.inOrder, p)
}

func (c *checker) checkRow(row history.Row) {
	c.checkExact(row)
	if row.Op.Reads() {
		c.checkVisible(row)
		c.learnRead(row)
	}
}

func describe(row history.Row) string {
	return fmt.Sprintf("client %d's %s of %s at %s, due at %s,", row.Client, row.Op, row.Object, row.Box, seconds(row.Due))
}

func seconds(t time.Duration) string { return fmt.Sprintf("%.3f s", t.Seconds()) }
