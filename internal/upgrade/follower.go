package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/upgrade/launch"
)

const (
	// wellPolls is how often in a row a new program must find itself well, so that one which soon crashes goes back too.
	wellPolls = 5
	// fetchRest spaces the tries at a program that can't be had for now.
	fetchRest = 10 * time.Second
)

// A Follower is one box's part in an upgrade.
type Follower struct {
	Net      peer.Network
	Roster   func() *roster.Roster
	Settings Settings
	Running  *launch.Running
	Reader   api.Reader
	// CatchUp returns once the box has all that the ledger had acknowledged.
	CatchUp func(context.Context) error
	// IsWell reports whether the box is ready, and hears from the leader. IsFloorSafe is whether all its floor copies have their companions.
	IsWell, IsFloorSafe func() bool
	Log                 *slog.Logger

	kept    string // the order whose program has been kept
	refusal atomic.Pointer[refusal]
}

type refusal struct{ order, why string }

// Status is nil for a nil Follower, which is that of a box with no key.
func (f *Follower) Status() *diagnosis.Upgrade {
	if f == nil {
		return nil
	}
	u := &diagnosis.Upgrade{Arch: runtime.GOARCH}
	u.Program, u.IsOnTrial = f.Running.Program()
	u.FailedOrder, u.Failure = f.Running.Failure()
	if r := f.refusal.Load(); r != nil {
		u.FailedOrder = r.order
		u.Failure = r.why
	}
	return u
}

// Run passes this program's trial if it is on one, and then follows the order until ctx ends.
func (f *Follower) Run(ctx context.Context) error {
	if order, why := f.Running.Failure(); order != "" {
		f.Log.Warn("the box went back from its last upgrade", "why", why)
	}
	for well := 0; f.Status().IsOnTrial && sleep.Tick(ctx, pollEvery); {
		well++
		if !f.IsWell() {
			well = 0
		}
		if well == wellPolls {
			if err := f.Running.Pass(); err != nil {
				return err
			}
			f.Log.Info("the new program has passed its trial")
		}
	}
	var probation sync.WaitGroup
	defer probation.Wait()
	probation.Go(func() { f.serveProbation(ctx) })
	for sleep.Tick(ctx, pollEvery) {
		o := f.due()
		if o == nil {
			continue
		}
		err := f.follow(ctx, o)
		if err != nil && ctx.Err() == nil {
			f.Log.Warn("can't take up the upgrade", "err", err)
			f.refusal.Store(&refusal{order: o.ID, why: err.Error()})
		}
	}
	return nil
}

// serveProbation sends a pulse whenever the box has answered for its health, well or not, until it can no longer go back.
// A box that is cut off answers. One whose ledger, store or mesh is stuck does not.
func (f *Follower) serveProbation(ctx context.Context) {
	for passed := time.Now(); f.Running.MayGoBack() && sleep.Tick(ctx, pollEvery); {
		f.IsWell()
		f.IsFloorSafe()
		f.Running.Pulse()
		if time.Since(passed) > launch.ProbationTime {
			_ = f.Running.Settle() // the next poll tries again
		}
	}
}

// due is the order, if this box is in its wave and has yet to try its program.
func (f *Follower) due() *Order {
	o := Current(f.Settings)
	if o == nil || o.State != Running || !slices.Contains(o.Wave, f.Net.Self().Box) {
		return nil
	}
	if own := f.Status(); own.Program == o.Program || own.FailedOrder == o.ID {
		return nil
	}
	return o
}

// follow takes one step. It returns an error only if there is no use in trying again.
func (f *Follower) follow(ctx context.Context, o *Order) error {
	if f.kept != o.ID {
		program, err := f.fetch(ctx, o)
		if errors.Is(err, errForNow) {
			f.Log.Warn("can't get the upgrade's program, and will keep trying", "err", err)
			sleep.For(ctx, fetchRest)
			return nil
		}
		if err == nil {
			err = f.Running.Keep(program, []byte(o.Signature))
		}
		if err != nil {
			return err
		}
		f.kept = o.ID
	}
	// The box may have been paused, or be passing through an old order on its way from an empty disk.
	if !f.IsWell() || !f.IsFloorSafe() || f.CatchUp(ctx) != nil || f.hasJustLostMate() {
		return nil
	}
	if now := f.due(); now == nil || now.ID != o.ID {
		return nil
	}
	f.Log.Info("changing to the upgrade's program", "program", o.Program)
	return f.Running.Switch(o.ID, o.Program)
}

// hasJustLostMate reports whether a site-mate has fallen silent, perhaps since the wave was chosen. Its riders may be coming here.
// To a trusted box the other trusted ones are mates too, since the ledger may now need its vote.
func (f *Follower) hasJustLostMate() bool {
	self := f.Net.Self()
	return slices.ContainsFunc(f.Roster().Members(), func(mate roster.Member) bool {
		if mate.Site != self.Site && !(mate.Trusted && self.Trusted) {
			return false
		}
		link := f.Net.Link(mate.Box)
		return link.Suspect && time.Since(link.Heard) < goneAfter
	})
}

var errForNow = errors.New("for now")

func (f *Follower) fetch(ctx context.Context, o *Order) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, waveTime)
	defer cancel()
	answer, err := f.Reader.Open(ctx, api.Query{Name: o.Name, Version: o.Version})
	if err != nil && object.AsRefusal(err).Reason == object.NotFound {
		return nil, fmt.Errorf("get the program: %w", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errForNow, err)
	}
	if answer.Rest != nil {
		defer answer.Rest.Close()
	}
	if answer.Record.Size > MaxProgramBytes {
		return nil, fmt.Errorf("the program has over %d bytes", MaxProgramBytes)
	}
	program := append(make([]byte, 0, answer.Record.Size), answer.First...)
	for answer.Rest != nil {
		more, err := answer.Rest.Next()
		if err == io.EOF {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errForNow, err)
		}
		program = append(program, more...)
	}
	if launch.Digest(program) != o.Program {
		return nil, fmt.Errorf("version %d of %s is not the program that was ordered", o.Version, o.Name)
	}
	return program, nil
}
