package run

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// mostReadBack of the run's publishes are read again at its end, evenly spaced and readBackAtOnce at a time.
	mostReadBack   = 2000
	readBackAtOnce = 64
	// readBackRange proves that the record survived. The audit has already compared every byte.
	readBackRange = "0-1023"
	// deadlineSlack makes sure that the audit outlasts a deadline, however the two were rounded.
	deadlineSlack = 2 * time.Second
)

// noteStrains records the ways in which the lab itself ran short.
func (s *session) noteStrains() {
	if s.yielded >= time.Second {
		s.timeline.Strains = append(s.timeline.Strains, fmt.Sprintf("the machine was full, so for %.0f s the player had only its fair share", s.yielded.Seconds()))
	}
	if n := s.clients.Starved(); n > 0 {
		s.timeline.Strains = append(s.timeline.Strains, fmt.Sprintf("%d live reads found the lab with no connection to spare", n))
	}
	if err := s.system.Links().Err(); err != nil {
		s.timeline.Strains = append(s.timeline.Strains, err.Error())
	}
	if rationed, ok := s.system.(system.Rationed); ok {
		s.timeline.Strains = append(s.timeline.Strains, rationed.Shortages()...)
	}
}

// noteMissed records the requests that fell due before this machine was ready.
func (s *session) noteMissed(p *player.Player) {
	if p.MissedUntil > 0 {
		s.timeline.Missed = fmt.Sprintf("%s was %.1f s late, and skipped %d requests", s.Host, p.MissedUntil.Seconds(), p.Missed)
	}
}

// abandon leaves the record of a collapsed run as it stands, with no closing audit.
func (s *session) abandon(ctx context.Context, why string) {
	s.timeline.Collapsed = why
	s.timeline.Unfinished = true
	s.timeline.AuditedUntilMs = history.Ms(s.auditor.ScannedUntil())
	s.awaitOthersReads(ctx, s.clock())
}

// noteRiders records the riders' connections, and the strains that only such riders put on the lab.
func (s *session) noteRiders(strains []string) {
	s.timeline.Connections = s.clients.Counts()
	if n := s.timeline.Connections.ClosedEarly; n > 0 {
		strains = append(strains, fmt.Sprintf("the lab closed %d riders' connections early, for want of open files", n))
	}
	s.timeline.Strains = append(s.timeline.Strains, strains...)
}

// findCrashed warns of the boxes that should be running and are not, and returns the events that would start them.
func (s *session) findCrashed(ctx context.Context) (starts []workload.Event) {
	for _, box := range s.runningBoxes() {
		conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", box.Addr)
		if err == nil {
			conn.Close()
			continue
		}
		s.timeline.Warnings = append(s.timeline.Warnings, box.Name+" should be running at the end, but takes no connections: it has crashed, or is still starting")
		if !s.system.Pinned() { // only the floor's audit needs it back
			starts = append(starts, workload.Event{Op: workload.Start, Box: box.Name})
		}
	}
	return starts
}

// closeAudit runs with every box up and nothing cut. It makes a read meet each corrupt copy, reads back what
// was published, gives repair its 60 s if it needs them, and then reads every floor copy once more.
func (s *session) closeAudit(ctx context.Context, lastDue time.Duration, stopWatching func()) {
	if !s.system.Pinned() {
		s.say("auditing the floor")
		s.auditor.Scan()
		s.readBack(ctx)
		if s.spans() {
			s.awaitOthersReads(ctx, lastDue)
			sleep.For(ctx, lastDue+s.Linger-s.clock()) // no one machine can tell when the floor is whole
		} else {
			s.awaitRepair(ctx)
		}
	}
	stopWatching()
	s.auditor.Reread()
	// A copy that moved during that long round may have been missed at both ends.
	s.auditor.Scan()
	s.timeline.AuditedUntilMs = history.Ms(s.clock())
	s.auditor.Scan()
	s.auditor.Measure(s.files.uses.Write)
}

func (s *session) awaitRepair(ctx context.Context) {
	s.auditor.Scan()
	short := slices.Clone(s.acked)
	for deadline := time.Now().Add(check.RepairedWithin + deadlineSlack); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(auditPoll) {
		short = slices.DeleteFunc(short, func(put history.Row) bool {
			holders := s.auditor.Holders(put.Content().Fingerprint())
			return len(holders) == 0 || check.MeetsFloor(holders)
		})
		if len(short) == 0 {
			return
		}
	}
}

func (s *session) readBack(ctx context.Context) {
	versions := map[content.Content]uint64{}
	for _, put := range s.acked {
		versions[put.Content()] = put.Version
	}
	deadline := time.Now().Add(check.RepairedWithin)
	var group errgroup.Group
	group.SetLimit(readBackAtOnce)
	read := func(publish content.Content, box, span string) {
		ask := history.Row{
			Op:      workload.Get,
			Box:     box,
			Object:  publish.Name,
			Range:   span,
			Phase:   history.Closing,
			Version: versions[publish],
			Publish: publish.Number,
		}
		group.Go(func() error {
			for ; ; time.Sleep(auditPoll) {
				ask.Due = s.clock()
				row := s.clients.Probe(ctx, ask)
				worthRetrying := row.Outcome == history.Refused || row.Outcome == history.Broken || row.Outcome == history.Timeout
				// The workload's own faults may have destroyed every copy, and no wait will mend that.
				hopeless := !s.spans() && len(s.auditor.Holders(publish.Fingerprint())) == 0
				if !worthRetrying || hopeless || ctx.Err() != nil || time.Now().After(deadline) {
					s.files.probes.Write(row)
					return nil
				}
			}
		})
	}
	for _, corrupt := range s.auditor.Corrupted() {
		read(corrupt.Content, corrupt.Box, "")
	}
	boxes := s.localBoxes()
	puts := slices.DeleteFunc(slices.Clone(s.acked), func(put history.Row) bool {
		return put.Phase == history.Preload || put.Object == history.ProbeName || put.Bytes == 0
	})
	for i := 0; i < len(puts); i += 1 + len(puts)/mostReadBack {
		read(puts[i].Content(), boxes[int(puts[i].Publish)%len(boxes)].Name, readBackRange)
	}
	group.Wait()
}
