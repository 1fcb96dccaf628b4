// Package run is one run of the lab from end to end: start a system, preload it, play
// the workload, audit the disks, and then judge the record.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/lab/bench/audit"
	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/client"
	"harborline.example/tidewater/lab/bench/faults"
	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/meeting"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/span"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/usage"
	"harborline.example/tidewater/lab/bench/workload"
)

// Options say what to run.
type Options struct {
	// Workload and Out are folders.
	Workload, Out string
	// System is the name of what Start starts.
	System string
	Start  system.Starter
	// Binary, Packets, OriginMbit and IdleAfter go to Start.
	Binary     string
	Packets    packets.TCP
	OriginMbit float64
	IdleAfter  time.Duration
	// Riders is how the clients reach the boxes. Empty means history.H1.
	Riders history.Riders
	// Radio, unless zero, is each reader's link to its box. It needs history.H2 and Packets.
	Radio packets.Radio
	// Seed chooses what is corrupted.
	Seed uint64
	// Scratch is where the boxes' disks go, in a folder of their own. It defaults to Out.
	// Keep leaves that folder behind.
	Scratch string
	Keep    bool
	// Plan, unless empty, is a folder that divides the run among machines, of which this one is Host.
	// The disks are then watched for Linger after the last event.
	Plan, Host string
	Linger     time.Duration
	// Meet is the host and port of the machine that keeps them all in step. They wait for each
	// other's last reads, but no longer than MeetWithin after the last event.
	Meet       string
	MeetWithin time.Duration
	// PlayOn plays to the end even if the network collapses.
	PlayOn bool
	// RealTime has the player and the links run ahead of the boxes whenever they wake.
	RealTime bool
	// ProfileBoxes are profiled at each moment of ProfileAt, in a long preload, and at a collapse. So are the player and
	// some other boxes, at a collapse only.
	ProfileBoxes []string
	ProfileAt    []time.Duration
	Progress     io.Writer
}

// A session is a run in progress.
type session struct {
	Options
	workload    *workload.Workload
	share       *devnet.Share
	meeting     *meeting.Meeting // nil unless the run spans machines
	scratch     string
	certificate *system.Certificate // nil unless the riders use TLS
	system      system.System
	catalogue   *catalogue.Catalogue
	clock       history.Clock
	startAt     func(time.Time)
	state       *outage.State
	files       *files
	auditor     *audit.Auditor
	clients     *client.Clients
	// profilers are for the boxes that were chosen, and standby for those that are profiled only at a collapse.
	profilers, standby map[string]system.Profiler
	timeline           history.Timeline
	// yielded is how long the player gave up its real-time priority.
	yielded time.Duration
	// stageBegan is when the last of the timeline's Stages ended, and machineThen was read.
	stageBegan  time.Time
	machineThen usage.Machine

	mu sync.Mutex
	// acked has every acknowledged publish, the preload first.
	acked []history.Row
}

// Run plays the workload and writes the run's files. An error means that it could not; a broken promise is in the report.
// One machine of several has no report, since its record can't be judged alone.
func Run(ctx context.Context, o Options) (*figures.Report, error) {
	began := time.Now()
	machine := usage.ReadMachine()
	w, err := span.LoadShare(o.Workload, o.Plan, o.Host)
	if err != nil {
		return nil, err
	}
	s := &session{Options: o, workload: w, catalogue: catalogue.New(), state: outage.NewState(w), stageBegan: began, machineThen: machine}
	s.finished("loading")
	s.clock, s.startAt = history.NewClock()
	if s.spans() {
		s.share, err = span.ReadPlan(o.Plan, w, o.Host)
		if err != nil {
			return nil, err
		}
	}
	s.scratch, err = makeScratch(cmp.Or(s.Scratch, s.Out))
	if err != nil {
		return nil, err
	}
	defer s.clearUp(ctx) // last, since it can take a minute and the report shouldn't wait
	if s.spans() {
		err = s.recordInStep(ctx)
	} else {
		err = s.record(ctx)
	}
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	} else if err != nil || s.spans() {
		return nil, err
	}
	s.say("checking the history")
	record, err := history.Open(o.Out)
	if err != nil {
		return nil, err
	}
	return Judge(w, o.Out, record)
}

