package diagnosis

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

const (
	// mostApart is how many like faults are each a finding. More are told as one, so that they don't bury the rest.
	mostApart = 3
	// A box is failing once failingShare of its requests fail, and leastErrors of them, so that one unlucky read is no alarm.
	failingShare = 0.01
	leastErrors  = 3
	// fullShare of a disk in floor copies leaves next to nothing for demand copies.
	fullShare = 0.95
	// overloadedLagMs is the lag at which a box makes reads wait their turn.
	overloadedLagMs = 100
	// longestQuote is how many characters of another box's words are passed on.
	longestQuote = 200
)

// A symptom is a fault of one box.
type symptom struct {
	Box
	label, detail string
	// size puts like symptoms in order, the largest first.
	size float64
}

// symptoms lists what a box's own account shows. A box is not behind the ledger if there is no leader for it to hear.
func symptoms(b Box, noLeaderInReach bool, found func(kind, symptom)) {
	h := b.Health
	note := func(k kind, size float64, label, format string, args ...any) {
		found(k, symptom{Box: b, label: label, detail: fmt.Sprintf(format, args...), size: size})
	}
	if h.Rival != "" {
		note(twoLedgers, 0, "two ledgers", "%.*s has shown it a different one.", longestQuote, h.Rival)
	}
	if own := h.Errors - min(h.Upstream, h.Errors); tooMany(own, h.Requests) {
		note(failing, float64(own), "failing requests", "It failed %d of %d in about the last minute.", own, h.Requests)
	}
	if h.DiskFault != "" {
		note(sickDisk, 0, "sick disk", "It says: %.*s.", longestQuote, h.DiskFault)
	}
	if taken := h.FloorBytes + h.TrashBytes; taken > 0 && float64(taken) >= fullShare*float64(h.DiskBytes) {
		share := float64(taken) / float64(max(h.DiskBytes, taken))
		what := "Floor copies"
		if h.TrashBytes > 0 {
			what = "Floor copies and the trash"
		}
		note(full, share, "full", "%s take %.0f%% of its disk, so it can keep little near its readers.", what, 100*share)
	}
	if h.Orphans > 0 {
		note(orphans, float64(h.Orphans), "orphaned files", "It keeps %s that the ledger has no record of.", count(h.Orphans, "file", "files"))
	}
	if h.Corrupt > 0 {
		note(corrupt, float64(h.Corrupt), "corrupt copies", "It has found %d in the last hour. They are never served, and are made again.", h.Corrupt)
	}
	if ahead := float64(h.ClockAheadS); ahead != 0 {
		by := max(ahead, -ahead)
		way := "fast"
		if ahead < 0 {
			way = "slow"
		}
		note(wrongClock, by, "clock "+span(by)+" "+way, "It is %s %s, and goes by the voters' time meanwhile.", span(by), way)
	}
	if h.FloatFault != "" {
		note(notFloating, 0, "can't float", "It says: %.*s.", longestQuote, h.FloatFault)
	}
	if h.LagMs >= overloadedLagMs {
		note(overloaded, float64(h.LagMs), "overloaded", "Work waits %d ms for a CPU.", h.LagMs)
	}
	if h.BelievedBytes > 0 {
		note(unbelieved, 0, "", "It is given floor copies as if it had %d MB.", h.BelievedBytes/1e6)
	}
	if h.Undialable {
		found(inboundSymptom(b))
	}
	if h.HTTP3Fault != "" {
		note(noHTTP3, 0, "", "It says: %.*s.", longestQuote, h.HTTP3Fault)
	}
	if h.HeldBack != "" {
		note(heldBack, 0, "", "It says: %.*s.", longestQuote, h.HeldBack)
	}
	switch {
	case b.Draining:
		note(draining, 0, "draining", "It has %s left to hand on.", count(h.FloorCopies, "floor copy", "floor copies"))
	case h.VoteWithheld:
		note(notVoting, 0, "not voting yet", "It has restarted, and may not vote until it has caught up.")
	case !h.Fresh && !noLeaderInReach:
		note(behind, 0, "behind the ledger", "It hears nothing of new versions, and marks what it serves as stale.")
	case !h.Ready:
		note(starting, 0, "catching up", "It is not ready for riders.")
	}
}

func tooMany(errors, requests uint64) bool {
	return errors >= leastErrors && float64(errors) >= failingShare*float64(requests)
}

// A wording is what to say of one box with a fault, and of several, and what to do about it.
type wording struct{ one, many, advice string }

