package packets

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// A Radio is the link that each rider has to its box. The zero Radio is none.
type Radio struct {
	RoundTrip time.Duration
	// Loss is the share of packets that are lost at random, each way.
	Loss float64
}

// ParseRadio reads a flag's value, such as 60ms/1%. An empty one is no radio.
func ParseRadio(s string) (r Radio, err error) {
	if s == "" {
		return r, nil
	}
	trip, loss, _ := strings.Cut(s, "/")
	r.RoundTrip, err = time.ParseDuration(trip)
	percent, lossErr := strconv.ParseFloat(strings.TrimSuffix(loss, "%"), 64)
	if err != nil || lossErr != nil || r.RoundTrip <= 0 || !(percent >= 0 && percent < 100) {
		return Radio{}, fmt.Errorf("a radio link is a round trip and a loss, such as 60ms/1%%, not %q", s)
	}
	r.Loss = percent / 100
	return r, nil
}

func (r Radio) String() string {
	if r == (Radio{}) {
		return ""
	}
	return fmt.Sprintf("%v/%.4g%%", r.RoundTrip, 100*r.Loss)
}

// A Dialer opens TCP connections to addresses that need no look-up.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)