// Judge checks the records that a run's machines left, and writes the report in out.
func Judge(w *workload.Workload, out string, records ...history.Record) (*figures.Report, error) {
	var findings check.Findings
	var errCheck error
	var checking sync.WaitGroup
	checking.Go(func() { findings, errCheck = check.Run(w.Sites, records...) })
	report, err := figures.Compute(records...)
	if err == nil {
		err = report.Explain(w, records...)
	}
	checking.Wait()
	if cmp.Or(err, errCheck) != nil {
		return nil, cmp.Or(err, errCheck)
	}
	report.AddFindings(findings)
	return report, report.Write(out)
}

// clearUp removes the boxes' disks, unless they were asked for, or hold the logs of a system that would not start.
func (s *session) clearUp(ctx context.Context) {
	if s.Keep || s.system == nil && ctx.Err() == nil && hasFiles(s.scratch) {
		s.say("the boxes' disks and logs are kept in %s", s.scratch)
		return
	}
	s.say("removing the boxes' disks")
	removeScratch(s.scratch)
}

// recordInStep is record, on a machine that is one of several.
func (s *session) recordInStep(ctx context.Context) error {
	ctx, leave, err := s.joinMeeting(ctx)
	if err != nil {
		return err
	}
	err = s.record(ctx)
	err = cmp.Or(context.Cause(ctx), err)
	leave(err)
	return err
}

// record runs the system, and leaves none of its processes.
func (s *session) record(ctx context.Context) (err error) {
	s.files, err = createFiles(s.Out, s.spans())
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, s.files.close()) }()

	if s.Riders == history.H2 {
		s.certificate, err = system.NewCertificate(s.scratch)
		if err != nil {
			return err
		}
	}
	s.say("starting %s", s.System)
	// The system outlives ctx, so that an interrupted run is closed in the usual order.
	alive, release := context.WithCancel(context.WithoutCancel(ctx))
	defer release()
	started := context.AfterFunc(ctx, release)
	s.system, err = s.Start(alive, system.Config{Workload: s.workload, Dir: filepath.Join(s.scratch, "system"), Binary: s.Binary,
		Packets: s.Packets, OriginMbit: s.OriginMbit, IdleAfter: s.IdleAfter, Share: s.share, Certificate: s.certificate})
	started()
	if err != nil {
		s.system = nil
		return fmt.Errorf("starting %s: %w", s.System, err)
	}
	defer func() {
		s.say("stopping %s", s.System)
		if err := errors.Join(s.system.Close(), s.saveLogs()); err != nil {
			s.say("the record is whole, but stopping went badly: %v", err)
		}
	}()

	s.auditor = audit.New(audit.Config{Sites: s.workload.Sites, Boxes: s.localBoxes(), Caches: s.system.Pinned(),
		Catalogue: s.catalogue, Clock: s.clock, Saw: s.files.sightings.Write, Measured: s.files.uses.Write})
	s.clients = client.New(client.Config{System: s.system, Catalogue: s.catalogue, Clock: s.clock, Patience: client.StandardPatience(),
		Certificate: s.certificate, ReadersLink: s.readersLink()})
	defer s.clients.Close()
	s.describe()
	s.say("%s is ready", s.System)
	s.finished("starting")
	for _, step := range []func(context.Context) error{s.awaitOthersStart, s.prepareProfiles, s.preload, s.play} {
		err := step(ctx)
		if err != nil {
			return err
		}
	}
	// The tables are whole before the timeline says so.
	err = s.files.close()
	if err != nil {
		return err
	}
	return s.timeline.Write(s.Out)
}

// readersLink is nil unless they have radio links.
func (s *session) readersLink() packets.Dialer {
	if s.Radio == (packets.Radio{}) {
		return nil
	}
	return s.system.Links().(packets.Network).ByRadio(s.Radio)
}

// finished notes how long a stage took.
func (s *session) finished(stage string) {
	seconds := time.Since(s.stageBegan).Seconds()
	s.stageBegan = time.Now()
	machine := usage.ReadMachine()
	s.timeline.Stages = append(s.timeline.Stages, history.Stage{Name: stage, Seconds: seconds, Split: machine.SplitSince(s.machineThen)})
	s.machineThen = machine
	s.say("%s took %.1f s", stage, seconds)
}

