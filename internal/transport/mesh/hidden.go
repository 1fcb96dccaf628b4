package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A hidden box takes no connection from outside its site. So whoever wants one asks a NAT relay of that box, which summons it to dial out:
// back to the asker, or, if that is hidden too, to the NAT relay, which splices the two sockets. Either way the asker then begins
// the usual handshake as if it had dialled, so a NAT relay is trusted with nothing. This file has the two ends, and home.go the middle.

const (
	// introductionTimeout covers a dial of the NAT relay, and the hidden box's own.
	introductionTimeout = 2*connectTimeout + 200*time.Millisecond
	// Every box's probes of an absent box fall on its two NAT relays. So the pause between them grows with the network, to 10 s among 4,000 boxes.
	absentPausePerBox = 2500 * time.Microsecond
	maxAbsentPause    = 10 * time.Second
)

var (
	errAbsent     = errors.New("it takes no inbound connections, and is not connected to its NAT relay")
	errNotDialled = errors.New("it takes no inbound connections, and could not dial out when asked")
)

// An introduction asks a NAT relay for a connection to a box.
type introduction struct {
	To     roster.Box    `cbor:"1,keyasint"`
	Ticket splice.Ticket `cbor:"2,keyasint"`
	// Splice is set if the asker can't be dialled back.
	Splice bool `cbor:"3,keyasint,omitempty"`
}

// A summons asks a hidden box to dial another, and to present a ticket.
type summons struct {
	Dial   roster.Box    `cbor:"1,keyasint"`
	Ticket splice.Ticket `cbor:"2,keyasint"`
}

// A summonsResult answers a summons, and so the introduction that led to it.
type summonsResult uint8

const (
	absent summonsResult = iota
	notDialled
	dialled
)

func (m *Mesh) openByNATRelay(ctx context.Context, box, natRelay roster.Box) (net.Conn, passage, error) {
	isOwnWard := natRelay == m.cfg.Self.Box
	if isOwnWard || !m.hidden.Load() {
		socket, err := m.beDialledBack(ctx, box, natRelay)
		// This box may be hidden, and not know it yet.
		if isOwnWard || !errors.Is(err, errNotDialled) {
			return socket, passage{natRelay: natRelay}, err
		}
	}
	ticket := splice.NewTicket()
	if err := m.askNATRelay(ctx, natRelay, introduction{To: box, Ticket: ticket, Splice: true}); err != nil {
		return nil, passage{}, err
	}
	socket, err := m.present(ctx, natRelay, ticket)
	return socket, passage{natRelay: natRelay, spliced: true}, err
}

func (m *Mesh) beDialledBack(ctx context.Context, box, natRelay roster.Box) (net.Conn, error) {
	ticket := splice.NewTicket()
	reservation, _ := m.reservations.Reserve(ticket) // a new ticket is free
	defer reservation.Close()
	if err := m.askNATRelay(ctx, natRelay, introduction{To: box, Ticket: ticket}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, m.allowed(connectTimeout))
	defer cancel()
	socket, err := reservation.Next(ctx)
	if err != nil {
		return nil, errNotDialled // it has reached some other host that has this one's private address
	}
	return socket, nil
}

func (m *Mesh) askNATRelay(ctx context.Context, natRelay roster.Box, request introduction) error {
	ctx, cancel := context.WithTimeout(ctx, m.allowed(introductionTimeout))
	defer cancel()
	result, err := wire.Ask[summonsResult](ctx, m, natRelay, peer.KindIntroduce, peer.Urgent, request)
	switch {
	case err != nil:
		return fmt.Errorf("ask its NAT relay, %s: %v", natRelay, err)
	case result == absent:
		return errAbsent
	case result != dialled:
		return errNotDialled
	}
	return nil
}

// present dials a box, and begins with a ticket in place of a handshake.
func (m *Mesh) present(ctx context.Context, box roster.Box, ticket splice.Ticket) (net.Conn, error) {
	r := m.directRoute(box)
	if r.addr == "" {
		return nil, errNoAddress
	}
	socket, _, err := m.openRoute(ctx, box, r)
	if err != nil {
		return nil, err
	}
	if err := ticket.Present(socket); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// answerSummons dials out, and then treats the socket as one that it has accepted.
func (m *Mesh) answerSummons(ctx context.Context, _ roster.Member, s summons) (summonsResult, error) {
	if listed, _ := m.cfg.Roster().Lookup(m.cfg.Self.Box); !listed.Hidden() && !m.hidden.Load() {
		return notDialled, object.Refuse(object.NotNow, "%s can be dialled", m.cfg.Self.Box)
	}
	socket, err := m.present(ctx, s.Dial, s.Ticket)
	if err != nil {
		return notDialled, nil
	}
	m.pending.enter()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life.Err() != nil {
		socket.Close()
		return notDialled, nil
	}
	m.workers.Go(func() { m.receive(socket, s.Dial) })
	return dialled, nil
}

// noteAbsenceLocked spaces out the dials that nobody waits on, of a box that its NAT relays have lost and of its site.
func (m *Mesh) noteAbsenceLocked(l *link, began time.Time) {
	if m.roster() == nil {
		return
	}
	until := began.Add(min(time.Duration(len(m.roster().Members()))*absentPausePerBox, maxAbsentPause))
	if until.After(l.nextDial) {
		l.nextDial = until
		m.absentUntil[m.siteOf(l.box)] = until
	}
}
