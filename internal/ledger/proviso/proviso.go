// Package proviso carries a frontend's check of an order to each moment at which the ledger proposes it.
//
// An order may wait long at its box for earlier ones. Meanwhile its token may be revoked, or its client may leave,
// and a later order be confirmed at another box.
package proviso

import "context"

type key struct{}

// With makes each order that is given under the context depend on a check, which runs in the goroutine that gave it.
func With(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, key{}, check)
}

// Has reports whether the context has a proviso. The ledger then gives the order a fence, as of each time that it holds.
func Has(ctx context.Context) bool { return ctx.Value(key{}) != nil }

// Check is nil if the context has no proviso, or that still holds.
func Check(ctx context.Context) error {
	if check, ok := ctx.Value(key{}).(func() error); ok {
		return check()
	}
	return nil
}
