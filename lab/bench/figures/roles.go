package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/kinds"
	"harborline.example/tidewater/lab/bench/workload"
)

const kindsShown = 10

// The roles of a box. One that the lab has slowed has no other, and the leader is not among the voters.
const (
	roleOrdinary = "ordinary"
	roleTrusted  = "other trusted"
	roleVoter    = "voter"
	roleLeader   = "leader"
	roleSlowed   = "slowed"
)

// A Role is what the boxes of one role spent in one phase.
type Role struct {
	Phase string `json:"phase"`
	Name  string `json:"role"`
	Spending
	// Kinds is the mean box's messages a second, by the name of their kind.
	Kinds map[string]float64 `json:"messages_by_kind"`
}

// A Lead is a box's taking the lead of the ledger, in the step that ends at ByS.
type Lead struct {
	ByS float64 `json:"by_s"`
	Box string  `json:"box"`
}

// A slowing is the time from a box's first slowdown to its last recovery.
type slowing struct{ from, to time.Duration }

func slowedBoxes(records []history.Record) map[string]slowing {
	const never = time.Duration(1<<63 - 1)
	slowed := map[string]slowing{}
	for _, record := range records {
		for _, fault := range record.Faults {
			s, found := slowed[fault.Box]
			switch {
			case fault.Op.Slows() && !found:
				slowed[fault.Box] = slowing{from: fault.Began, to: never}
			case fault.Op.Slows():
				slowed[fault.Box] = slowing{from: s.from, to: never}
			case fault.Op == workload.Recover && found:
				slowed[fault.Box] = slowing{from: s.from, to: fault.Done}
			}
		}
	}
	return slowed
}

func slowedSites(records []history.Record) map[string]bool {
	sites := map[string]bool{}
	for box := range slowedBoxes(records) {
		sites[workload.SiteOf(box)] = true
	}
	return sites
}

// roleOf is a box's role. voted has whether each box was a voter when it last answered.
func roleOf(u history.BoxUse, slowed slowing, voted map[string]bool) string {
	if u.Counted > 0 {
		voted[u.Box] = u.Voter
	}
	middle := (u.From + u.To) / 2
	switch {
	case slowed.from <= middle && middle < slowed.to:
		return roleSlowed
	case u.Leader:
		return roleLeader
	case voted[u.Box]:
		return roleVoter
	case u.Trusted:
		return roleTrusted
	}
	return roleOrdinary
}

// addRoles fills in Roles and Leads, from the records that have BoxUses.
func (r *Report) addRoles(records []history.Record) error {
	type key struct{ phase, role string }
	bills := map[key]*bill{}
	slowed := slowedBoxes(records)
	voted := map[string]bool{}
	add := func(u history.BoxUse) {
		for range u.Leads {
			r.Leads = append(r.Leads, Lead{ByS: u.To.Round(time.Second).Seconds(), Box: u.Box})
		}
		role := roleOf(u, slowed[u.Box], voted)
		if step := int((u.From + u.To) / 2 / StepLength); step < len(r.Steps) {
			k := key{phase: r.Steps[step].Phase, role: role}
			bills[k] = cmp.Or(bills[k], new(bill))
			bills[k].add(u)
		}
	}
	err := eachBoxUse(add, records)
	slices.SortStableFunc(r.Leads, func(a, b Lead) int { return cmp.Compare(a.ByS, b.ByS) })
	for _, phase := range r.PhaseOrder {
		for _, role := range []string{roleOrdinary, roleTrusted, roleVoter, roleLeader, roleSlowed} {
			if b := bills[key{phase: phase, role: role}]; b != nil {
				r.Roles = append(r.Roles, Role{Phase: phase, Name: role, Spending: b.spending(), Kinds: b.kinds()})
			}
		}
	}
	return err
}

func (b *bill) kinds() map[string]float64 {
	rates := map[string]float64{}
	for kind, messages := range b.sum.Kinds {
		rates[kinds.Name(kind)] = per(float64(messages), b.sum.Counted.Seconds())
	}
	return rates
}

// summariseRoles gives each phase's work by role, the healthy sites' waits, and the lead's moves.
func (r *Report) summariseRoles(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\neach second\ta box that is\tboxes\tmessages\tdials\thandshakes\tKB\t% of a core\t")
	for _, role := range r.Roles {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.1f\t%.2f\t%.2f\t%.0f\t%.1f\t\n", role.Phase, role.Name, role.Boxes,
			role.Messages, role.Dials, role.Handshakes, role.SentKB, role.CPUPct)
	}
	table.Flush()
	var waits, leads []string
	for _, phase := range r.PhaseOrder {
		waits = append(waits, phase+" "+show(r.Phases[phase].HealthyWait.P99))
	}
	for _, lead := range r.Leads {
		leads = append(leads, fmt.Sprintf("; %s by %.0f s", lead.Box, lead.ByS))
	}
	fmt.Fprintf(out, "Live p99 in the sites where no box is ever slowed: %s\n", strings.Join(waits, "; "))
	fmt.Fprintf(out, "The lead was taken %d times%s\n", len(leads), strings.Join(leads, ""))
}

func (r *Report) tabulateKinds(table io.Writer) {
	for _, role := range r.Roles {
		commonest := slices.SortedFunc(maps.Keys(role.Kinds), func(a, b string) int {
			return cmp.Or(cmp.Compare(role.Kinds[b], role.Kinds[a]), cmp.Compare(a, b))
		})
		fmt.Fprintf(table, "%s, %s: %.1f", role.Phase, role.Name, role.Messages)
		for _, kind := range commonest[:min(kindsShown, len(commonest))] {
			fmt.Fprintf(table, ", %s %.1f", kind, role.Kinds[kind])
		}
		fmt.Fprintln(table)
	}
}
