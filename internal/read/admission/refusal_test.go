package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
)

func try(t *testing.T, n int) context.Context {
	return context.WithValue(t.Context(), api.TryKey{}, n)
}

func TestARefusalSaysLaterOnlyWhileSiteMatesAreRefusingToo(t *testing.T) {
	g := new(Gate)
	laters := func(retriesOneIn int) (n int) {
		for i := 1; i <= 200; i++ {
			ctx := try(t, 1)
			if i%retriesOneIn == 0 {
				ctx = try(t, 2)
			}
			if g.Refuse(ctx) == ErrSiteShed && i > 100 {
				n++
			}
		}
		return n
	}
	for _, c := range []struct{ retriesOneIn, want int }{
		{retriesOneIn: 10, want: 0},
		{retriesOneIn: 2, want: 100},
		{retriesOneIn: 1000, want: 0},
	} {
		if got := laters(c.retriesOneIn); got != c.want {
			t.Errorf("with one retry in %d, %d refusals of 100 said later", c.retriesOneIn, got)
		}
	}
	if err := g.Refuse(try(t, lastTry)); err != ErrSiteShed {
		t.Errorf("a third try got: %v", err)
	}
}

func TestInALastingOverloadARetryIsRefusedWhereAFirstTryQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		if err := g.Screen(try(t, 2), clipBytes); err != nil {
			t.Errorf("in a passing overload, a retry got: %v", err)
		}
		g.shedding.Store(true)
		if g.Screen(try(t, 1), clipBytes) != nil || g.Screen(try(t, 2), clipBytes) == nil {
			t.Error("a retry was not refused first")
		}
	})
}

func TestAReadWhoseClientLeftWhileItQueuedIsNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		verdict := make(chan error)
		go func() { verdict <- g.Enter(context.WithValue(t.Context(), Left{}, true), clipBytes) }()
		time.Sleep(pause)
		g.Leave()
		if <-verdict == nil {
			t.Fatal("it was begun")
		}
		if err := g.Enter(t.Context(), clipBytes); err != nil {
			t.Errorf("its place was not given up: %v", err)
		}
	})
}

func TestRetriesGetNoPlaceWhileFirstTriesAreRefusedAndDoNotProlongThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		for range leastLimit {
			g.Leave()
		}
		g.shedding.Store(true)
		if g.Screen(context.WithValue(t.Context(), Unread{}, 2*tooLate), clipBytes) == nil {
			t.Fatal("a late read was not refused")
		}
		if g.Screen(try(t, 1), clipBytes) != nil || g.Screen(try(t, 2), clipBytes) == nil {
			t.Error("a free place was not kept for a first try")
		}
		for began := time.Now(); time.Since(began) <= calmSpell+tick; time.Sleep(tick) {
			_ = g.Screen(try(t, 2), clipBytes)
			g.Adjust(0)
		}
		if g.Limited() {
			t.Error("retries kept the limit")
		}
	})
}
