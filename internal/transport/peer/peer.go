// Package peer is how one box talks to another, as the rest of the box sees it.
// Package mesh carries it over TLS; package peertest carries it in memory.
package peer

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/transport/budget"
)

// MaxBodyBytes bounds any message, and so what a hostile box can make another allocate at once.
const MaxBodyBytes = 1 << 20

// A Kind selects the Handler for a message. kinds.go lists them all.
type Kind uint8

// A Class orders the messages that wait for one connection. A reply has its request's class.
type Class uint8

const (
	Urgent     Class = iota // control traffic, and the start of a read
	Bulk                    // the rest of a read, and publishes
	Background              // what nobody is waiting for: placement and repair
)

// A Message is a request, or a notice that has no reply. Nobody may modify Body once it is sent.
type Message struct {
	Kind  Kind
	Class Class
	// Tag goes with a notice, and says what Body is, so that a shared Body is never copied to put a header before it.
	// It is lost on a request.
	Tag [16]byte
	// Direct keeps a request of a kind that may be relayed off the relays, and has its box dialled if need be, like a request
	// of any other kind. Silence then can't be a relay's fault.
	Direct bool
	// Ahead has an Urgent notice pass all that waits for its connection, but for other such notices.
	// It is for Raft, whose messages are few, and whose lateness is every box's.
	Ahead bool
	Body  []byte
	// Ref, on a notice, keeps Body from being reused. It passes with the message: to Send, and from the network to a handler.
	Ref buffer.Ref
	// Account is set by the network for a Handler, if it limits what the sender's messages hold.
	Account Account
}

// MayTurnBack is the Tag of a KindAskChunks whose sender would rather ask elsewhere than wait for a
// box that is short of CPU. Its Body may then come back as a KindTurnedBack, in the addressee's name.
func MayTurnBack() [16]byte { return [16]byte{1} }

// An Account is the memory that one message holds while it is handled. At first that is its Body.
type Account interface {
	// Hold adds to it until the Handler returns, and reports false if there is no room. Only the Handler's goroutine may call it.
	Hold(bytes int) bool
}

// ErrBusy refuses a message for which there is no room.
var ErrBusy = object.Refuse(object.NotNow, "that box is too busy with this one's requests")

// A Reply is a Handler's answer. The caller owns Body.
type Reply struct {
	Body []byte
	// Transit is the time spent between the boxes: from queueing the request on an open
	// connection until the reply's last byte, less the time in the Handler.
	Transit time.Duration
}

// A Handler answers one Kind of message, in a goroutine of its own, so messages may be
// handled out of order. from is what the sender's certificate says; the body is untrusted,
// and the handler owns it. ctx ends when the caller gives up or the connection is lost.
// An error reaches the caller as an *object.Refusal.
//
// Pings, reads and gossip may be relayed by ordinary boxes. For those kinds alone, from is only a claim,
// and never Trusted: it says where to answer, and must not be taken as a sign of life or as a right.
type Handler func(ctx context.Context, from roster.Member, m Message) ([]byte, error)

// An InlineHandler takes one Kind of notice in turn with the connection's others, and so may wait only for a lock.
// One of the ledger's runs on the goroutine that reads the connection, and passes the rest.
// Several connections may call it at once. It may call Send. It owns the body, which has no spare capacity.
type InlineHandler = func(from roster.Member, m Message)

// ErrUnreachable is wrapped by Call when there is no connection, or it broke.
// The request may have been handled all the same.
var ErrUnreachable = errors.New("box is unreachable")

