package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/bench/usage"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Record is everything that one machine wrote down about a run.
type Record struct {
	Timeline
	Faults          []Fault
	Details, Probes iter.Seq2[Row, error]
	Sightings       iter.Seq2[Sighting, error]
	DiskUses        iter.Seq2[DiskUse, error]
	// BoxUses is nil unless the machine was one of several.
	BoxUses iter.Seq2[BoxUse, error]

	// puts, unless nil, remembers those among the Details, which are wanted several times.
	puts func() ([]Row, error)
}

// Open reads the small files in a run's folder, and readies the long ones to be streamed.
func Open(dir string) (Record, error) {
	var r Record
	text, err := os.ReadFile(filepath.Join(dir, timelineFile))
	if err != nil {
		return r, err
	}
	err = json.Unmarshal(text, &r.Timeline)
	if err != nil {
		return r, fmt.Errorf("reading %s in %s: %w", timelineFile, dir, err)
	}
	details := Details().leftBy(r.Timeline).Read(dir)
	r.Details = details
	r.Probes = Probes().leftBy(r.Timeline).Read(dir)
	r.Sightings = Sightings().leftBy(r.Timeline).Read(dir)
	r.DiskUses = DiskUses().leftBy(r.Timeline).Read(dir)
	r.puts = sync.OnceValues(func() ([]Row, error) { return putsIn(details) })
	if r.Host != "" {
		puts := Puts().leftBy(r.Timeline).Read(dir)
		r.puts = sync.OnceValues(func() ([]Row, error) { return lastOfEach(puts) })
		r.BoxUses = BoxUses().leftBy(r.Timeline).Read(dir)
	}
	r.Faults, err = Faults().leftBy(r.Timeline).All(dir)
	if r.Unfinished {
		r.Faults = append(r.Faults, r.stopping()...)
	}
	return r, err
}

// stopping is the deaths of an unfinished machine's boxes, which went with the lab some time after its last sample.
func (t Timeline) stopping() (kills []Fault) {
	var at time.Duration
	if len(t.Samples) > 0 {
		at = time.Duration(t.Samples[len(t.Samples)-1].ToMs * float64(time.Millisecond))
	}
	for _, box := range t.Boxes {
		kills = append(kills, Fault{Began: at, Done: at, Op: workload.Kill, Box: box})
	}
	return kills
}

// lastOfEach is the last row of each put, in the workload's order.
func lastOfEach(rows iter.Seq2[Row, error]) ([]Row, error) {
	last := map[uint64]Row{}
	err := Each(func(row Row) { last[row.Publish] = row }, rows)
	return slices.SortedFunc(maps.Values(last), func(a, b Row) int { return cmp.Compare(a.Publish, b.Publish) }), err
}

const timelineFile = "timeline.json"

// A Timeline is what the lab measured from outside the system, about once a second.
type Timeline struct {
	System      string      `json:"system"`
	Riders      Riders      `json:"riders,omitempty"`
	Radio       string      `json:"radio,omitempty"`
	Connections Connections `json:"connections,omitzero"`
	// Workload is the folder that was played, and UplinkMbit each of its sites' caps.
	Workload   string             `json:"workload"`
	UplinkMbit map[string]float64 `json:"uplink_mbit"`
	// Caches is set for a network of caches, which is not held to the floor.
	Caches bool   `json:"caches"`
	Seed   uint64 `json:"seed"`
	// Started is when the clock did, and Boxes are those that ran on this machine.
	Started time.Time `json:"started"`
	Boxes   []string  `json:"boxes"`
	Samples []Sample  `json:"samples"`
	// Host is the machine's name, if it was one of several. Unfinished is set until its record is whole.
	Host       string  `json:"host,omitempty"`
	Unfinished bool    `json:"unfinished,omitempty"`
	Stages     []Stage `json:"stages"`
	// Missed says what a late machine skipped, and Collapsed why the run was ended early.
	Missed    string `json:"missed,omitempty"`
	Collapsed string `json:"collapsed,omitempty"`
	// AuditedUntilMs is when the disks were last looked at.
	AuditedUntilMs float64 `json:"audited_until_ms"`
	// RelayLateP99Ms is how late the links' relay delivered packets.
	RelayLateP99Ms float64 `json:"relay_late_p99_ms"`
	// Strains are signs that the lab, not the system, may have set the figures. Warnings are other troubles.
	Strains  []string `json:"strains"`
	Warnings []string `json:"warnings"`
	// Counters are the boxes' own Prometheus counters, summed. Nothing that is scored comes from them.
	Counters map[string]float64 `json:"counters"`
}

