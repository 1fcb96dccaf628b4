package span

import (
	"context"
	"net"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/ports"
)

func TestNoMachineLeavesAMeetingBeforeTheLastHasCome(t *testing.T) {
	lease, err := ports.Reserve(t.TempDir(), []string{"meeting"})
	if err != nil {
		t.Fatal(err)
	}
	defer lease.Close()
	addr := lease.Addr("meeting")
	convener, _, _ := net.SplitHostPort(addr)
	places := map[string]devnet.Place{"a-0": {Host: convener}, "b-0": {Host: "early"}, "c-0": {Host: "late"}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	starts := make(chan time.Time, len(places))
	attend := func(host string) {
		start, err := Meet(ctx, addr, &devnet.Share{Host: host, Places: places}, time.Hour)
		if err != nil {
			t.Error(err)
		}
		starts <- start
	}
	go attend("early")
	go attend(convener)
	select {
	case <-starts:
		t.Fatal("a machine left before the last had come")
	case <-time.After(2 * meetRetry):
	}
	attend("late")
	first := <-starts
	if time.Until(first) < time.Hour-time.Minute {
		t.Errorf("the start is at %v, and should be an hour from now", first)
	}
	for range len(places) - 1 {
		other := <-starts
		if !other.Equal(first) {
			t.Errorf("one machine starts at %v, and another at %v", first, other)
		}
	}
}
