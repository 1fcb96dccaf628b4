package rules

import "harborline.example/tidewater/internal/roster"

const (
	// thirdSitePrice is how much fuller the other disks may get, so that no site has two of a version's copies.
	thirdSitePrice = 1.25
	// A byte of demand copies saves far more on a small disk than on a large one. So every disk sets aside the same room for them,
	// reservedShare of the mean disk, and the floor takes a like share of the rest. That makes no disk over a quarter fuller.
	reservedShare = 0.2
	// leastOffered of even the smallest disk is for the floor, so that every site holds some of it.
	leastOffered = 1.0 / 8
)

// A division says what part of all versions each box should hold. The parts add up to FloorBoxes.
type division struct {
	parts map[roster.Box]float64
	// reserved is the bytes that each disk sets aside.
	reserved float64
	// doubled are the sites with so much of the network's disk that they must hold two copies of some versions.
	doubled map[roster.Site]bool
}

// divide fills what every disk offers to one level, except that no box can hold more than all versions, and no site more
// than all of them once, or if need be twice. The members must make a floor, and be in order of site.
func divide(members []roster.Member) division {
	d := division{parts: map[roster.Box]float64{}, doubled: map[roster.Site]bool{}}
	for _, m := range members {
		d.reserved += reservedShare * diskOf(m) / float64(len(members))
	}
	perSite := 2.0
	level := d.levelFor(members, perSite)
	if spread := d.levelFor(members, 1); atLeast(FloorBoxes, members, siteOf) && spread <= thirdSitePrice*level {
		level = spread
		perSite = 1
	}
	d.eachSite(members, level, func(site []roster.Member, held float64) {
		for _, m := range site {
			d.parts[m.Box] = d.partAt(m, level) * min(1, perSite/held)
		}
		d.doubled[site[0].Site] = perSite > 1 && held > 1
	})
	return d
}

// levelFor finds by bisection how much of all versions an offered byte must hold, for there to be three copies of each.
func (d division) levelFor(members []roster.Member, perSite float64) float64 {
	low := 0.0
	high := 1.0
	const bisections = 80 // 2^-50 is one part in a petabyte, and the rest is precision
	for range bisections {
		level := (low + high) / 2
		copies := 0.0
		d.eachSite(members, level, func(_ []roster.Member, held float64) { copies += min(held, perSite) })
		if copies < FloorBoxes {
			low = level
		} else {
			high = level
		}
	}
	return high
}

func (d division) partAt(m roster.Member, level float64) float64 {
	return min(1, level*d.offered(m)*diskOf(m))
}

// offered is the share of a box's disk over which the floor is levelled.
func (d division) offered(m roster.Member) float64 { return max(leastOffered, 1-d.reserved/diskOf(m)) }

// diskOf counts a box that has not said how large its disk is as the smallest.
func diskOf(m roster.Member) float64 { return float64(max(1, m.DiskBytes)) }

// eachSite visits each site's members, with the parts that they would hold together at a level.
func (d division) eachSite(members []roster.Member, level float64, visit func(site []roster.Member, held float64)) {
	first := 0
	held := 0.0
	for i, m := range members {
		held += d.partAt(m, level)
		if i+1 == len(members) || members[i+1].Site != m.Site {
			visit(members[first:i+1], held)
			first = i + 1
			held = 0
		}
	}
}

// admits reports whether m may join some of a copyset: it is in another site, or in one that has to hold two.
func (d division) admits(copyset []roster.Member, m roster.Member) bool {
	return helps(copyset, m) && (d.doubled[m.Site] || !shares(copyset, m, siteOf))
}
