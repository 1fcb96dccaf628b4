package diagnosis

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// findCuts blames the smaller side of a cut, even if that is the side that is looking, and reports whether it is.
// Nothing is then known of the other side. Of two sides with as many sites, the one without the leader is cut off.
func (d *diagnosing) findCuts() (behindCut bool) {
	var sites, reached, lost []roster.Site
	var answering []Box
	boxesAt := map[roster.Site]int{}
	silentAt := map[roster.Site]int{}
	answersAt := map[roster.Site]int{}
	for _, b := range d.View.Boxes {
		boxesAt[b.Site]++
		if boxesAt[b.Site] == 1 {
			sites = append(sites, b.Site)
		}
		if b.silent() {
			silentAt[b.Site]++
		} else if b.Health != nil {
			answersAt[b.Site]++
			answering = append(answering, b)
		}
	}
	for _, site := range sites {
		if answersAt[site] > 0 {
			reached = append(reached, site)
		} else if silentAt[site] == boxesAt[site] {
			lost = append(lost, site)
		}
	}

	losesTie := len(reached) == len(lost) && !d.Fresh
	behindCut = len(reached) > 0 && (len(reached) < len(lost) || losesTie)
	if behindCut && len(answering) == 1 && boxesAt[reached[0]] > 1 {
		d.blame(answering[0], cutOff, "cut off")
		d.report(cutOff, Finding{
			Title:  fmt.Sprintf("%s is cut off from every other box", answering[0].Name),
			Detail: "It is the box that you are asking, so nothing is known of the others.",
			Advice: "Check its cable and firewall, and ask another box.",
			Boxes:  []roster.Box{answering[0].Name},
		})
		return true
	}
	blamed := lost
	if behindCut {
		blamed = reached
	}
	for _, b := range d.View.Boxes {
		answered := b.Health != nil
		onSmallerSide := answered == behindCut // this side's boxes are those that answer
		switch {
		case onSmallerSide && slices.Contains(blamed, b.Site):
			d.blame(b, cutOff, "cut off")
		case b.silent() && answersAt[b.Site] > 0:
			d.blame(b, silent, "silent")
		}
	}
	if behindCut {
		d.reportOwnCut(reached, len(lost))
	} else {
		d.reportLost(lost, boxesAt)
	}
	return behindCut
}

func (d *diagnosing) reportOwnCut(side []roster.Site, others int) {
	subject := string(side[0]) + " is"
	if len(side) > 1 {
		subject = fmt.Sprintf("%d sites are", len(side))
	}
	d.report(cutOff, Finding{
		Title:  fmt.Sprintf("%s cut off from %s", subject, count(others, "other site", "other sites")),
		Detail: fmt.Sprintf("You are asking %s, which is on this side, so nothing is known of the rest. They may also all be down.", d.From),
		Advice: "Check this side's uplink, and ask a box in another site.",
		Sites:  side,
	})
}

func (d *diagnosing) reportLost(lost []roster.Site, boxesAt map[roster.Site]int) {
	const advice = "Check the uplink and the power. Boxes that are running serve what they have, and catch up afterwards."
	voters := func(sites ...roster.Site) string {
		return d.votersAmong(func(b Box) bool { return slices.Contains(sites, b.Site) }, " Voters there: %s.")
	}
	if len(lost) > mostApart {
		d.report(cutOff, Finding{
			Title:  fmt.Sprintf("%d sites are cut off or down", len(lost)),
			Detail: "None of their boxes answers." + voters(lost...),
			Advice: advice,
			Sites:  lost,
		})
		return
	}
	for _, site := range lost {
		detail := fmt.Sprintf("None of its %d boxes answers.", boxesAt[site])
		if boxesAt[site] == 1 {
			detail = "Its only box doesn't answer."
		}
		d.report(cutOff, Finding{
			Title:  string(site) + " is cut off or down",
			Detail: detail + voters(site),
			Advice: advice,
			Sites:  []roster.Site{site},
		})
	}
}
