package witness

import (
	"cmp"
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
// So it first halts every box that it reaches. A halted box does not vote, and counts toward no acknowledgement, until it is in the new epoch.

// haltFile is in the ledger's directory.
const haltFile = "halted"

// A Halt is a recovery's order. The zero Halt is none.
type Halt struct {
	By roster.Box `cbor:"1,keyasint"`
	// Opening is the epoch that the recovery opens. Its box may yet start, so any later recovery must open a higher one.
	Opening uint64 `cbor:"2,keyasint"`
	// Seal is on Claim, so that a stolen box can't use the epochs up.
	Seal []byte `cbor:"3,keyasint,omitempty"`
}

// Statement is what a trusted box signs.
func (h Halt) Statement() []byte { return fmt.Appendf(nil, "tidewater halt\x00%d", h.Opening) }

// A Standing is a box's answer to a recovery.
type Standing struct {
	// Halt is the one that it had when it was asked.
	Halt Halt `cbor:"1,keyasint"`
	// Reached is how far the box has ever got, which is further than its disk if that was lost.
	Reached object.Version `cbor:"2,keyasint"`
}

type haltRequest struct {
	Halt *Halt `cbor:"1,keyasint,omitempty"`
}

// SwapHalt returns once a box has durably replaced its Halt. With nil it only asks.
func SwapHalt(ctx context.Context, net peer.Network, box roster.Box, h *Halt) (Standing, error) {
	return wire.Ask[Standing](ctx, net, box, peer.KindLedgerHalt, peer.Urgent, haltRequest{Halt: h})
}

// ReadHalt gives that of the stopped box whose ledger is in dir. If the file is damaged, it has no Seal, and is for the epoch after a position's.
func ReadHalt(dir string, position object.Version) (Halt, error) {
	data, err := os.ReadFile(filepath.Join(dir, haltFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Halt{}, nil
	}
	if err != nil {
		return Halt{}, fmt.Errorf("read whether a recovery has halted this box: %w", err)
	}
	h, err := wire.DecodeRow[Halt](data)
	if err != nil { // the file is there only during a halt
		h = Halt{By: "a recovered box", Opening: object.Epoch(position) + 1}
	}
	return h, nil
}

// TakeHalts has the Court obey recoveries, and keep their order in the ledger's directory. Call it before Run.
func (c *ForkDetector) TakeHalts(dir string) error {
	c.dir = dir
	wire.Handle(c.net, peer.KindLedgerHalt, c.answerHalt)
	h, err := ReadHalt(dir, c.replica.Position())
	c.halt.Store(&h)
	return err
}

// HaltedBy names the box whose recovery has halted this one, if any has.
func (c *ForkDetector) HaltedBy() roster.Box {
	h := c.halt.Load()
	if h == nil || object.Epoch(c.replica.Position()) >= h.Opening {
		return ""
	}
	return h.By
}

func (c *ForkDetector) answerHalt(_ context.Context, from roster.Member, request haltRequest) (Standing, error) {
	if !from.Trusted {
		return Standing{}, object.Refuse(object.Forbidden, "halt from %s: only a trusted box makes a recovery", from.Box)
	}
	c.halting.Lock()
	defer c.halting.Unlock()
	s := Standing{Halt: *cmp.Or(c.halt.Load(), &Halt{}), Reached: c.replica.Reached()}
	if request.Halt == nil {
		return s, nil
	}
	c.halt.Store(request.Halt)
	return s, durable.WriteFile(filepath.Join(c.dir, haltFile), wire.Encode(request.Halt))
}

// forgetSpentHalt removes the file of one that has ended.
func (c *ForkDetector) forgetSpentHalt() {
	c.halting.Lock()
	defer c.halting.Unlock()
	if c.halt.Load() != nil && c.HaltedBy() == "" && os.RemoveAll(filepath.Join(c.dir, haltFile)) == nil {
		c.halt.Store(nil)
	}
}
