package packets

import (
	"context"
	"net"
	"time"

	"harborline.example/tidewater/lab/bench/packets/frame"
	"harborline.example/tidewater/lab/bench/packets/shape"
)

// All riders on radio links are one host, which stands in no site. Each of its connections has a link of its own.
const (
	ridersHost    = "/riders"
	radioDownMbit = 30
	radioUpMbit   = 10
	radioQueue    = 200 * time.Millisecond
	// tunedRiderWindow is the initial window, in packets, of the install guide's route to riders.
	tunedRiderWindow = 32
)

func (n *network) ByRadio(r Radio) Dialer {
	n.radio.Store(&r)
	return func(ctx context.Context, addr string) (conn net.Conn, err error) {
		err = n.Within(ridersHost, func() (err error) {
			conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
			return err
		})
		return conn, err
	}
}

func (p *plan) isByRadio(from, to int) bool { return from == p.riders || to == p.riders }

// ridersPort tells a frame's radio link from the others between the same hosts. It is zero for a frame on none.
func (p *plan) ridersPort(from, to int, f frame.Frame) uint16 {
	fromPort, toPort := f.Ports()
	switch p.riders {
	case from:
		return fromPort
	case to:
		return toPort
	}
	return 0
}

func (n *network) radioRoute(from, to int) *shape.Route {
	radio := n.radio.Load()
	mbit := float64(radioDownMbit)
	if from == n.riders {
		mbit = radioUpMbit
	}
	return shape.NewRoute(from, to, radio.RoundTrip/2, newDuplex(mbit, radioQueue, radio.Loss, 0).out)
}
