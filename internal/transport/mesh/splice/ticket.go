// Package splice pairs TCP connections that were opened towards one box, and joins them end to end. It lies below TLS, and reads none of it.
package splice

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
)

// Marker is the first byte of a connection that brings a Ticket. No TLS record begins with it.
const Marker = 0xf7

// A Ticket says which of a box's reservations a connection is for. It proves nothing of who sent it.
type Ticket [16]byte

// NewTicket makes one that nobody can guess.
func NewTicket() (t Ticket) {
	rand.Read(t[:])
	return t
}

// Present begins a connection with the ticket.
func (t Ticket) Present(conn net.Conn) error {
	_, err := conn.Write(append([]byte{Marker}, t[:]...))
	return err
}

// Reservations hands arriving connections to those who wait for them. The zero value is ready.
type Reservations struct {
	mu      sync.Mutex
	waiting map[Ticket]chan net.Conn
}

// A Reservation takes the connections that bring one ticket, until it is closed.
type Reservation struct {
	all      *Reservations
	ticket   Ticket
	arrivals chan net.Conn
}

// Reserve reports false if the ticket is in use.
func (all *Reservations) Reserve(t Ticket) (*Reservation, bool) {
	const ends = 2
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting[t] != nil {
		return nil, false
	}
	if all.waiting == nil {
		all.waiting = map[Ticket]chan net.Conn{}
	}
	all.waiting[t] = make(chan net.Conn, ends)
	return &Reservation{all: all, ticket: t, arrivals: all.waiting[t]}, true
}

// Deliver reports whether somebody was waiting for the connection, and now owns it.
func (all *Reservations) Deliver(t Ticket, conn net.Conn) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	select {
	case all.waiting[t] <- conn:
		return true
	default:
		return false
	}
}

// Next waits for a connection.
func (r *Reservation) Next(ctx context.Context) (net.Conn, error) {
	select {
	case conn := <-r.arrivals:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close ends the reservation, and the connections that Next has not returned.
func (r *Reservation) Close() {
	r.all.mu.Lock()
	delete(r.all.waiting, r.ticket)
	r.all.mu.Unlock()
	close(r.arrivals)
	for conn := range r.arrivals {
		conn.Close()
	}
}
