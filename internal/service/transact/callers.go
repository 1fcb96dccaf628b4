package transact

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A call's writes follow the rule for a publish. They replace only what was committed while its client was still waiting, or else
// what an earlier call to the same box wrote, if nobody waited for that either. So an abandoned call undoes no later write.

// rememberedWriters is how many of a bucket's keys have their last writer remembered. To forget one can only refuse a call.
const rememberedWriters = 4096

var (
	errOvertaken = object.Refuse(object.NotNow, "this call's client may have given up, and a name that it writes has been written since, so it had no effect")
	// errCallerRefused ends a group before its commit. The members that are to blame have their err.
	errCallerRefused = object.Refuse(object.Conflict, "a call in the group may no longer write")
)

// A Caller is whoever a call is made for.
type Caller struct {
	// Token, if set, is the ID of the one that its right rests on. Permit refuses if that right has ended.
	Token  string
	Permit func() error
	// Route, unless zero, is the host name that it came by. Permit tests that too.
	Route object.Route
	// Client is nil if the client's box did not describe it. Otherwise Look asks that box about it, given a position
	// that the ledger has reached. It gives the zero Presence if it learns nothing.
	Client *Client
	Look   func(context.Context, Client, object.Version) Presence
}

// A Client is the sender of one call, as the box that it came to knows it.
type Client struct {
	Box roster.Box `cbor:"1,keyasint"`
	// Process tells one run of that box from the next. Opened and Arrived are an api.Place, counted from its start.
	Process uint64        `cbor:"2,keyasint"`
	ID      uint64        `cbor:"3,keyasint"`
	Opened  time.Duration `cbor:"4,keyasint"`
	Arrived time.Duration `cbor:"5,keyasint"`
	// Fence is from when the request was whole.
	Fence object.Version `cbor:"6,keyasint"`
}

func (c *Client) cameBefore(other *Client) bool {
	isEarlier := c.Opened < other.Opened || c.Opened == other.Opened && c.Arrived < other.Arrived
	return c.Box == other.Box && c.Process == other.Process && isEarlier
}

// A Presence is what a box sees of a client.
type Presence struct {
	// Fence is a position that the ledger had reached before the client's leaving can have reached the box.
	Fence     object.Version `cbor:"1,keyasint,omitempty"`
	IsWaiting bool           `cbor:"2,keyasint,omitempty"`
	// HasLeft is set if it certainly did not wait for its answer.
	HasLeft bool `cbor:"3,keyasint,omitempty"`
}

// A writer is the client that wrote a key, or nil if that is unknown. The write has a version unless it is queued.
type writer struct {
	client   *Client
	version  object.Version
	isQueued bool
}

// tokens are the distinct ones that a group's calls rest on.
func (g group) tokens() (tokens []string) {
	for _, m := range g.members {
		if m.caller.Token != "" && !slices.Contains(tokens, m.caller.Token) {
			tokens = append(tokens, m.caller.Token)
		}
	}
	return tokens
}

// onBehalf names a group's callers to the ledger.
func (b *bucket) onBehalf(ctx context.Context, g group) context.Context {
	named := caller.With(ctx, caller.Caller{Tokens: g.tokens(), Check: func() error { return b.vetCallers(ctx, g) }})
	for _, m := range g.members {
		named = caller.Via(named, m.caller.Route)
	}
	return named
}

// vetCallers sets err in the members that may no longer write.
func (b *bucket) vetCallers(ctx context.Context, g group) error {
	var looking sync.WaitGroup
	inGroup := map[string]*member{}
	for _, m := range g.members {
		var replaced []writer
		for key := range m.writes {
			replaced = append(replaced, b.lastWriter(key))
			if earlier := inGroup[key]; earlier != nil {
				replaced = append(replaced, writer{client: earlier.caller.Client, isQueued: true})
			}
			inGroup[key] = m
		}
		looking.Go(func() { m.err = b.vetCaller(ctx, m, replaced) })
	}
	looking.Wait()
	if slices.ContainsFunc(g.members, (*member).isRefused) {
		return errCallerRefused
	}
	return nil
}

func (b *bucket) lastWriter(key string) writer {
	version := b.Ledger.LastWritten(b.nameOf(key))
	if known, _ := b.writers.Peek(key); known.version == version {
		return known
	}
	return writer{version: version}
}

func (b *bucket) vetCaller(ctx context.Context, m *member, replaced []writer) error {
	client := m.caller.Client
	if err := m.caller.Permit(); err != nil || client == nil {
		return err
	}
	replaced = slices.DeleteFunc(replaced, m.hasOutlasted)
	if len(replaced) == 0 {
		return nil
	}
	position := b.Ledger.Position()
	for _, w := range replaced {
		position = max(position, w.version)
	}
	seen := m.caller.Look(ctx, *client, position)
	m.fence = max(m.fence, seen.Fence)
	m.hasOutlastedQueue = m.hasOutlastedQueue || seen.IsWaiting && seen.Fence >= position
	for _, w := range slices.Compact(slices.DeleteFunc(replaced, m.hasOutlasted)) {
		if w.client == nil || !w.client.cameBefore(client) || !m.caller.Look(ctx, *w.client, 0).HasLeft {
			return errOvertaken
		}
	}
	return nil
}

// hasOutlasted reports whether a member's client is known to have been waiting after a write.
func (m *member) hasOutlasted(w writer) bool {
	if w.isQueued {
		return m.hasOutlastedQueue
	}
	return w.version <= m.fence
}

func (m *member) isRefused() bool { return m.err != nil }

// blameTokens sets err in the members whose token has ended. The ledger's refusal of a group doesn't say which that is,
// and this box's clock may not yet agree that it has expired. So the ledger is asked about each.
func (b *bucket) blameTokens(ctx context.Context, g group) {
	var asking sync.WaitGroup
	for _, token := range g.tokens() {
		asking.Go(func() {
			_, err := b.Ledger.Transact(caller.With(ctx, caller.Caller{Tokens: []string{token}}), b.name, impossible())
			for _, m := range g.members {
				if m.caller.Token == token && isForToken(err) {
					m.err = err
				}
			}
		})
	}
	asking.Wait()
}

// isForToken reports whether the ledger refused a transaction since one of its tokens had ended.
func isForToken(err error) bool {
	return err != nil && object.AsRefusal(err).Reason == object.Unauthenticated
}
