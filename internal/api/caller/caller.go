// Package caller names, in a context, whoever asks for a change to the ledger.
//
// A request may wait long on its way there. Meanwhile its token may be revoked, or its client may leave and have a later change
// confirmed at another box. So the ledger looks at the caller each time that it proposes the change, and puts the caller's tokens
// and fence in the entry, where they are tested at the entry's own position.
package caller

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A Caller is whoever a change is made for. Its functions run in the goroutine that asked for the change.
type Caller struct {
	// Tokens are the IDs of those that the change rests on. It is refused if one of them has been revoked.
	Tokens []string
	// Routes are the host names that it came by. It is refused if one of them no longer holds.
	Routes []object.Route
	// Fence looks at the client, given a position that the box has just reached. If it is nil, the change needs no client to wait for it.
	Fence func(position object.Version) object.Fence
	// Check, if set, tests whatever else the request assumes, by this box's catalogue. It runs after Fence. So an assumption
	// about what the change replaces, or about its Basis, still holds when it takes effect: if either changes first, Check runs again.
	Check func() error
	Basis object.Basis
	// Mark, if set, is the client's for its write of one name.
	Mark *object.WriteMark
}

// FenceAt is the caller's fence, given a position that the box has just reached.
func (c Caller) FenceAt(position object.Version) object.Fence {
	if c.Fence == nil {
		return object.Fence{Position: position, IsAwaited: true}
	}
	return c.Fence(position)
}

// Verify runs Check, if there is one.
func (c Caller) Verify() error {
	if c.Check == nil {
		return nil
	}
	return c.Check()
}

// ErrLeft refuses a change that is made only while its client waits.
var ErrLeft = object.Refuse(object.NotNow, "the change was not made, since its client did not wait for the answer")

// VerifyAwaited is Verify for a change that is made only while its client waits.
func (c Caller) VerifyAwaited() error {
	if err := c.Verify(); err != nil {
		return err
	}
	if !c.FenceAt(0).IsAwaited {
		return ErrLeft
	}
	return nil
}

type key struct{}

// With names the caller of every change that is asked for under the context.
func With(ctx context.Context, c Caller) context.Context { return context.WithValue(ctx, key{}, &c) }

// Itself names the box as the caller, as for the tidying up that follows a request.
func Itself(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, (*Caller)(nil))
}

var nobody = &Caller{Check: func() error {
	return object.Refuse(object.Forbidden, "this request has shown no right to change anything")
}}

// Nobody is how each request's context begins. So a handler that forgets to name its caller can change nothing.
func Nobody(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, nobody) }

// Assuming adds a test to the Check of a context's caller.
func Assuming(ctx context.Context, check func() error) context.Context {
	outer, _ := Of(ctx)
	inner := outer
	inner.Check = func() error {
		if err := outer.Verify(); err != nil {
			return err
		}
		return check()
	}
	return With(ctx, inner)
}

// BasedOn is Assuming, for a test of something that the change does not replace.
func BasedOn(ctx context.Context, basis object.Basis, check func() error) context.Context {
	c, _ := Of(ctx)
	c.Basis = basis
	return Assuming(With(ctx, c), check)
}

// Via has a context's changes rest on a route too, unless that is zero.
func Via(ctx context.Context, route object.Route) context.Context {
	c, _ := Of(ctx)
	if route == (object.Route{}) || slices.Contains(c.Routes, route) {
		return ctx
	}
	c.Routes = append(slices.Clip(c.Routes), route)
	return With(ctx, c)
}

// Marked gives a context's write its client's mark, unless that is nil.
func Marked(ctx context.Context, mark *object.WriteMark) context.Context {
	if mark == nil {
		return ctx
	}
	c, _ := Of(ctx)
	c.Mark = mark
	return With(ctx, c)
}

// Unattended has a context's changes made whether or not their client waits. They still rest on its tokens.
func Unattended(ctx context.Context) context.Context {
	c, _ := Of(ctx)
	c.Fence = nil
	return With(ctx, c)
}

// Of gives a context's caller. isClient is false for the box itself, which is the caller of any context that comes from no request.
func Of(ctx context.Context) (_ Caller, isClient bool) {
	c, _ := ctx.Value(key{}).(*Caller)
	if c == nil {
		return Caller{}, false
	}
	return *c, true
}