// A Link is what this box's own traffic says about another box. There is no global failure detector.
type Link struct {
	// Warm is whether a connection is open, so that a Call costs one round trip.
	Warm bool
	// Shared is whether, with none open, a read can go by the connection that the two sites share.
	Shared bool
	// BeyondCut is set if this box is cut off, and has heard nothing from the other's site since.
	BeyondCut bool
	// Detour is what the connection adds to the round trip to the box's site, because a NAT relay carries it.
	Detour time.Duration
	// Suspect is whether the box is probably not worth trying: a connection to it has been refused or broken, or it has ignored
	// a probe for longer than its answers take, or there is no connection and its whole site is silent. It is cleared as soon as
	// the box is heard from, or when a cut heals.
	Suspect bool
	// Ignored is the latest time given to Network.Ignored, or zero if the box has answered since.
	Ignored time.Time
	// Heard is when the box last sent anything on a connection of its own. It is zero if it never has.
	// Nothing that is relayed counts, since a relay could have made it up.
	Heard time.Time
	// Service is how long the box has lately taken to answer, beyond the round trip to its site. Its link, processor and disk
	// all show in it. It ranks boxes that are Slow. Don't give a role to the quickest: a stolen box can be that.
	Service time.Duration
	// Slow is whether the box should be passed over for every role that another can fill: its service
	// time has been found an outlier, or it stands aside. It still answers, so it says nothing of what is in reach.
	Slow bool
	// Aside is whether the box itself has asked to be passed over, because it is stopping or its site-mates find it slow.
	// Every box that is connected to it is told, so they agree on this.
	Aside bool
	// Late is whether the box has lately said that it is short of CPU, and this one is not. That can
	// change in seconds, so it may decide who gets one piece of work, and never who has a role.
	Late bool
	// Stalling is whether the box has said, on a connection that is still open, that it runs only in snatches. Its silence then shows no cut.
	Stalling bool
}

// Unfit reports whether to pass the box over for a role, if there is another to take it.
func (l Link) Unfit() bool { return l.Suspect || l.Slow }

// UnmeasuredRTT stands for the round trip to a site that has never answered. It is the longest that is planned for.
const UnmeasuredRTT = 80 * time.Millisecond

// A Neighbour is another site, and the shortest recent round trip to it.
type Neighbour struct {
	Site roster.Site
	RTT  time.Duration
}

// A Network is one box's view of the others. Link, RTT and Neighbours take no lock, and are cheap enough for the read path.
type Network interface {
	// Self is this box.
	Self() roster.Member
	// Handle registers the handler for a kind. Call it before the network runs.
	Handle(Kind, Handler)
	// HandleInline is Handle for notices that need no goroutine of their own. Requests of that kind are refused.
	HandleInline(Kind, InlineHandler)
	// Call sends a request, connecting if need be, and waits for the reply or for ctx. It never retries. A box may call itself.
	// A request that may be relayed is never the cause of a second way being tried, and fails at once if its site is silent.
	Call(ctx context.Context, to roster.Box, m Message) (Reply, error)
	// Send queues a notice. It never blocks or calls a handler, so it may be called under a lock. The notice is lost
	// only if a connection on its way breaks or can't be made, or if 16 MB of its class already wait there.
	Send(to roster.Box, m Message)
	// Withdraw takes back this box's notices of one kind to a box, if their tags are unwanted and they have yet to start
	// leaving. It returns those tags. isUnwanted is called under a lock, and must not wait.
	Withdraw(to roster.Box, kind Kind, isUnwanted func(tag [16]byte) bool) [][16]byte
	// Link reports on the connection to a box.
	Link(roster.Box) Link
	// Arriving is when bytes last came of a message that a box has begun and not finished, or zero if there is none.
	// On a thin link one chunk takes seconds, and a probe's answer waits behind it. So once they are seen here, the box counts as heard.
	Arriving(roster.Box) time.Time
	// Probe pings a box that is late with an answer, unless that is under way. It is cheap, and is no verdict on the box.
	Probe(roster.Box)
	// Straggled says that a box has taken far longer than others to receive so many bytes. A
	// site-mate is then tried with probes. Any other box is Slow for a while, if it straggles again.
	Straggled(box roster.Box, bytes int)
	// Ignored records that a Direct request, sent at a given time, has had all the time that an answer could take.
	Ignored(box roster.Box, asked time.Time)
	// Await returns once one of the boxes is no suspect, or fails when ctx ends. However many wait, a box makes only a few probes a second.
	Await(ctx context.Context, boxes ...roster.Box) error
	// Budget pays for whatever no reader or publisher awaits. Its callers ask it before they send.
	Budget() *budget.Budget
	// RTT is the shortest recent round trip to a site, this box's own included, if one was measured.
	RTT(roster.Site) (time.Duration, bool)
	// Neighbours lists the other sites that were measured, nearest first. Do not modify it.
	Neighbours() []Neighbour
}
