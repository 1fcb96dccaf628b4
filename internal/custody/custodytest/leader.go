package custodytest

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// mostStewards is few enough for most tests to have trusted boxes that are not stewards.
const mostStewards = 3

// Stewards lists the present ones, with the planner first.
func (n *Network) Stewards() []roster.Box { return n.stewardsOf(n.Log) }

// KeepStewards leaves the present ones in office whatever befalls them, as a leader does while they answer it now and then.
func (n *Network) KeepStewards() {
	stewards := n.Stewards()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.keptStewards = stewards
}

// stewardsOf lists the first trusted boxes that are running, follow a log, and are on the larger
// side of any cut. With none it has one empty name, as a ledger has before its first election.
func (n *Network) stewardsOf(log *Log) (stewards []roster.Box) {
	log.mu.Lock()
	members := log.members
	log.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.keptStewards != nil {
		return n.keptStewards
	}
	for _, m := range members.Members() {
		b := n.boxes[m.Box]
		isRunning := b != nil && b.view.net.Context().Err() == nil && !n.paused[m.Box]
		if m.Trusted && isRunning && b.view.log == log && n.hearsVotersLocked(m.Box) {
			stewards = append(stewards, m.Box)
		}
	}
	if len(stewards) == 0 {
		return []roster.Box{""}
	}
	return stewards[:min(len(stewards), mostStewards)]
}

func (n *Network) hearsVoters(box roster.Box) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hearsVotersLocked(box)
}

func (n *Network) hearsVotersLocked(box roster.Box) bool {
	isolatedAreMore := 2*len(n.isolated) > len(n.boxes)
	return slices.Contains(n.isolated, box) == isolatedAreMore && !slices.Contains(n.blind, box)
}

// Isolate is the World's. The smaller side has no leader.
func (n *Network) Isolate(side ...roster.Box) {
	n.World.Isolate(side...)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.isolated, side))))
}

// IsolateSites is Isolate for whole sites.
func (n *Network) IsolateSites(sites ...roster.Site) {
	n.Isolate(slices.DeleteFunc(n.Names(), func(box roster.Box) bool { return !slices.Contains(sites, n.Box(box).Net.Self().Site) })...)
}

// Heal is the World's.
func (n *Network) Heal() {
	n.World.Heal()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated = nil
}

// Pause is the World's. Another box leads meanwhile.
func (n *Network) Pause(box roster.Box) {
	n.World.Pause(box)
	n.setPaused(box, true)
}

// Resume undoes Pause.
func (n *Network) Resume(box roster.Box) {
	n.World.Resume(box)
	n.setPaused(box, false)
}

func (n *Network) setPaused(box roster.Box, isPaused bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused[box] = isPaused
}
