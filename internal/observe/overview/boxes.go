package overview

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
)

// A Row is one box in the console's table.
type Row struct {
	Box  roster.Box  `json:"box"`
	Site roster.Site `json:"site"`
	Role string      `json:"role"`
	diagnosis.State
	// Heard is whether the rest is known.
	Heard   bool   `json:"heard,omitempty"`
	Version string `json:"version,omitempty"`
	UptimeS int64  `json:"uptime_s,omitempty"`
	// ClockAheadMs is how far its clock is from the median box's.
	ClockAheadMs int64 `json:"clock_ahead_ms,omitempty"`
	Traffic
	P99Ms       float64 `json:"p99_ms,omitempty"`
	DiskBytes   int64   `json:"disk_bytes,omitempty"`
	FloorBytes  int64   `json:"floor_bytes,omitempty"`
	DemandBytes int64   `json:"demand_bytes,omitempty"`
}

// Traffic is requests, and those answered with a server's error, for each second of about the last minute.
type Traffic struct {
	Requests float64 `json:"requests,omitempty"`
	Errors   float64 `json:"errors,omitempty"`
}

func (l Line) traffic() Traffic {
	rate := float64(l.PerMinute) / time.Minute.Seconds()
	answered := max(l.Health.Requests, l.Health.Errors, 1)
	return Traffic{Requests: rate, Errors: rate * float64(l.Health.Errors) / float64(answered)}
}

// boxesLocked lists the members with what has been learned of each since some moment. The two results are in the same order.
func (o *Overview) boxesLocked(members *roster.Roster, since time.Time) (boxes []diagnosis.Box, lines []Line) {
	boxes = make([]diagnosis.Box, 0, len(members.Members()))
	lines = make([]Line, 0, len(members.Members()))
	for _, name := range members.Sites() {
		s := o.siteLocked(name)
		unasked := s.heard.Before(since) && s.failed.Before(since)
		for _, m := range members.In(name) {
			box := diagnosis.BoxOf(m, nil)
			line := Line{}
			box.Unasked = unasked
			if !unasked && !s.unreachable() {
				if said := s.report.lineOf(m.Box); said != nil {
					box.Health = &said.Health
					line = *said
				}
			}
			boxes = append(boxes, box)
			lines = append(lines, line)
		}
	}
	return boxes, lines
}

// lineOf is what a Report says of a box, if it was heard.
func (r *Report) lineOf(box roster.Box) *Line {
	if i := slices.IndexFunc(r.Lines, func(l Line) bool { return l.Box == box }); i >= 0 {
		return &r.Lines[i]
	}
	return nil
}

func (o *Overview) diagnose(boxes []diagnosis.Box) (_ diagnosis.Diagnosis, voters []roster.Box) {
	fresh, voters := o.cfg.Ledger()
	return diagnosis.Diagnose(diagnosis.View{From: o.cfg.Net.Self().Box, Fresh: fresh, Voters: voters, Boxes: boxes}), voters
}

// Boxes lists the boxes as earlier looks found them: all, or one site's. It asks nobody.
func (o *Overview) Boxes(site roster.Site) []Row {
	members := o.cfg.Roster()
	o.mu.Lock()
	boxes, lines := o.boxesLocked(members, time.Now().Add(-forgetAfter))
	o.mu.Unlock()
	found, voters := o.diagnose(boxes)
	medianMs := medianClock(lines)
	rows := []Row{}
	for i, b := range boxes {
		if site != "" && b.Site != site {
			continue
		}
		line := lines[i]
		h := lines[i].Health
		row := Row{
			Box:         b.Name,
			Site:        b.Site,
			Role:        "ordinary",
			State:       found.Boxes[b.Name],
			Heard:       b.Health != nil,
			Version:     h.Version,
			UptimeS:     h.UptimeS,
			Traffic:     line.traffic(),
			P99Ms:       milliseconds(line.P99),
			DiskBytes:   h.DiskBytes,
			FloorBytes:  h.FloorBytes,
			DemandBytes: h.DemandBytes,
		}
		if h.Version != "" {
			row.ClockAheadMs = line.ClockAheadMs - medianMs
		}
		if slices.Contains(voters, b.Name) {
			row.Role = "voter"
		} else if b.Trusted {
			row.Role = "trusted"
		}
		rows = append(rows, row)
	}
	return rows
}

// medianClock is what clocks are shown against, since this box's own may be the wrong one.
func medianClock(lines []Line) int64 {
	var aheadMs []int64
	for _, l := range lines {
		if l.Health.Version != "" {
			aheadMs = append(aheadMs, l.ClockAheadMs)
		}
	}
	if len(aheadMs) == 0 {
		return 0
	}
	slices.Sort(aheadMs)
	return aheadMs[len(aheadMs)/2]
}
