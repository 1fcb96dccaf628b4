package figures

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// Spending is what some boxes spent over some time. The rates are for the mean box, and each second.
type Spending struct {
	Boxes int `json:"boxes"`
	// CPUPct and MostCPUPct are of one core. The latter is the busiest box's busiest step.
	CPUPct     float64 `json:"cpu_pct"`
	MostCPUPct float64 `json:"most_cpu_pct"`
	Dials      float64 `json:"dials"`
	// AnonMB is the most that any one had.
	AnonMB float64 `json:"anon_mb"`
	// The rest take the boxes' word.
	Messages   float64 `json:"messages"`
	Handshakes float64 `json:"handshakes"`
	SentKB     float64 `json:"sent_kb"`
	Suspects   float64 `json:"suspects"`
}

// Spenders divides the boxes. CutOff has those of every site that a cut names, before and after the cut too.
// The ledger's leader is in Leader alone.
type Spenders struct {
	Others Spending `json:"others"`
	CutOff Spending `json:"cut_off"`
	Leader Spending `json:"leader"`
}

// A Box is what one box spent over the whole run.
type Box struct {
	Name   string `json:"name"`
	CutOff bool   `json:"cut_off,omitempty"`
	// MostAnonAtS is when the step began in which it had the most memory.
	MostAnonAtS float64 `json:"most_anon_at_s"`
	Spending
}

// A bill adds up BoxUses.
type bill struct {
	boxes            map[string]bool
	sum              history.BoxUse
	lived            time.Duration
	answers          int
	mostCPU          float64
	mostAnonKB       int64
	mostAnonBeginsAt time.Duration
}

func (b *bill) add(u history.BoxUse) {
	if b.boxes == nil {
		b.boxes = map[string]bool{}
		b.sum.Kinds = map[peer.Kind]int64{}
	}
	b.boxes[u.Box] = true
	b.lived += u.To - u.From
	b.sum.CPU += u.CPU
	b.sum.Dials += u.Dials
	b.mostCPU = max(b.mostCPU, u.CPU.Seconds()/(u.To-u.From).Seconds())
	if u.AnonKB > b.mostAnonKB {
		b.mostAnonKB = u.AnonKB
		b.mostAnonBeginsAt = u.From
	}
	if u.Counted == 0 {
		return
	}
	b.answers++
	b.sum.Counted += u.Counted
	b.sum.Messages += u.Messages
	b.sum.Handshakes += u.Handshakes
	b.sum.SentKB += u.SentKB
	b.sum.Suspects += u.Suspects
	for kind, messages := range u.Kinds {
		b.sum.Kinds[kind] += messages
	}
}

func per(amount, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(1000*amount/divisor) / 1000
}

func (b *bill) spending() Spending {
	return Spending{
		Boxes:      len(b.boxes),
		CPUPct:     per(100*b.sum.CPU.Seconds(), b.lived.Seconds()),
		MostCPUPct: per(100*b.mostCPU, 1),
		Dials:      per(float64(b.sum.Dials), b.lived.Seconds()),
		AnonMB:     per(float64(b.mostAnonKB), 1000),
		Messages:   per(float64(b.sum.Messages), b.sum.Counted.Seconds()),
		Handshakes: per(float64(b.sum.Handshakes), b.sum.Counted.Seconds()),
		SentKB:     per(float64(b.sum.SentKB), b.sum.Counted.Seconds()),
		Suspects:   per(float64(b.sum.Suspects), float64(b.answers)),
	}
}

type stepBills struct{ others, cutOff, leader bill }

// addSpending fills in Boxes, and each step's Spenders, from the records that have BoxUses.
func (r *Report) addSpending(records []history.Record) error {
	cutOff := sitesCutOff(records)
	steps := make([]stepBills, len(r.Steps))
	boxes := map[string]*bill{}
	add := func(u history.BoxUse) {
		boxes[u.Box] = cmp.Or(boxes[u.Box], new(bill))
		boxes[u.Box].add(u)
		i := int((u.From + u.To) / 2 / StepLength)
		switch {
		case i >= len(steps):
		case u.Leader:
			steps[i].leader.add(u)
		case cutOff[workload.SiteOf(u.Box)]:
			steps[i].cutOff.add(u)
		default:
			steps[i].others.add(u)
		}
	}
	err := eachBoxUse(add, records)
	if err != nil {
		return err
	}
	for i, bills := range steps {
		r.Steps[i].Spenders = Spenders{Others: bills.others.spending(), CutOff: bills.cutOff.spending(), Leader: bills.leader.spending()}
	}
	for _, name := range slices.Sorted(maps.Keys(boxes)) {
		r.Boxes = append(r.Boxes, Box{
			Name:        name,
			CutOff:      cutOff[workload.SiteOf(name)],
			MostAnonAtS: math.Round(boxes[name].mostAnonBeginsAt.Seconds()),
			Spending:    boxes[name].spending(),
		})
	}
	slices.SortStableFunc(r.Boxes, func(a, b Box) int { return cmp.Compare(b.AnonMB, a.AnonMB) })
	return nil
}

func eachBoxUse(visit func(history.BoxUse), records []history.Record) error {
	for _, record := range records {
		if record.BoxUses == nil {
			continue
		}
		err := history.Each(visit, record.BoxUses)
		if err != nil {
			return err
		}
	}
	return nil
}

func sitesCutOff(records []history.Record) map[string]bool {
	sites := map[string]bool{}
	for _, record := range records {
		for _, fault := range record.Faults {
			if fault.Op != workload.Cut {
				continue
			}
			for _, site := range (workload.Event{Arg: fault.Arg}).Sites() {
				sites[site] = true
			}
		}
	}
	return sites
}