func wordingOf(k kind) wording {
	return [kinds]wording{
		twoLedgers: {
			one:    "has met a second ledger",
			many:   "have met a second ledger",
			advice: "Stop publishing. docs/guides/recovery.md says how to give one ledger up. Empty no disk.",
		},
		failing: {
			one:    "is failing requests",
			many:   "are failing requests",
			advice: "Mend anything else that is listed here, and then read the box's log.",
		},
		silent: {
			one:    "doesn't answer",
			many:   "don't answer",
			advice: "Start it, or check its cable. If it is gone for good, run: tidewater revoke",
		},
		sickDisk: {
			one:    "has a sick disk",
			many:   "have sick disks",
			advice: "Mend what the error names: room, permissions or the mount. Only if the disk itself is failing, replace it and start the box empty.",
		},
		notFloating: {
			one:    "can't hold a floating address",
			many:   "can't hold a floating address",
			advice: "Mend that, or give the site other addresses with `tidewater site --float`. docs/guides/steering.md says what they need.",
		},
		orphans: {
			one:    "has orphaned files",
			many:   "have orphaned files",
			advice: "They may be acknowledged versions that a recovery gave up. They should soon be in lost+found; if not, see docs/guides/lost-and-found.md.",
		},
		behind: {
			one:    "is behind the ledger",
			many:   "are behind the ledger",
			advice: "Check that it can reach other sites' peer ports.",
		},
		full: {
			one:    "is full",
			many:   "are full",
			advice: "Add disk or boxes, or free old versions with: tidewater retain",
		},
		corrupt: {
			one:    "has found corrupt copies",
			many:   "have found corrupt copies",
			advice: "If it goes on, drain the box and replace its disk.",
		},
		wrongClock: {
			one:    "has a wrong clock",
			many:   "have wrong clocks",
			advice: "Mend its time service.",
		},
		notVoting: {
			one:    "is not voting yet",
			many:   "are not voting yet",
			advice: "Restart no other voter until it is. If it waits for voters that are gone, see: tidewater vouch --help",
		},
		overloaded: {
			one:    "is short of CPU",
			many:   "are short of CPU",
			advice: "If it lasts, add a box to the site.",
		},
		starting: {
			one:    "is catching up",
			many:   "are catching up",
			advice: "Wait. If it lasts, read the box's log.",
		},
		draining: {
			one:    "is draining",
			many:   "are draining",
			advice: "Switch it off once it has left this list. If tidewater drain is no longer running, run it again.",
		},
		unbelieved: {
			one:    "claims more disk than it was allowed",
			many:   "claim more disk than they were allowed",
			advice: "If you gave it that disk, run: tidewater allow. If not, it may have been stolen.",
		},
		undialable: {
			one:    "can't be dialled from other sites",
			many:   "can't be dialled from other sites",
			advice: "Open or forward its peer port, and give that address to --advertise.",
		},
		relayed: {
			one:    "takes no inbound connections, as behind NAT, and is reached by a relay",
			many:   "take no inbound connections, as behind NAT, and are reached by a relay",
			advice: "Nothing is needed. Reads between two such sites are quicker if one forwards a port to a box.",
		},
		noHTTP3: {
			one:    "can't serve the HTTP/3 that a bucket asks for",
			many:   "can't serve the HTTP/3 that a bucket asks for",
			advice: "Riders use TCP meanwhile. A box needs --tls-cert, and UDP free at the port of its --listen.",
		},
		heldBack: {
			one:    "is slowed by its host's TCP settings",
			many:   "are slowed by their hosts' TCP settings",
			advice: "Install deploy/90-tidewater.conf.",
		},
	}[k]

}

func (d *diagnosing) findBoxFaults(noLeaderInReach bool) {
	var all [kinds][]symptom
	for _, b := range d.View.Boxes {
		if b.Health != nil {
			symptoms(b, noLeaderInReach, func(k kind, s symptom) {
				all[k] = append(all[k], s)
				d.blame(b, k, s.label)
			})
		} else if d.Diagnosis.Boxes[b.Name].Rank == silent.rank() { // and not merely in a site that is cut off
			s := symptom{Box: b, detail: silenceDetail(b)}
			if slices.Contains(d.Voters, b.Name) {
				s.detail += " It is a voter."
				s.size = 1
			}
			all[silent] = append(all[silent], s)
		}
	}
	for k, like := range all {
		d.reportAlike(kind(k), like)
	}
}

// reportAlike reports the boxes that have one kind of fault: each by itself, or if they are many, all together.
func (d *diagnosing) reportAlike(k kind, like []symptom) {
	slices.SortStableFunc(like, func(a, b symptom) int { return cmp.Compare(b.size, a.size) })
	words := wordingOf(k)
	severalNotices := len(like) > 1 && k.severity() == Notice
	if len(like) > mostApart || severalNotices {
		f := Finding{
			Title:  fmt.Sprintf("%d boxes %s", len(like), words.many),
			Detail: fmt.Sprintf("%s, for one. %s", like[0].Name, like[0].detail),
			Advice: words.advice,
		}
		for _, s := range like {
			f.Boxes = append(f.Boxes, s.Name)
		}
		d.report(k, f)
		return
	}
	for _, s := range like {
		d.report(k, Finding{
			Title:  fmt.Sprintf("%s, at %s, %s", s.Name, s.Site, words.one),
			Detail: s.detail,
			Advice: words.advice,
			Boxes:  []roster.Box{s.Name},
		})
	}
}

// span is a length of time, roughly.
func span(seconds float64) string {
	const (
		minute = 60
		hour   = 60 * minute
		day    = 24 * hour
	)
	switch {
	case seconds < 2*minute:
		return fmt.Sprintf("%.0f s", seconds)
	case seconds < 2*hour:
		return fmt.Sprintf("%.0f min", seconds/minute)
	case seconds < 2*day:
		return fmt.Sprintf("%.0f hours", seconds/hour)
	}
	return fmt.Sprintf("%.0f days", seconds/day)
}
