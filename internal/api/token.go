package api

import (
	"context"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// ErrTokenUnheardOf refuses a token that may be good, so that its client tries another box.
var ErrTokenUnheardOf = object.Refuse(object.NotNow, "this box has not heard of the token, and can't reach the ledger's leader to ask; try again, or try another box")

// AwaitToken comes before a door judges a token. It returns nil once the box has heard of the token, or can be sure that there is none.
func AwaitToken(ctx context.Context, catalog Confirmer, keyring *access.Keyring, id string) error {
	if !keyring.IsUnheardOf(id) {
		return nil
	}
	_, err := Confirm(context.WithoutCancel(ctx), catalog) // a client may send a whole write, and leave
	if err != nil && keyring.IsUnheardOf(id) {
		return ErrTokenUnheardOf
	}
	return nil
}
