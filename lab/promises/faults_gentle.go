//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// stop sends SIGTERM, and waits for the box to end. One that takes too long is killed, and the judge sees that it did.
func (n *network) stop(b *box) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.process == nil || b.paused {
		return
	}
	began := n.rec.now()
	b.process.Signal(syscall.SIGTERM)
	until((stoppedIn+1)*time.Second, func() bool { return !b.alive() })
	b.up.Store(false) // only now, so that clients go on coming while it stops
	b.end()
	n.fault(Fault{Kind: "stop", Box: b.Name, T0: began})
}

// roll restarts boxes one at a time, as an upgrade does. Every other one is the leader of the moment.
func (t *trial) roll(d dice) {
	time.Sleep(visibleIn * time.Second) // so that no earlier fault is to blame
	began := t.rec.now()
	for i, b := range sample(d, t.net.Boxes, 8) {
		if i%2 == 0 {
			b = t.net.voters()[0]
		}
		t.watchClosely([]*box{b})
		sleep(d, 1, 3)
		t.net.stop(b)
		sleep(d, 0, 2)
		t.net.revive(b)
		until(patience, func() bool { return t.net.ready(b) })
	}
	t.net.fault(Fault{Kind: "roll", T0: began})
}

// slowBoxes slows the leader and one or two others, each in its own way. Halfway through, there may be another fault too.
// The judge excuses nothing for a box's being slow.
func (t *trial) slowBoxes(d dice) {
	lasting := d.seconds(35, 45)
	others := sample(d, t.net.where(func(b *box) bool { return b != t.leader }), 3)
	victims := append([]*box{t.leader}, others[1:2+d.IntN(len(others)-1)]...)
	ways := sample(d, []string{"link", "disk", "processor"}, 3)
	meanwhile := pick(d, []func(){func() {}, func() { t.net.kill(others[0]) }, func() { t.net.cut(others[0].Site) }})
	t.watchClosely(victims)
	done := make(chan struct{})
	time.AfterFunc(lasting/2, func() {
		meanwhile()
		close(done)
	})
	t.all(victims, func(b *box) {
		way := ways[slices.Index(victims, b)]
		began := t.rec.now()
		slow := map[string]func(*box, time.Duration) error{"link": t.net.slowLink, "disk": slowDisk, "processor": slowProcessor}[way]
		if err := slow(b, lasting); err != nil {
			fmt.Printf("NOT CHECKED: a slow %s. %v\n", way, err)
			return
		}
		t.net.fault(Fault{Kind: "slow", Box: b.Name, T0: began, Note: way})
	})
	<-done
}

// slowLink has dev delay all that a box sends to the others and gets from them.
func (n *network) slowLink(b *box, lasting time.Duration) error {
	dev := &box{AdminURL: n.Control}
	if status := n.ask(dev, "PUT", "/cable/"+b.Name, map[string]any{"Delay": 150 * time.Millisecond}, nil); status != 200 {
		return fmt.Errorf("dev answered %d", status)
	}
	time.Sleep(lasting)
	n.ask(dev, "PUT", "/cable/"+b.Name, map[string]any{}, nil)
	return nil
}

func slowDisk(b *box, lasting time.Duration) error {
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(b.pid()), "-e", "trace="+syncCalls, "-e", "inject="+syncCalls+":delay_enter=200ms")
	if err := tracer.Start(); err != nil {
		return err
	}
	timer := time.AfterFunc(lasting, func() { tracer.Process.Kill() })
	err := tracer.Wait()
	if timer.Stop() {
		return fmt.Errorf("strace ended early: %w", err)
	}
	return nil
}

// slowProcessor lets a box run for a quarter of the time.
func slowProcessor(b *box, lasting time.Duration) error {
	pid := b.pid()
	for ends := time.Now().Add(lasting); time.Now().Before(ends); time.Sleep(30 * time.Millisecond) {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(90 * time.Millisecond)
		syscall.Kill(pid, syscall.SIGCONT)
	}
	return nil
}
