package box

import "harborline.example/tidewater/internal/frontend/admin"

func (b *box) recovery() admin.Recovery { return admin.Recovery{Confirm: b.ledger.ConfirmRecovery} }
