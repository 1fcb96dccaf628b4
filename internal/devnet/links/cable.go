package links

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// resendTime is what a lost frame costs a stream on the relay, beyond a round trip of the cable: TCP's least timeout.
const resendTime = 200 * time.Millisecond

// A Cable is what is wrong with one box's link to all the others, each way. The zero value is a good one.
type Cable struct {
	Delay time.Duration
	// Loss is the share of packets that are lost.
	Loss float64
}

// Then is the two cables, one after the other.
func (c Cable) Then(next Cable) Cable {
	return Cable{Delay: c.Delay + next.Delay, Loss: 1 - (1-c.Loss)*(1-next.Loss)}
}

// delayOf draws the delay of so many bytes of a stream.
func (c Cable) delayOf(bytes int) time.Duration {
	frames := float64(bytes/frameBytes + 1)
	if c.Loss > 0 && rand.Float64() >= math.Pow(1-c.Loss, frames) {
		return 3*c.Delay + resendTime
	}
	return c.Delay
}

type hostCable struct {
	Host  int
	Cable Cable
}

// SetCable gives a box another cable. Its clients are not affected.
func (f *Fabric) SetCable(box string, cable Cable) error {
	host, ok := f.hosts[box]
	if !ok {
		return fmt.Errorf("links: no box is named %q", box)
	}
	return f.tellAll(shardMessage{Cable: &hostCable{Host: host, Cable: cable}})
}

// passCables adds the delay of the cables at both ends to a packet that has crossed its last hop, once.
func (st *stream) passCables(p *packet) {
	cables := st.conn.shard.cables
	if len(cables) > 0 && !p.cabled && st.path.landed(p.flight) {
		p.cabled = true
		p.tail += cables[st.conn.ingress.From].Then(cables[st.conn.to.Host]).delayOf(len(p.data))
	}
}
