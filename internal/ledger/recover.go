package ledger

import (
	"cmp"
	"errors"
	"log/slog"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Recovery is the ledger that a forced recovery starts from, and the epoch that it opens.
type Recovery struct {
	Position object.Version
	Records  int64
	Voters   []roster.Box
	Epoch    uint64
}

// Recover makes a stopped, trusted box the only voter of a new epoch: the next, if epoch is zero.
// It is for when most voters are gone for good (docs/guides/recovery.md). Without force it only looks.
func Recover(c Config, epoch uint64, force bool) (_ Recovery, err error) {
	r, err := replica.Open(c.Dir, c.Progress, c.Signer, slog.New(slog.DiscardHandler))
	if err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	self, enrolled := r.Catalog.Roster().Lookup(c.Self.Box)
	if !enrolled || !self.Trusted {
		return Recovery{}, errors.New("this disk has no ledger in which the box is a trusted member; recover on one that has")
	}
	s := r.Catalog.Summary()
	recovery := Recovery{
		Position: s.Mark.Position,
		Records:  s.Records,
		Voters:   s.VoterSet.Voters(),
		Epoch:    cmp.Or(epoch, object.Epoch(max(s.Mark.Position, r.Reached()))+1),
	}
	if !force {
		return recovery, nil
	}
	return recovery, voting.Found(c.Dir, r, self, recovery.Epoch)
}