func (s *session) describe() {
	folder, _ := filepath.Abs(s.Workload) // it was just read
	s.timeline = history.Timeline{System: s.System, Workload: folder, Caches: s.system.Pinned(), Seed: s.Seed, UplinkMbit: map[string]float64{},
		Riders: s.Riders, Radio: s.Radio.String(), Host: s.Host, Stages: s.timeline.Stages}
	for _, site := range s.workload.Sites {
		s.timeline.UplinkMbit[site.Name] = site.UplinkMbit
	}
	for _, box := range s.localBoxes() {
		s.timeline.Boxes = append(s.timeline.Boxes, box.Name)
	}
}

// headStart lets the player read ahead before the clock starts.
const headStart = 200 * time.Millisecond

func (s *session) play(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()

	countersBefore := s.scrape(ctx, "", 0)
	m := newMonitor(s)
	injector := faults.New(faults.Config{Workload: s.workload, System: s.system, Auditor: s.auditor, Clock: s.clock, Seed: s.Seed,
		Backups: filepath.Join(s.scratch, "backups"), BeforeKill: m.boxes.Save, Record: s.files.faults.Write})
	defer injector.Wait()
	enterPhase := func(name string) {
		m.enterPhase(name)
		if s.spans() { // so that what each box spends can be told phase by phase
			background.Go(func() { s.scrape(ctx, filepath.Join("metrics", "before-"+url.PathEscape(name)), gentleScrape) })
		}
	}
	p := player.New(player.Config{Workload: s.workload, Clients: s.clients, Catalogue: s.catalogue, State: s.state, Clock: s.clock,
		Boxes: s.timeline.Boxes, Inject: injector.Inject, EnterPhase: enterPhase, Record: s.recordRequest, RecordProbe: s.recordProbe})
	if s.spans() {
		p.RecordPut = s.recordPut
	}
	defer func() {
		cancel()
		p.WaitForProbes()
	}()
	s.say("playing")

	s.clients.Warm(ctx)
	start, err := s.agreeStart(ctx)
	if err != nil {
		return err
	}
	s.startAt(start)
	s.stageBegan = start
	if s.spans() {
		p.MissedUntil = s.clock()
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	background.Go(func() { s.auditor.Watch(watching) })
	background.Go(func() { s.takeProfiles(watching) })
	stopMonitor := m.start(ctx, start, p, countersBefore)
	relax := s.keepPrompt(ctx)
	allThreads := s.limitThreads()
	queuedBefore := queueing()
	playing, stopPlaying := context.WithCancel(ctx)
	collapse := make(chan string, 1)
	go func() { collapse <- s.stopAtCollapse(playing, p) }()
	err = cmp.Or(p.Play(ctx), injector.Wait())
	stopPlaying()
	collapsed := <-collapse
	queued := queueing()
	relax()
	allThreads()
	stopMonitor()
	if err != nil {
		return err
	}

	// The timed run is over. What follows only gathers evidence.
	s.finished("playing")
	s.saveCounters(ctx, countersBefore)
	s.noteStrains()
	s.noteMissed(p)
	if collapsed != "" {
		s.abandon(ctx, collapsed)
		return nil
	}
	if s.Riders == history.H2 {
		s.noteRiders(queueingStrains(queuedBefore, queued))
	}
	for _, remedy := range append(s.state.Remedies(), s.findCrashed(ctx)...) {
		injector.Inject(remedy)
	}
	if err := injector.Wait(); err != nil {
		return err
	}
	p.WaitForProbes()
	s.closeAudit(ctx, p.LastDue, func() {
		stopWatching()
		background.Wait()
	})
	s.finished("closing")
	return ctx.Err()
}

func (s *session) recordRequest(row history.Row) {
	if !s.spans() {
		s.files.requests.Write(row)
	}
	s.files.details.Write(row)
	s.noteAck(row)
}

// recordPut flushes at once, since other machines may read the put's bytes just before this one is stopped.
func (s *session) recordPut(row history.Row) {
	s.files.puts.Write(row)
	s.files.puts.Flush() // Close reports a failure
}

func (s *session) recordProbe(row history.Row) {
	s.files.probes.Write(row)
	s.noteAck(row)
}

func (s *session) noteAck(row history.Row) {
	if row.Op == workload.Put && row.Outcome == history.OK {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.acked = append(s.acked, row)
	}
}

func (s *session) say(format string, args ...any) { fmt.Fprintf(s.Progress, format+"\n", args...) }
