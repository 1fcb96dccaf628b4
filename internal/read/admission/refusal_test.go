package admission

import "testing"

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
