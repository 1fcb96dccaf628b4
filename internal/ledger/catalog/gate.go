package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// Every request passes one gate as it is applied. Its Tokens must not have ended, its Routes
// must hold, and what it would replace must be no newer than its Fence. A kind of request that has
// no row in gates is refused.

// A Guard is what a kind of request needs of its caller.
type Guard uint8

const (
	// Unguarded requests are the boxes' own, whoever's request gave rise to them.
	Unguarded Guard = iota + 1
	// ByToken is for those that can undo nothing.
	ByToken
	// ByFence requests also take effect after their client has left, unless they would undo a later change.
	ByFence
	// ByWaiting requests have a fence too, and are proposed only while their client waits.
	ByWaiting
)

// A gate is how one kind of request is tested.
type gate struct {
	guard Guard
	// lastChange is the position of the latest change that the request would undo. Every kind with a fence has one.
	lastChange func(fenceView, *Command) object.Version
	// fencedFrom is the format in which the kind was given its fence.
	fencedFrom Format
	// since is the format that added the kind. Before it, the kind is refused like an unknown one.
	since Format
	// isOrder is set if it changes something that has no version, and so leaves a mark under its orderKey.
	isOrder bool
}

var orderGate = gate{guard: ByWaiting, lastChange: fenceView.lastOrder, fencedFrom: Format4, isOrder: true}

var gates = map[Op]gate{
	OpPublish:       {guard: ByFence, lastChange: fenceView.lastOfName, fencedFrom: Format4},
	OpErase:         {guard: ByFence, lastChange: fenceView.lastUseOfVersion, fencedFrom: Format5},
	OpPurge:         {guard: ByFence, lastChange: fenceView.lastTakedown, fencedFrom: Format5},
	OpTransact:      {guard: ByFence, lastChange: fenceView.lastOfTransaction, fencedFrom: Format5},
	OpDeploy:        {guard: ByWaiting, lastChange: fenceView.lastOfRelease, fencedFrom: Format4},
	OpRollback:      {guard: ByWaiting, lastChange: fenceView.lastOfRelease, fencedFrom: Format4},
	OpRelease:       {guard: ByWaiting, lastChange: fenceView.lastOfStaged, fencedFrom: Format6, since: Format6},
	OpAmend:         {guard: ByToken, since: Format6},
	OpSet:           orderGate,
	OpConfigure:     orderGate,
	OpEnrol:         orderGate,
	OpDrain:         orderGate,
	OpRemove:        orderGate,
	OpAllow:         orderGate,
	OpDismissForks:  orderGate,
	OpStage:         {guard: ByToken},
	OpOpenStaging:   {guard: ByToken, since: Format6},
	OpAbortStaging:  {guard: ByToken, since: Format6},
	OpRevoke:        {guard: ByToken},
	OpUninvite:      {guard: ByToken},
	OpFormat:        {guard: ByToken},
	OpAnnounce:      {guard: Unguarded},
	OpForget:        {guard: Unguarded},
	OpChangeCustody: {guard: Unguarded},
	OpWriteOff:      {guard: Unguarded, since: Format6},
}

// Guard is zero for a kind of request that has no gate. A fetch from an origin is the box's own, and an abort changes nothing.
func (c Command) Guard() Guard {
	if c.IsFetch() || c.isAbort() {
		return Unguarded
	}
	return gates[c.Op].guard
}

// isAbort reports whether a request has the condition that can never hold.
func (c Command) isAbort() bool { return c.Condition.Absent && c.Condition.Present }

// TakesFence reports whether a format tests the request's Fence.
func (c Command) TakesFence(f Format) bool {
	return c.Guard() >= ByFence && f >= gates[c.Op].fencedFrom
}

// IsFetch reports whether a request records what a bucket's origin has answered.
func (c Command) IsFetch() bool {
	return (c.Op == OpPublish || c.Op == OpStage) && c.Record.Origin != nil
}

// HasEndedToken reports whether a request would be refused for one of its tokens.
func (c *Catalog) HasEndedToken(request Command) (has bool) {
	c.store.View(func(v *tables.View) { has = hasEndedToken(v, &request, &mirrorOf(v).summary) })
	return has
}

func hasEndedToken(v *tables.View, c *Command, s *Summary) bool {
	var unixMs int64 // no token expires before Format6
	if s.Format >= Format6 {
		unixMs = c.dateAt(s.Time)
	}
	return slices.ContainsFunc(c.Tokens, func(id string) bool {
		grant := grantOf(v, id)
		return grant.HasEnded(unixMs) || s.Format >= Format7 && isRevokedWithMakers(v, grant)
	})
}

// isRevoked reports whether a token, or any that it came from, has been revoked.
func isRevoked(v *tables.View, id string) bool { return isRevokedWithMakers(v, grantOf(v, id)) }

func isRevokedWithMakers(v *tables.View, grant access.Grant) bool {
	return grant.WithMakers(func(id string) access.Grant { return grantOf(v, id) }).Revoked
}

func grantOf(v *tables.View, id string) access.Grant {
	return access.GrantIn(v.Get(settings, object.TokenPrefix+id))
}

// dateAt is when a request takes effect. The ledger's time moves only at each tick, and the leader's date on the
// request is from before any wait for its turn, so the later is the nearer.
func (c *Command) dateAt(t Time) int64 { return max(t.UnixMs, c.UnixMs, c.Record.PublishedUnixMs) }

// refusalAtGate gives the reason for which a request can never be carried out, or zero.
func (s *step) refusalAtGate(c *Command) object.Reason {
	switch {
	case s.Format < Format5:
	case c.Guard() == 0 || s.Format < gates[c.Op].since:
		return object.Malformed
	case hasEndedToken(&s.View, c, &s.Summary):
		return object.Unauthenticated
	case s.isSettledMark(c):
		return object.KeyReused
	case c.IsFetch() && !c.Record.Origin.IsFrom(s.buckets.byName.get(c.Record.Name.Bucket()).Origin):
		return object.NotNow
	case s.Format >= Format6 && !s.buckets.routesHold(c.Routes):
		return object.Conflict
	}
	return 0
}
