package world

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/lab/bench/kinds"
)

const (
	// usualSlack is how far above the calm p99 a period's may be, and still be usual. A small sample's p99 wanders by a third.
	usualSlack = 1.5
	kindsShown = 10
	// Outside a fault, inTimeShare of the publishes must be acknowledged within acknowledgedIn.
	inTimeShare    = 0.99
	acknowledgedIn = time.Second
)

// Figures are all that a run measured.
type Figures struct {
	Options Options
	Periods []Period
	Phases  []Phase
	// UsualP99Ms is the calm p99. It was back for good RecoveredS after the fault's end, and had to be by RecoveryLimitS.
	UsualP99Ms                 int64
	RecoveredS, RecoveryLimitS float64
	Snapshots, RosterChanges   int64
	// LeadMoves counts the changes of leader that were seen, looking once a second.
	LeadMoves  int
	Failures   map[string]int
	Violations map[promise]int
	Examples   []string
}

// A Period is 5 s.
type Period struct {
	Phase string
	AtS   float64
	// Reads began in the period. The waits and Failed are of those that were Live.
	Reads, Live, Failed int
	P50Ms, P99Ms        int64
	// Publishes began in it too. Their waits are of those that were acknowledged.
	Publishes, PublishesInTime, PublishesFailed int
	PublishP50Ms, PublishP99Ms                  int64
	// LagMs is the age of the oldest acknowledgement that a box had yet to hear of, though it was in reach for all that time.
	LagMs int64
	// Watched is the mean work of the reading boxes that the fault strikes. Mean and Most are of all boxes.
	Watched, Mean, Most Work
	// At its end, so many boxes were not ready, or were over 10 s behind with the ledger.
	Unready, Behind int
	// ShortFloors is the versions with fewer than three copies in reach, and CopiesMade all repairs and moves so far.
	ShortFloors, CopiesMade int
}

// A Phase is a part of the run.
type Phase struct {
	Name string
	// Groups divides the boxes by what befalls them, and Roles by what they do as the phase begins.
	Groups, Roles []Group
}

func (f *Figures) judgeRecovery(s scenario) {
	usual := f.Periods[f.firstOf(phaseCalm):][:calm/period]
	if s.coldCaches {
		usual = f.Periods[len(f.Periods)-len(usual):]
	}
	for _, p := range usual {
		f.UsualP99Ms += p.P99Ms
	}
	f.UsualP99Ms /= int64(len(usual))
	f.RecoveryLimitS = s.recovery.Seconds()
	after := f.Periods[f.firstOf(phaseJustAfter):]
	for _, p := range after {
		if float64(p.P99Ms) > usualSlack*float64(f.UsualP99Ms) {
			f.RecoveredS = p.AtS + period.Seconds() - after[0].AtS
		}
	}
}

func (f *Figures) firstOf(phase string) int {
	return slices.IndexFunc(f.Periods, func(p Period) bool { return p.Phase == phase })
}

func (f *Figures) verdict() error {
	if len(f.Violations) > 0 {
		return fmt.Errorf("promises were broken: %v", f.Violations)
	}
	if f.RecoveredS > f.RecoveryLimitS {
		return fmt.Errorf("the usual p99 took %.0f s to come back, and may take %.0f", f.RecoveredS, f.RecoveryLimitS)
	}
	if inTime, all := f.calmPublishes(); float64(inTime) < inTimeShare*float64(all) {
		return fmt.Errorf("outside the fault, only %d of %d publishes were acknowledged in %v", inTime, all, acknowledgedIn)
	}
	return nil
}

// calmPublishes counts the publishes that began before the fault, or after the time allowed for recovery.
func (f *Figures) calmPublishes() (inTime, all int) {
	for _, p := range f.Periods {
		if p.Phase == phaseCalm || p.Phase == phaseLater && p.AtS >= f.Options.Fault.Seconds()+f.RecoveryLimitS {
			inTime += p.PublishesInTime
			all += p.Publishes
		}
	}
	return inTime, all
}

