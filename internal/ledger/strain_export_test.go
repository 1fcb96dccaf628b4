package ledger

import "time"

func (l *Ledger) NoteLateness(late time.Duration) { l.follower.NoteLateness(late) }
