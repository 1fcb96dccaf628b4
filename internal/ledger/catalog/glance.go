package catalog

import (
	"iter"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// These functions tell what can be known of committed entries before they are applied.

// AreRoutine reports whether some entries change only versions, their holders and the time. Any
// other entry may change who belongs to the network, or what a box must do before it stores more.
func AreRoutine(entries []chain.Entry) bool {
	for _, e := range entries {
		if len(e.Command) == 0 || chain.IsCompact(e.Command) {
			continue
		}
		switch commandOf(e.Command).Op {
		case OpErase, OpTransact, OpChangeCustody, OpTick, OpDate, OpSweep:
		default:
			return false
		}
	}
	return true
}

// Drafts yields the record that each publish among some entries will make, unless it is refused.
// Each has its version, and otherwise only the fields that an entry has in a fixed order.
func Drafts(entries []chain.Entry) iter.Seq[*object.Record] {
	return func(yield func(*object.Record) bool) {
		var c Command
		for _, e := range entries {
			if !chain.IsCompact(e.Command) {
				continue
			}
			c = Command{}
			fields := coder{data: e.Command[1:], isReading: true}
			fields.command(&c)
			c.Record.Version = e.Position
			if c.Op == OpPublish && !fields.isCutShort && !yield(&c.Record) {
				return
			}
		}
	}
}