// A Stage is how long one part of a run took, such as the preload.
type Stage struct {
	Name    string      `json:"name"`
	Seconds float64     `json:"seconds"`
	Split   usage.Split `json:"split,omitzero"`
}

// A Sample covers the time from FromMs to ToMs, which lies within one phase.
type Sample struct {
	FromMs float64 `json:"from_ms"`
	ToMs   float64 `json:"to_ms"`
	Phase  string  `json:"phase"`
	// IntersiteBytes crossed the uplinks. In and Out divide them by site.
	IntersiteBytes int64            `json:"intersite_bytes"`
	In             map[string]int64 `json:"in"`
	Out            map[string]int64 `json:"out"`
	// CPUSeconds is of all the system's processes, and PeakRSSMB of the largest.
	CPUSeconds float64 `json:"cpu_s"`
	PeakRSSMB  float64 `json:"peak_rss_mb"`
	// AnonMB is the most memory that can't be reclaimed in any one of them.
	AnonMB float64 `json:"anon_mb"`
	// LabCPUSeconds is the lab's own, with its links. MachineBusy is the share of all cores' time that was not idle.
	LabCPUSeconds float64 `json:"lab_cpu_s"`
	MachineBusy   float64 `json:"machine_busy"`
	// MachineStolen is the part of that which a virtual machine's host gave to others.
	MachineStolen float64 `json:"machine_stolen,omitempty"`
	// Split divides the machine's time further.
	Split usage.Split `json:"split,omitzero"`
	// LinksCPUSeconds is the links' part of LabCPUSeconds, and RelayLateP99Ms how late they were.
	LinksCPUSeconds float64 `json:"links_cpu_s"`
	RelayLateP99Ms  float64 `json:"relay_late_p99_ms"`
	// What all the disks held, at their latest audit.
	FloorCopies int64 `json:"floor_copies"`
	FloorBytes  int64 `json:"floor_bytes"`
	OtherFiles  int64 `json:"other_files"`
	OtherBytes  int64 `json:"other_bytes"`
}

// Write saves the timeline in a run's folder. It replaces an earlier one whole, or not at all.
func (t Timeline) Write(dir string) error {
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, timelineFile)
	err = os.WriteFile(path+".new", append(text, '\n'), 0o644)
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Ms is a time in milliseconds, to the microsecond.
func Ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Each calls visit on every row of the streams, one stream after another.
func Each[T any](visit func(T), streams ...iter.Seq2[T, error]) error {
	for _, stream := range streams {
		for row, err := range stream {
			if err != nil {
				return err
			}
			visit(row)
		}
	}
	return nil
}

// SideBySide calls work on every record, as many at once as there are cores, since a large run has millions of gets in each.
func SideBySide(records []Record, work func(i int, r Record) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range records {
		group.Go(func() error { return work(i, r) })
	}
	return group.Wait()
}

// putsIn picks the puts out of some rows.
func putsIn(rows iter.Seq2[Row, error]) (puts []Row, err error) {
	err = Each(func(row Row) {
		if row.Op == workload.Put && row.Outcome != Skipped {
			puts = append(puts, row)
		}
	}, rows)
	return puts, err
}

// EachPut visits every record's puts in turn: the lab's own, if probes is set, and then the workload's.
func EachPut(visit func(Row), probes bool, records ...Record) error {
	puts := make([][2][]Row, len(records))
	err := SideBySide(records, func(i int, r Record) (err error) {
		if probes {
			puts[i][0], err = putsIn(r.Probes)
			if err != nil {
				return err
			}
		}
		if r.puts != nil {
			puts[i][1], err = r.puts()
		} else {
			puts[i][1], err = putsIn(r.Details)
		}
		return err
	})
	for _, both := range puts {
		for _, row := range slices.Concat(both[:]...) {
			visit(row)
		}
	}
	return err
}
