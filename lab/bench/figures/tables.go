package figures

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
)

// causesShown of the failed reads are enough to start with. The report has them all.
const causesShown = 8

// WriteTables saves the run step by step in steps.txt, box by box in boxes.txt, by machine in machines.txt, and its messages in kinds.txt.
func (r *Report) WriteTables(dir string) error {
	tables := map[string]func(io.Writer){
		"steps.txt":    r.tabulateSteps,
		"boxes.txt":    r.tabulateBoxes,
		"machines.txt": r.tabulateMachines,
		"kinds.txt":    r.tabulateKinds,
	}
	for name, write := range tables {
		var text bytes.Buffer
		table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', tabwriter.AlignRight)
		write(table)
		table.Flush()
		err := os.WriteFile(filepath.Join(dir, name), text.Bytes(), 0o644)
		if err != nil {
			return err
		}
	}
	return nil
}

const spendingHeader = "cpu%\tmost\tmsgs\tdials\tshakes\tKB/s\tsuspects\tMB\t"

func (s Spending) cells() string {
	return fmt.Sprintf("%.1f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\t", s.CPUPct, s.MostCPUPct, s.Messages, s.Dials, s.Handshakes, s.SentKB, s.Suspects, s.AnonMB)
}

func (r *Report) tabulateSteps(table io.Writer) {
	fmt.Fprintln(table, "s\tphase\tlive reads\tfailed\tp50\tp99\tp99.9\t| others:\t"+spendingHeader+"| cut off:\t"+spendingHeader+
		"| leader cpu%\tKB/s\t| busy%\tmost\tplayer cores\tlinks\tlinks late\t")
	for _, s := range r.Steps {
		fmt.Fprintf(table, "%.0f\t%s\t%d\t%d\t%s\t%s\t%s\t", s.FromS, s.Phase, s.Reads, s.Failed, show(s.LiveWait.P50), show(s.LiveWait.P99), show(s.LiveWait.P999))
		fmt.Fprintf(table, "%d\t%s%d\t%s%.1f\t%.0f\t", s.Others.Boxes, s.Others.cells(), s.CutOff.Boxes, s.CutOff.cells(), s.Leader.CPUPct, s.Leader.SentKB)
		fmt.Fprintf(table, "%.0f\t%.0f\t%.2f\t%.2f\t%.1f\t\n", 100*s.MedianBusy, 100*s.MostBusy, s.PlayerCores, s.LinksCores, s.RelayLateP99Ms)
	}
}

func (r *Report) tabulateBoxes(table io.Writer) {
	fmt.Fprintln(table, "box\tcut off\t"+spendingHeader+"at s\t")
	for _, box := range r.Boxes {
		fmt.Fprintf(table, "%s\t%t\t%s%.0f\t\n", box.Name, box.CutOff, box.cells(), box.MostAnonAtS)
	}
}

// SummariseOverTime adds to Summarise what matters in a long run on several machines.
func (r *Report) SummariseOverTime(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tworst live p99 of 5 s\tfrom s\tvisible p50\tmax\tprobes\tskipped\t")
	for _, name := range r.PhaseOrder {
		worst := r.worstStep(name)
		f := r.Phases[name]
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%s\t%d\t%d\t\n", name, show(worst.LiveWait.P99), worst.FromS, show(f.Visible.P50), show(f.Visible.Max), f.Probes, f.ProbesSkipped)
	}
	table.Flush()
	fmt.Fprintf(out, "The last minute's live reads: %s (p50), %s (p99), %s (p99.9)\n",
		show(r.LastMinute.P50), show(r.LastMinute.P99), show(r.LastMinute.P999))
	if len(r.Boxes) > 0 {
		r.summariseRoles(out)
		largest := r.Boxes[0]
		fmt.Fprintf(out, "Memory that can't be reclaimed: at most %.0f MB in the median box, and %.0f in %s, at %.0f s\n",
			r.Boxes[len(r.Boxes)/2].AnonMB, largest.AnonMB, largest.Name, largest.MostAnonAtS)
	}
	fmt.Fprintln(out, "Failed reads:", r.Failures)
	for _, c := range r.Failures.Causes[:min(causesShown, len(r.Failures.Causes))] {
		fmt.Fprintf(out, "  %d in %s, live %t: %s (%s), such as %s\n", c.Reads, c.Phase, c.Live, c.Outcome, c.Note, c.Example)
	}
	var stages []string
	for _, stage := range r.Stages {
		stages = append(stages, fmt.Sprintf("%s %s/%s", stage.Name, show(stage.Half), show(stage.Last)))
	}
	fmt.Fprintf(out, "Seconds on the median/slowest machine: %s\n\n", strings.Join(stages, "; "))
}

// worstStep is the phase's step with the highest p99, counting one that fell on a failure as the highest.
func (r *Report) worstStep(phase string) (worst Step) {
	highest := -1.0
	for _, step := range r.Steps {
		if step.Phase != phase || step.Reads == 0 {
			continue
		}
		p99 := math.Inf(1)
		if step.LiveWait.P99 != nil {
			p99 = *step.LiveWait.P99
		}
		if p99 > highest {
			highest = p99
			worst = step
		}
	}
	return worst
}