func (f *Figures) save(path string) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func (f *Figures) print(out io.Writer) {
	f.printPeriods(out)
	f.printPhases(out)
	f.printRoles(out)
	fmt.Fprintf(out, "\nThe usual p99 of %d ms was back %.0f s after the fault's end. %d snapshots were taken.\n", f.UsualP99Ms, f.RecoveredS, f.Snapshots)
	inTime, all := f.calmPublishes()
	fmt.Fprintf(out, "Outside the fault, %d of %d publishes were acknowledged in %v. The roster changed %d times.\n", inTime, all, acknowledgedIn, f.RosterChanges)
	reasons := slices.SortedFunc(maps.Keys(f.Failures), func(a, b string) int { return cmp.Compare(f.Failures[b], f.Failures[a]) })
	for _, reason := range reasons[:min(len(reasons), examplesKept)] {
		fmt.Fprintf(out, "%d %s\n", f.Failures[reason], reason)
	}
	for _, example := range f.Examples {
		fmt.Fprintln(out, "BROKEN", example)
	}
}

func newTable(out io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
}

func (f *Figures) printPeriods(out io.Writer) {
	fmt.Fprintln(out, "\nEvery 5 s: live reads | each second, at a reading box that is struck | at any box, mean and most | at the end | publishes")
	table := newTable(out)
	defer table.Flush()
	fmt.Fprintln(table, "s\t\treads\tlive\tfailed\tp50\tp99\t|\tmsgs\tdials\tshakes\tCPU ms\t|\tmsgs\t\tdials\t\tCPU ms\t\t|\tunready\tbehind\tshort\tcopied\t|\tputs\tfailed\tp50\tp99\tlag\t")
	for _, p := range f.Periods {
		fmt.Fprintf(table, "%.0f\t%s\t%d\t%d\t%d\t%d\t%d\t|\t", p.AtS, p.Phase, p.Reads, p.Live, p.Failed, p.P50Ms, p.P99Ms)
		fmt.Fprintf(table, "%.0f\t%.1f\t%.1f\t%.1f\t|\t", p.Watched.Messages, p.Watched.Dials, p.Watched.Handshakes, p.Watched.CPUMs)
		fmt.Fprintf(table, "%.0f\t%.0f\t%.1f\t%.0f\t%.1f\t%.0f\t|\t", p.Mean.Messages, p.Most.Messages, p.Mean.Dials, p.Most.Dials, p.Mean.CPUMs, p.Most.CPUMs)
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t|\t", p.Unready, p.Behind, p.ShortFloors, p.CopiesMade)
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t\n", p.Publishes, p.PublishesFailed, p.PublishP50Ms, p.PublishP99Ms, p.LagMs)
	}
}

func (f *Figures) printPhases(out io.Writer) {
	fmt.Fprintln(out, "\nA box's work in each second, mean and most")
	table := newTable(out)
	defer table.Flush()
	fmt.Fprintln(table, "\t\tboxes\tCPU ms\t\thost ms\t\tmsgs\t\tpackets\t\tdials\t\tshakes\t\tKB\t\tbusiest\t")
	for _, phase := range f.Phases {
		for _, g := range phase.Groups {
			fmt.Fprintf(table, "%s\t%s\t%d\t", phase.Name, g.Name, g.Boxes)
			for i, mean := range g.Mean.fields() {
				fmt.Fprintf(table, "%.1f\t%.0f\t", *mean, *g.Most.fields()[i])
			}
			fmt.Fprintf(table, "%s\t\n", g.Busiest)
		}
	}
}

func (s sentByKind) describe() string {
	commonest := slices.SortedFunc(maps.Keys(s), func(a, b peer.Kind) int { return cmp.Compare(s[b].Messages, s[a].Messages) })
	var parts []string
	for _, kind := range commonest[:min(len(commonest), kindsShown)] {
		if s[kind].Messages >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.1f (%.1f)", kinds.Name(kind), s[kind].Messages, s[kind].KB))
		}
	}
	return strings.Join(parts, ", ")
}

// peakGB is the most memory that the process has had.
func peakGB() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	if runtime.GOOS == "linux" {
		return float64(usage.Maxrss) / 1e6
	}
	return float64(usage.Maxrss) / 1e9
}
