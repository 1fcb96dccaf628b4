// Package figures works a run's report out from its record. lab/bench/README.md defines the main ones.
package figures

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"

	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/history"
)

// A Report is report.json.
type Report struct {
	System     string   `json:"system"`
	Workload   string   `json:"workload"`
	Violations []string `json:"violations"`
	// Riders is the clients' protocol. Connections is there only if they had their own.
	Riders      history.Riders      `json:"riders"`
	Connections history.Connections `json:"connections,omitzero"`
	// Radio is the readers' link, if they had one.
	Radio string `json:"radio,omitempty"`
	// Notes are worth knowing, but broke no promise.
	Notes []string `json:"notes"`
	// Total leaves out the warmup, except for IntersiteBytes.
	Total  Figures            `json:"total"`
	Phases map[string]Figures `json:"phases"`
	// PhaseOrder lists the phases as they first came.
	PhaseOrder []string `json:"phase_order"`
	Lab        Lab      `json:"lab"`
	// Steps follow the run over time.
	Steps []Step `json:"steps"`
	// LastMinute is the live reads of the last steps, which cover a minute and at most one step more.
	LastMinute Waits          `json:"last_minute_live_wait_ms"`
	Failures   check.Failures `json:"failures"`
	// Boxes, in a run on several machines, has what each spent. The one with the most memory comes first.
	Boxes []Box `json:"boxes,omitempty"`
	// Stages and PhasesByMachine say how the machines differed, and where their time went.
	Stages          []Spread `json:"stages"`
	PhasesByMachine []Spread `json:"phases_by_machine,omitempty"`
	// Gaps are the ways in which the record is incomplete. Floors are judged only until the first machine was stopped.
	Gaps []string `json:"gaps,omitempty"`
	// Collapsed says when and why the machines ended the run early.
	Collapsed string `json:"collapsed,omitempty"`
	// Roles and Leads are there only in a run on several machines.
	Roles []Role `json:"roles,omitempty"`
	Leads []Lead `json:"leads,omitempty"`
	// Bounds is nil for a workload that is too large.
	Bounds *Bounds `json:"bounds,omitempty"`
	// Counters are the boxes' own, summed over the network, for the time of the run.
	Counters map[string]float64 `json:"counters,omitempty"`
}

// Figures describe one phase, or the whole run.
type Figures struct {
	Reads  int `json:"reads"`
	Failed int `json:"failed"`
	Stale  int `json:"stale"`
	// StaleFor is, over the stale reads, the time since the first version that they missed was acknowledged.
	StaleFor Times `json:"stale_ms"`

	Wait     Waits `json:"wait_ms"`
	LiveWait Waits `json:"live_wait_ms"`
	Finish   Waits `json:"finish_ms"`
	// A screen is one client's reads that were due together, and its wait is the longest of theirs.
	Screens    int   `json:"screens"`
	ScreenWait Waits `json:"screen_wait_ms"`
	// HealthyWait is LiveWait without the sites in which the workload ever slows a box.
	HealthyWait Waits `json:"healthy_wait_ms"`
	// WorstSiteP99 is the highest p99 wait of one site's live reads, which was at WorstSite.
	WorstSiteP99 Ms     `json:"worst_site_p99_ms"`
	WorstSite    string `json:"worst_site"`

	Publishes       int   `json:"publishes"`
	PublishesFailed int   `json:"publishes_failed"`
	Publish         Times `json:"publish_ms"`
	Visible         Times `json:"visible_ms"`
	// ProbesSkipped are the Probes that Visible leaves out: no trusted box was running, the publish failed, or no box stayed in reach.
	Probes        int `json:"probes"`
	ProbesSkipped int `json:"probes_skipped"`

	// Calls to services are kept apart from reads, and timed to their last byte.
	Calls       int   `json:"calls,omitempty"`
	CallsFailed int   `json:"calls_failed,omitempty"`
	Call        Waits `json:"call_ms,omitzero"`

	ServedBytes    int64   `json:"served_bytes"`
	IntersiteBytes int64   `json:"intersite_bytes"`
	CPUSeconds     float64 `json:"cpu_s"`
	PeakRSSMB      float64 `json:"peak_rss_mb"`
	AnonMB         float64 `json:"anon_mb"`

	// Classes divides the reads by the class of their object, and Ages by the time since its publish.
	Classes []Class `json:"by_class"`
	Ages    []Part  `json:"by_age"`
	// Sources counts the reads by their Tidewater-Source, which the lab takes on trust.
	Sources map[string]int `json:"sources"`
	// Slowest divides the slowest 1% of the reads, the largest group first.
	Slowest []Group `json:"slowest"`
	// Causes divides the same reads by why they were slow.
	Causes []Cause `json:"causes"`
	// Uplinks has each site's busiest 10 s, the fullest first.
	Uplinks []Uplink `json:"uplinks"`
}

// Ms is a time in milliseconds. It is nil if it falls on a failure, or if nothing was timed.
type Ms = *float64

// Waits summarise reads. Percentiles are by nearest rank, and the mean leaves failures out.
type Waits struct {
	Mean Ms `json:"mean"`
	P50  Ms `json:"p50"`
	P99  Ms `json:"p99"`
	P999 Ms `json:"p999"`
}

// Times summarise anything else.
type Times struct {
	P50 Ms `json:"p50"`
	P99 Ms `json:"p99"`
	Max Ms `json:"max"`
}

// A Group is the slow reads of one source and size.
type Group struct {
	Source string `json:"source"`
	Size   string `json:"size"`
	Reads  int    `json:"reads"`
}

// Lab is the instrument's account of itself.
type Lab struct {
	// Bottleneck says that the lab or the machine, not the system, may have set the figures. Reasons say why.
	Bottleneck bool     `json:"bottleneck"`
	Reasons    []string `json:"reasons"`
	// Late is how long after they were due the requests began. It is part of every wait.
	Late           Times   `json:"late_ms"`
	RelayLateP99Ms float64 `json:"relay_late_p99_ms"`
	CPUSeconds     float64 `json:"cpu_s"`
	// MachineBusy is the mean share of all cores in use, by anything.
	MachineBusy float64 `json:"machine_busy"`
	// MachineStolen is the part of that which a virtual machine's host gave to others. No program in it can be punctual then.
	MachineStolen float64 `json:"machine_stolen"`
}

// AddFindings puts the verdict in the report.
func (r *Report) AddFindings(findings check.Findings) {
	r.Violations = findings.Violations
	r.Notes = append(r.Notes, findings.Notes...)
	r.Failures = findings.Failures
}

const reportFile = "report.json"

// Write saves the report in a run's folder.
func (r *Report) Write(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	return cmp.Or(err, os.WriteFile(filepath.Join(dir, reportFile), append(text, '\n'), 0o644))
}

// Read loads the report from a run's folder.
func Read(dir string) (*Report, error) {
	text, err := os.ReadFile(filepath.Join(dir, reportFile))
	if err != nil {
		return nil, err
	}
	r := new(Report)
	return r, json.Unmarshal(text, r)
}
