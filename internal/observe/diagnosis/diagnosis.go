// Package diagnosis says what is wrong with a network and where, from what its boxes say of themselves.
// It is a pure function, which `tidewater status` and the console share.
//
// One fault has many symptoms. When a site is cut off, every other site has objects that are short of copies. So a
// box or site is blamed only for what would be mended there, and the rest is told once, about the whole network.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A Severity says how soon someone should act.
type Severity string

// The severities. What is well has none.
const (
	Critical Severity = "critical" // riders or publishers feel it, or a box is lost to the network
	Warning  Severity = "warning"  // the network makes up for it
	Notice   Severity = "notice"   // nothing is broken
)

// Faulty reports whether something is broken.
func (s Severity) Faulty() bool { return s == Critical || s == Warning }

// A View is the network as one box sees it.
type View struct {
	From roster.Box
	// Fresh is whether that box has lately had news from the ledger's leader.
	Fresh  bool
	Voters []roster.Box
	// Boxes has every box of the sites that it covers. IsPartial says that there are other sites.
	Boxes     []Box
	IsPartial bool
	// DiskDaysLeft is how long the whole network's disks will last, or nil if they are not filling or nobody has worked it out.
	DiskDaysLeft *float64
}

// A Finding is one thing that is wrong. Sites and Boxes are those to blame. With neither, it is about the whole network.
type Finding struct {
	Kind     string        `json:"kind"`
	Severity Severity      `json:"severity"`
	Title    string        `json:"title"`
	Detail   string        `json:"detail,omitempty"`
	Advice   string        `json:"advice"`
	Sites    []roster.Site `json:"sites,omitempty"`
	Boxes    []roster.Box  `json:"boxes,omitempty"`
}

// A State is the worst that is known of a box or site, in a word or two.
type State struct {
	Label    string   `json:"state"`
	Severity Severity `json:"severity,omitempty"`
	// Rank is higher for what is worse, and zero for what is well.
	Rank int `json:"rank,omitempty"`
}

// A Diagnosis is what is wrong, worst first, and the state that this leaves each box and site in.
type Diagnosis struct {
	Findings []Finding
	Boxes    map[roster.Box]State
	Sites    map[roster.Site]State
	// Expected has the sites that expect anything.
	Expected map[roster.Site]placement.Fill
}

// A kind of fault. They are listed worst first, and a cause before what may follow from it.
type kind int

const (
	twoLedgers kind = iota
	noLeader
	cutOff
	sickDisk
	failing
	silent
	lost
	unreachable
	wrongCertificate
	namesOverlap
	tooFewVoters
	undialable
	lying
	belowFloor
	unconfirmed
	orphans
	upstream
	behind
	full
	trustedHoldersFull
	fillingUp
	outgrown
	corrupt
	notRenewed
	notFloating
	wrongClock
	notVoting
	overloaded
	unkept
	starting
	draining
	unbelieved
	adopted
	relayed
	heldBack
	noHTTP3
	passedOver
	kinds
)

func (k kind) String() string {
	return [kinds]string{
		"two-ledgers", "no-leader", "cut-off", "sick-disk", "failing", "silent", "lost", "out-of-reach", "wrong-certificate", "names-overlap", "too-few-voters", "undialable", "lying", "below-floor", "unconfirmed-recovery", "orphans", "upstream", "behind",
		"full", "keepers-full", "filling-up", "expected-no-room", "corrupt", "certificate-renewal", "floating-address", "wrong-clock", "not-voting", "overloaded", "unkept", "starting", "draining", "disk-not-allowed", "lost-and-found", "relayed", "held-back", "no-http3", "passed-over",
	}[k]
}

// rank is a State's Rank: higher for what is worse.
func (k kind) rank() int { return int(kinds - k) }

func (k kind) severity() Severity {
	switch {
	case k <= tooFewVoters:
		return Critical
	case k <= overloaded:
		return Warning
	}
	return Notice
}

// A diagnosing is a Diagnosis under way.
type diagnosing struct {
	View
	Diagnosis
	found [kinds][]Finding
}

// Diagnose works out what is wrong.
func Diagnose(v View) Diagnosis {
	d := &diagnosing{View: v, Diagnosis: Diagnosis{Findings: []Finding{}, Boxes: map[roster.Box]State{}, Sites: map[roster.Site]State{}}}
	d.Expected = map[roster.Site]placement.Fill{}
	for _, b := range v.Boxes {
		state := State{Label: "ok"}
		if b.Health == nil {
			state.Label = "not known"
		}
		d.Diagnosis.Boxes[b.Name] = state
		if d.Sites[b.Site].Label != "ok" {
			d.Sites[b.Site] = state
		}
	}
	behindCut := d.findCuts()
	leaderless := !behindCut && d.findNoLeader()
	d.findBoxFaults(behindCut || leaderless)
	d.findLost()
	d.findWrongCertificates()
	d.findOverlappingNames()
	d.findFailedRenewal()
	d.findTooFewVoters()
	d.findLiars()
	d.findUnkept()
	d.findTrustedHoldersFull()
	d.findBelowFloor()
	d.findUnconfirmedRecovery()
	d.findUpstream()
	d.findFillingUp()
	d.findOutgrown()
	d.findAdopted()
	d.Findings = append(d.Findings, slices.Concat(d.found[:]...)...)
	return d.Diagnosis
}

func (d *diagnosing) report(k kind, f Finding) {
	f.Kind = k.String()
	f.Severity = k.severity()
	d.found[k] = append(d.found[k], f)
}

