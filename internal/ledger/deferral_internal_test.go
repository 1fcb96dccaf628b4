package ledger

import (
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
)

// SlowWrites has each write of entries take as long as a function says. Call it while none is under way.
func SlowWrites(l *Ledger, delay func() time.Duration) {
	write := l.replica.Write
	l.replica.Write = func(run chain.Run) error {
		time.Sleep(delay())
		return write(run)
	}
}
