package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Recovery says how to open a new epoch.
type Recovery struct {
	// Epoch is the next, if it is zero.
	Epoch uint64
	// InDoubt says that something which was acknowledged may be given up.
	InDoubt bool
}

// Recover has a stopped, trusted box open a new epoch after the history on its disk. Package recovery brings the longest history there first.
func Recover(c Config, recovery Recovery) (err error) {
	r, err := replica.Open(c.Dir, c.Progress, c.Signer, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	if r.Position() == 0 {
		return errors.New("this disk has no ledger")
	}
	self, err := Recoverer(r.Catalog, c.Self)
	if err != nil {
		return err
	}
	epoch := cmp.Or(recovery.Epoch, object.Epoch(max(r.Position(), r.Reached()))+1)
	hold := catalog.FreezeErasures
	if recovery.InDoubt || r.Catalog.IsInDoubt() {
		hold = catalog.FreezeInDoubt
	}
	return voting.Found(c.Dir, r, self, epoch, hold(epoch, r.Catalog.Summary().Tick))
}

// Recoverer is a box as it will be in the roster once it has recovered from a catalogue, which need not have heard of it.
func Recoverer(c *catalog.Catalog, self roster.Member) (roster.Member, error) {
	listed, enrolled := c.Roster().Lookup(self.Box)
	switch {
	case !self.Trusted:
		return self, fmt.Errorf("%s is an ordinary box; recover on a trusted one", self.Box)
	case c.Revoked(self.Box):
		return self, fmt.Errorf("that history has revoked %s; use another trusted box, or make one with: tidewater init --from", self.Box)
	case !enrolled:
		return self, nil
	case listed.Key != self.Key:
		return self, fmt.Errorf("in that history, %s is a box with another key; recover on another trusted box", self.Box)
	}
	listed.Draining = false // or it would get no seat
	return listed, nil
}