// blame marks a box, and its site too if something is broken.
func (d *diagnosing) blame(b Box, k kind, label string) {
	state := State{Label: label, Severity: k.severity(), Rank: k.rank()}
	if state.Rank > d.Diagnosis.Boxes[b.Name].Rank && k < relayed { // those are often the whole fleet, and would hide "ok"
		d.Diagnosis.Boxes[b.Name] = state
	}
	if k != cutOff {
		state.Label = string(b.Name) + ": " + label
	}
	if state.Severity.Faulty() && state.Rank > d.Sites[b.Site].Rank {
		d.Sites[b.Site] = state
	}
}

func (d *diagnosing) findNoLeader() bool {
	if d.Fresh || slices.ContainsFunc(d.View.Boxes, func(b Box) bool { return b.Health != nil && b.Health.Fresh }) {
		return false
	}
	d.report(noLeader, Finding{
		Title:  "No leader of the ledger is in reach",
		Detail: "Reads go on, but nothing can be published." + d.votersAmong(Box.silent, " Voters that don't answer: %s."),
		Advice: fmt.Sprintf("Bring back most of the voters: %s. If they are gone for good, see docs/guides/recovery.md.", List(d.Voters, len(d.Voters))),
	})
	return true
}

// votersAmong fills a format with the voters that are among some boxes, if any are.
func (d *diagnosing) votersAmong(among func(Box) bool, format string) string {
	var voters []roster.Box
	for _, b := range d.View.Boxes {
		if slices.Contains(d.Voters, b.Name) && among(b) {
			voters = append(voters, b.Name)
		}
	}
	if len(voters) == 0 {
		return ""
	}
	return fmt.Sprintf(format, List(voters, len(voters)))
}

func (d *diagnosing) findLost() {
	d.findMissed(lost, func(h *Health) int { return h.Lost }, Finding{
		Title:  "no floor copy to be found",
		Advice: "Run `tidewater fsck` there for their names. Restore them from a backup, or publish them again and erase the lost versions.",
	})
	d.findMissed(unreachable, outOfReachOf, Finding{
		Title:  "no copy on any box that answers",
		Advice: "Bring back the silent boxes, which may have them. If those are gone for good, revoke them.",
	})
}

// outOfReachOf takes no word from a box that is behind the ledger, since the versions may have been erased or moved.
func outOfReachOf(h *Health) int {
	if !h.Fresh {
		return 0
	}
	return h.Unreachable
}

// findMissed takes the most versions that any one box misses, since several may miss the same. It completes the finding's title.
func (d *diagnosing) findMissed(k kind, missed func(*Health) int, f Finding) {
	most := 0
	var witnesses []roster.Box
	for _, b := range d.View.Boxes {
		if b.Health != nil && missed(b.Health) > 0 {
			most = max(most, missed(b.Health))
			witnesses = append(witnesses, b.Name)
		}
	}
	if most == 0 {
		return
	}
	const mostNamed = 5
	f.Title = "At least " + count(most, "version has", "versions have") + " " + f.Title
	f.Detail = fmt.Sprintf("They are missed by %s.", List(witnesses, mostNamed))
	d.report(k, f)
}

// findBelowFloor blames nobody: the boxes that notice are the ones that still have their copies.
func (d *diagnosing) findBelowFloor() {
	short := 0
	for _, b := range d.View.Boxes {
		if b.Health != nil {
			short += b.Health.BelowFloor
		}
	}
	if short <= 0 {
		return
	}
	f := Finding{
		Title:  count(short, "floor copy is of a version that has", "floor copies are of versions that have") + " too few copies",
		Detail: "Some versions are not now on three boxes in two sites.",
		Advice: "Repair starts by itself. If the count doesn't fall, add boxes or disk.",
	}
	if len(d.found[cutOff])+len(d.found[silent])+len(d.found[sickDisk]) > 0 {
		f.Detail += " That follows from what is listed above."
	}
	d.report(belowFloor, f)
}

// findUpstream blames nobody either: a broken service fails at whichever box is asked.
func (d *diagnosing) findUpstream() {
	var errors, requests uint64
	for _, b := range d.View.Boxes {
		if b.Health != nil {
			errors += b.Health.Upstream
			requests += b.Health.Requests
		}
	}
	if tooMany(errors, requests) {
		d.report(upstream, Finding{
			Title:  "A service or an origin is failing",
			Detail: fmt.Sprintf("%d of %d requests got a 502 or 504 in about the last minute.", errors, requests),
			Advice: "The errors of each bucket show which, in the console and in /metrics.",
		})
	}
}

// leastDiskDays lets a warning that comes on a Friday wait for Monday.
const leastDiskDays = 3

func (d *diagnosing) findFillingUp() {
	if d.DiskDaysLeft == nil || *d.DiskDaysLeft >= leastDiskDays {
		return
	}
	d.report(fillingUp, Finding{
		Title:  fmt.Sprintf("The disks will be full in %.1f hours", *d.DiskDaysLeft*24),
		Detail: "That is if publishing goes on at its recent pace. Publishes will then be refused.",
		Advice: "Add boxes or disk, or free old versions with: tidewater retain",
	})
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

// List writes out the first few names, and counts the rest.
func List[Name ~string](names []Name, most int) string {
	var text string
	for i, name := range names[:min(len(names), most)] {
		if i > 0 {
			text += ", "
		}
		text += string(name)
	}
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", text, len(names)-most)
	}
	return cmp.Or(text, "none")
}
