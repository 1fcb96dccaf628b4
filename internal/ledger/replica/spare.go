package replica

import "harborline.example/tidewater/internal/ledger/frames"

// Spare is the room from which the ledger's files borrow on a full disk.
func (r *Replica) Spare() *frames.Spare { return r.log.Spare }
