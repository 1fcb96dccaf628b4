package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A forced recovery chooses its history before its box starts, and whatever is acknowledged in between would be given up.
// So it first halts every box that it reaches. A halted box does not vote, and counts toward no acknowledgement, until it is in a later epoch.

// haltFile is in the ledger's directory.
const haltFile = "halted"

// A halt is a recovery's order.
type halt struct {
	By roster.Box `cbor:"1,keyasint"`
	// Epoch is the last in which it holds.
	Epoch uint64 `cbor:"2,keyasint"`
}

// Halt returns once a box has durably halted, for as long as it is in an epoch or an earlier one. That replaces any earlier order.
// It says how far the box has ever got, which is further than its disk if that was lost.
func Halt(ctx context.Context, net peer.Network, box roster.Box, epoch uint64) (reached object.Version, _ error) {
	return wire.Ask[object.Version](ctx, net, box, peer.KindLedgerHalt, peer.Urgent, epoch)
}

// LiftHalt ends that of the stopped box whose ledger is in dir.
func LiftHalt(dir string) error { return os.RemoveAll(filepath.Join(dir, haltFile)) }

// HaltedBy names the box whose recovery has halted this one, if any has.
func (c *Court) HaltedBy() roster.Box {
	h := c.halt.Load()
	if h == nil || object.Epoch(c.replica.Position()) > h.Epoch {
		return ""
	}
	return h.By
}

func (c *Court) answerHalt(_ context.Context, from roster.Member, epoch uint64) (object.Version, error) {
	if !from.Trusted {
		return 0, object.Refuse(object.Forbidden, "halt from %s: only a trusted box makes a recovery", from.Box)
	}
	c.halting.Lock()
	defer c.halting.Unlock()
	h := &halt{By: from.Box, Epoch: epoch}
	c.halt.Store(h)
	return c.replica.Reached(), durable.WriteFile(filepath.Join(c.dir, haltFile), wire.Encode(h))
}

// TakeHalts has the Court obey recoveries, and keep their order in the ledger's directory. Call it before Run.
func (c *Court) TakeHalts(dir string) error {
	c.dir = dir
	wire.Handle(c.net, peer.KindLedgerHalt, c.answerHalt)
	data, err := os.ReadFile(filepath.Join(c.dir, haltFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read whether a recovery has halted this box: %w", err)
	}
	h, err := wire.DecodeRow[halt](data)
	if err != nil { // the file is there only during a halt
		h = halt{By: "a recovered box", Epoch: object.Epoch(c.replica.Position())}
	}
	c.halt.Store(&h)
	return nil
}

// forgetSpentHalt removes the file of one that a later epoch has ended.
func (c *Court) forgetSpentHalt() {
	c.halting.Lock()
	defer c.halting.Unlock()
	if c.halt.Load() != nil && c.HaltedBy() == "" && LiftHalt(c.dir) == nil {
		c.halt.Store(nil)
	}
}
