package figures

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/usage"
)

// A Spread says how the machines differed in one stage or phase of a run, and where their time went.
type Spread struct {
	Name string `json:"name"`
	// Half, NineTenths and Last are what that many of the machines did not exceed.
	// For a stage they are its seconds, and for a phase the p99 of live reads in ms.
	Half       Ms     `json:"half"`
	NineTenths Ms     `json:"nine_tenths"`
	Last       Ms     `json:"last"`
	LastHost   string `json:"last_host"`
	// Most is the mean of the machines up to nine tenths, and Tail that of the others.
	Most Use `json:"most"`
	Tail Use `json:"tail"`
}

// A Use is a machine's Split, with the cores that its boxes and its lab took in a phase.
type Use struct {
	usage.Split
	BoxCores float64 `json:"box_cores"`
	LabCores float64 `json:"lab_cores"`
}

func (u *Use) add(more Use, weight float64) {
	u.User += weight * more.User
	u.Kernel += weight * more.Kernel
	u.Network += weight * more.Network
	u.Stolen += weight * more.Stolen
	u.Idle += weight * more.Idle
	u.CoreWait += weight * more.CoreWait
	u.DiskWait += weight * more.DiskWait
	u.BoxCores += weight * more.BoxCores
	u.LabCores += weight * more.LabCores
}

// A standing is one machine's part in a Spread. Its figure is infinite if it fell on a failure.
type standing struct {
	host   string
	figure float64
	use    Use
}

func spreadOf(name string, machines []standing) Spread {
	slices.SortStableFunc(machines, func(a, b standing) int { return cmp.Compare(a.figure, b.figure) })
	upTo := func(share float64) int { return int(math.Ceil(share * float64(len(machines)))) }
	figure := func(share float64) Ms {
		rounded := math.Round(10*machines[upTo(share)-1].figure) / 10
		if math.IsInf(rounded, 1) {
			return nil
		}
		return &rounded
	}
	return Spread{
		Name:       name,
		Half:       figure(0.5),
		NineTenths: figure(0.9),
		Last:       figure(1),
		LastHost:   machines[len(machines)-1].host,
		Most:       meanUse(machines[:upTo(0.9)]),
		Tail:       meanUse(machines[upTo(0.9):]),
	}
}

func meanUse(machines []standing) (mean Use) {
	for _, m := range machines {
		mean.add(m.use, 1/float64(len(machines)))
	}
	return mean
}

func stagesOf(records []history.Record) (stages []Spread) {
	var names []string
	machines := map[string][]standing{}
	for _, record := range records {
		for _, stage := range record.Stages {
			if machines[stage.Name] == nil {
				names = append(names, stage.Name)
			}
			machines[stage.Name] = append(machines[stage.Name], standing{host: record.Host, figure: stage.Seconds, use: Use{Split: stage.Split}})
		}
	}
	for _, name := range names {
		stages = append(stages, spreadOf(name, machines[name]))
	}
	return stages
}

// phasesByMachine ranks the machines by their own readers' waits. It has nothing unless there are several, each with its reads.
func phasesByMachine(names []string, parts []*computer, records []history.Record) (phases []Spread) {
	if len(records) < 2 || len(parts) != len(records) {
		return nil
	}
	for _, name := range names {
		var machines []standing
		for i, part := range parts {
			p99, hasReads := part.liveP99(name)
			if hasReads {
				machines = append(machines, standing{host: records[i].Host, figure: p99, use: useIn(name, records[i].Samples)})
			}
		}
		if len(machines) > 0 {
			phases = append(phases, spreadOf(name, machines))
		}
	}
	return phases
}

func (c *computer) liveP99(phase string) (ms float64, hasReads bool) {
	var live union
	for key, waits := range cmp.Or(c.phases[phase], &tally{}).waits {
		if key.live {
			live = append(live, waits)
		}
	}
	p99 := live.percentile(990)
	if p99 == nil {
		return math.Inf(1), len(live) > 0
	}
	return *p99, true
}

func useIn(phase string, all []history.Sample) (mean Use) {
	samples := slices.DeleteFunc(slices.Clone(all), func(s history.Sample) bool { return s.Phase != phase || s.ToMs <= s.FromMs })
	var totalMs float64
	for _, s := range samples {
		totalMs += s.ToMs - s.FromMs
	}
	for _, s := range samples {
		ms := s.ToMs - s.FromMs
		mean.add(Use{Split: s.Split, BoxCores: 1000 * s.CPUSeconds / ms, LabCores: 1000 * s.LabCPUSeconds / ms}, ms/totalMs)
	}
	return mean
}

const useHeader = "user%\tkernel\tnetwork\tstolen\tidle\tcore wait\tdisk wait\tbox cores\tlab\t"

func (u Use) cells() string {
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t",
		100*u.User, 100*u.Kernel, 100*u.Network, 100*u.Stolen, 100*u.Idle, 100*u.CoreWait, 100*u.DiskWait, u.BoxCores, u.LabCores)
}

func (r *Report) tabulateMachines(table io.Writer) {
	tabulate := func(title string, spreads []Spread) {
		fmt.Fprintln(table, title+"\thalf\t90%\tlast\twhich\t| up to 90%:\t"+useHeader+"| the rest:\t"+useHeader)
		for _, s := range spreads {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t\t%s\t%s\n", s.Name, show(s.Half), show(s.NineTenths), show(s.Last), s.LastHost, s.Most.cells(), s.Tail.cells())
		}
	}
	tabulate("stage, s", r.Stages)
	tabulate("phase, live p99 ms", r.PhasesByMachine)
}
