package world

import (
	"fmt"
	"io"
	"math"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// The roles. The leader is among the voters too, and no starved box is among the ordinary.
const (
	roleLeader   = "leader"
	roleVoters   = "voters"
	roleTrusted  = "other trusted"
	roleOrdinary = "ordinary"
	roleStarved  = "starved"
)

const (
	// mostVoterGrowth is how far apart a voter's messages, or its handshakes, may be at two sizes.
	mostVoterGrowth = 1.2
	// chanceGap is a gap, in events a second, that two runs of one size show by chance.
	chanceGap = 0.2
)

func roleNames() []string {
	return []string{roleLeader, roleVoters, roleTrusted, roleOrdinary, roleStarved}
}

// seats says who votes and who leads, as of a position in the ledger.
type seats struct {
	position object.Version
	leader   *box
	voters   []*box
}

// newestSeats asks the running trusted box that has the most of the ledger.
func (w *world) newestSeats() (newest seats) {
	for _, asked := range w.trusted {
		r := asked.run.Load()
		if r == nil || r.ledger.Position() <= newest.position {
			continue
		}
		status := r.ledger.Status()
		newest = seats{position: status.Position}
		for _, b := range w.trusted {
			if slices.Contains(status.Voters, b.Box) {
				newest.voters = append(newest.voters, b)
			}
			if b.Box == status.Leader {
				newest.leader = b
			}
		}
	}
	return newest
}

// watchSeats brings the recorder's seats up to date, and counts a move of the lead.
func (r *recorder) watchSeats() {
	now := r.world.newestSeats()
	if now.position <= r.seats.position {
		return
	}
	if r.seats.leader != nil && now.leader != r.seats.leader {
		r.figures.LeadMoves++
	}
	r.seats = now
}

func (w *world) roles(s seats) map[string][]*box {
	roles := map[string][]*box{roleVoters: s.voters, roleStarved: w.starved}
	if s.leader != nil {
		roles[roleLeader] = []*box{s.leader}
	}
	for _, b := range w.boxes {
		switch {
		case slices.Contains(s.voters, b) || slices.Contains(w.starved, b):
		case b.Trusted:
			roles[roleTrusted] = append(roles[roleTrusted], b)
		default:
			roles[roleOrdinary] = append(roles[roleOrdinary], b)
		}
	}
	return roles
}

func (w *world) choosePublishers() []*box {
	others := w.roles(w.newestSeats())[roleTrusted]
	if w.scenario.isAboutVoters && len(others) > 0 {
		return others
	}
	return w.trusted
}

func (f *Figures) printRoles(out io.Writer) {
	fmt.Fprintln(out, "\nWhat a box sends in each second, by role, and its commonest messages (KB)")
	for _, phase := range f.Phases {
		for _, g := range phase.Roles {
			fmt.Fprintf(out, "  %s, %s (%d): %.1f messages, %.2f dials, %.2f handshakes, %.1f CPU ms\n",
				phase.Name, g.Name, g.Boxes, g.Mean.Messages, g.Mean.Dials, g.Mean.Handshakes, g.Mean.CPUMs)
			fmt.Fprintf(out, "      %s\n", g.Kinds.describe())
			if g.Most.CPUMs > 3*g.Mean.CPUMs {
				fmt.Fprintf(out, "      busiest, %s: %s\n", g.Busiest, g.BusiestKinds.describe())
			}
		}
	}
	fmt.Fprintf(out, "The lead moved %d times.\n", f.LeadMoves)
}

// compareRoles prints each role's traffic at two sizes. In a run that starves boxes or kills the
// voters, it fails if the leader's or the mean voter's messages or handshakes differ by a fifth.
func compareRoles(out io.Writer, small, large Figures) error {
	fmt.Fprintf(out, "\nEach second, among %d and among %d\n", small.Options.Boxes, large.Options.Boxes)
	table := newTable(out)
	defer table.Flush()
	fmt.Fprintln(table, "\t\tmessages\t\tdials\t\thandshakes\t\t")
	var unequal []string
	for i, phase := range large.Phases {
		for _, g := range phase.Roles {
			before, found := groupNamed(small.Phases[i].Roles, g.Name)
			if !found {
				continue
			}
			was := before.Mean
			is := g.Mean
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t\n", phase.Name, g.Name,
				was.Messages, is.Messages, was.Dials, is.Dials, was.Handshakes, is.Handshakes)
			votes := g.Name == roleLeader || g.Name == roleVoters
			if votes && (differ(was.Messages, is.Messages) || differ(was.Handshakes, is.Handshakes)) {
				unequal = append(unequal, fmt.Sprintf("%s (%s)", g.Name, phase.Name))
			}
		}
	}
	if len(unequal) > 0 && (large.Options.Starve > 0 || large.Options.KillVoters) {
		return fmt.Errorf("a voter's messages or handshakes differ by over a fifth: %q", unequal)
	}
	return nil
}

func differ(a, b float64) bool {
	return max(a, b) > mostVoterGrowth*min(a, b) && math.Abs(a-b) > chanceGap
}
