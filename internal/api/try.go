package api

import "context"

// TryKey is a context key. Its value is the int that TryOf returns.
type TryKey struct{}

// TryOf is which try at its request a client says that it is making. The first is 1, and so is any
// that says nothing. An overloaded box refuses later tries first: their clients are late already.
func TryOf(ctx context.Context) int {
	try, _ := ctx.Value(TryKey{}).(int)
	return max(try, 1)
}
