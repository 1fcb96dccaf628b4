package poll

import (
	"os"
	"syscall"
	"testing"
)

func pipe(t *testing.T) (out syscall.RawConn, outFile, in *os.File) {
	outFile, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		outFile.Close()
		in.Close()
	})
	out, _ = outFile.SyscallConn()
	return out, outFile, in
}

func start(t *testing.T) *Poller {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func TestEachArmingIsAnsweredOnceWhetherByBytesOrByFire(t *testing.T) {
	const sockets = 3 * batch
	const rounds = 20
	p := start(t)
	fired := make(chan int, 2*sockets)
	var watches []*Watch
	for i := range sockets {
		out, _, in := pipe(t)
		in.WriteString("x") // which is never read
		watches = append(watches, p.Watch(out, func() { fired <- i }))
	}
	for round := range rounds {
		for _, w := range watches {
			if !w.Arm() {
				t.Fatal("a watch could not be armed")
			}
			if round%2 == 1 {
				w.Fire()
			}
		}
		seen := map[int]bool{}
		for range sockets {
			seen[<-fired] = true
		}
		if len(seen) != sockets || len(fired) > 0 {
			t.Fatalf("in round %d, %d of %d fired, and %d more than once", round, len(seen), sockets, len(fired))
		}
	}
}

func TestASilentSocketIsNotReportedAndAClosedOneCannotBeWatched(t *testing.T) {
	p := start(t)
	fired := make(chan string, 2)
	silent, silentFile, _ := pipe(t)
	speaking, _, in := pipe(t)
	first := p.Watch(silent, func() { fired <- "silent" })
	first.Arm()
	p.Watch(speaking, func() { fired <- "speaking" }).Arm()
	in.WriteString("x")
	if got := <-fired; got != "speaking" {
		t.Fatalf("the %s socket was reported", got)
	}
	silentFile.Close()
	first.Fire()
	<-fired
	if first.Arm() {
		t.Error("a closed socket's watch was armed")
	}
}
