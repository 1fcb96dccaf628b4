// Package check holds a run's record against the five promises. It sees only what clients
// sent and got, the faults, and the files on the disks, and shares no code with a box.
package check

import (
	"cmp"
	"fmt"
	"regexp"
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
	Failures          Failures
	counts            map[Promise]int
	kinds             map[Kind]int // of the machine at hand
}

func (f *Findings) violate(p Promise, format string, args ...any) {
	f.violateAs(Kind(p), p, format, args...)
}

func (f *Findings) violateAs(kind Kind, p Promise, format string, args ...any) {
	f.kinds[kind]++
	f.list(p, format, args...)
}

func (f *Findings) list(p Promise, format string, args ...any) {
	f.counts[p]++
	if f.counts[p] <= mostListed {
		f.Violations = append(f.Violations, string(p)+": "+fmt.Sprintf(format, args...))
	}
}

// A Share is what one machine's requests showed. It is small, however many they were.
type Share struct {
	Violations []string
	Counts     map[Promise]int
	Kinds      map[Kind]int
	Failures   Failures
	// Telling are the few reads that add to what is known of a publish. They are checked last, one at a time.
	Telling []history.Row
}

func (f *Findings) add(more Share) {
	listed := map[Promise]int{}
	for _, violation := range more.Violations {
		promise, what, _ := strings.Cut(violation, ": ")
		listed[Promise(promise)]++
		f.list(Promise(promise), "%s", what)
	}
	for p, n := range more.Counts {
		f.counts[p] += n - listed[p]
	}
	f.Failures.add(more.Failures)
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
	inOrder     []*publish
	copies      map[content.Fingerprint][]*holding
	particulars *regexp.Regexp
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
	c, err := newChecker(sites, records)
	if err != nil {
		return Findings{}, err
	}
	shares := make([]Share, len(records))
	err = history.SideBySide(records, func(i int, r history.Record) (err error) {
		shares[i], err = c.checkRequests(r)
		return err
	})
	if err != nil {
		return Findings{}, err
	}
	return c.conclude(shares, records)
}

// Sum does the part of Run that needs the requests of records[own]. It needs only the small tables of the other records.
func Sum(sites []workload.Site, own int, records ...history.Record) (Share, error) {
	c, err := newChecker(sites, records)
	if err != nil {
		return Share{}, err
	}
	return c.checkRequests(records[own])
}

// Combine does the rest of Run, given what Sum made of each record.
func Combine(sites []workload.Site, shares []Share, records ...history.Record) (Findings, error) {
	c, err := newChecker(sites, records)
	if err != nil {
		return Findings{}, err
	}
	return c.conclude(shares, records)
}

// newChecker learns the run's publishes, faults and floor copies.
func newChecker(sites []workload.Site, records []history.Record) (*checker, error) {
	c := &checker{
		Findings:    Findings{Violations: []string{}, counts: map[Promise]int{}, kinds: map[Kind]int{}},
		sites:       sites,
		end:         outage.Forever,
		puts:        map[string][]*publish{},
		publishes:   map[uint64]*publish{},
		copies:      map[content.Fingerprint][]*holding{},
		particulars: particulars(),
	}
	if len(records) > 1 {
		c.skew = machineSkew
	}
	var faults []history.Fault
	for _, r := range records {
		faults = append(faults, r.Faults...)
		c.caches = r.Caches
		c.end = min(c.end, time.Duration(r.AuditedUntilMs*float64(time.Millisecond))-c.skew)
		err := history.Each(c.learnSighting, r.Sightings)
		if err != nil {
			return nil, err
		}
	}
	for i := range faults {
		faults[i].Began -= c.skew
		faults[i].Done += c.skew
	}
	c.outages = outage.NewLog(faults)
	return c, history.EachPut(c.learnPut, true, records...)
}

// checkRequests goes through one machine's requests. It changes nothing in c, so several may run side by side.
func (c *checker) checkRequests(r history.Record) (Share, error) {
	part := *c
	part.Findings = Findings{counts: map[Promise]int{}, kinds: map[Kind]int{}}
	seen := memories{}
	var telling []history.Row
	err := history.Each(func(row history.Row) {
		if c.tells(row) {
			telling = append(telling, row)
		} else {
			part.checkRow(row)
		}
		part.checkForward(seen, row)
		part.countFailure(row)
	}, r.Details)
	return Share{Violations: part.Violations, Counts: part.counts, Kinds: part.kinds, Failures: part.Failures, Telling: telling}, err
}

func (c *checker) conclude(shares []Share, records []history.Record) (Findings, error) {
	c.checkVersionOrder()
	byMachines := tally{}
	for i, r := range records {
		clear(c.kinds)
		c.Findings.add(shares[i])
		for _, row := range shares[i].Telling {
			c.checkRow(row)
		}
		err := cmp.Or(history.Each(c.checkRow, r.Probes), c.checkDisks(r.DiskUses))
		if err != nil {
			return Findings{}, err
		}
		byMachines.add(shares[i].Kinds, stateOf(r))
		byMachines.add(c.kinds, stateOf(r))
	}
	c.Notes = append(c.Notes, byMachines.notes()...)
	if !c.caches {
		c.checkFloors()
		if c.Failures.NoBox+c.Failures.NoCopy+c.Failures.Avoidable > 0 {
			c.Notes = append(c.Notes, c.Failures.String())
		}
	}
	for _, p := range []Promise{Saved, Exact, Forward, Visible, Durable, DiskRoom} {
		more := c.counts[p] - mostListed
		if more > 0 {
			c.Violations = append(c.Violations, fmt.Sprintf("%s: and %d more", p, more))
		}
	}
	return c.Findings, nil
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
	c.puts[row.Object] = append(c.puts[row.Object], p)
	c.publishes[row.Publish] = p
	c.inOrder = append(c.inOrder, p)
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
