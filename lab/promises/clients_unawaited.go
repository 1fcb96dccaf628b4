//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// hurry sends whole puts of a new name, and hangs up without waiting for an answer. Half the time more follow on a second connection.
func (t *trial) hurry(d dice) {
	name := fmt.Sprint(plainBucket, "/hurried/", t.serial.Add(1))
	b := t.writerBox(d)
	t.sendAndHangUp(name, 2+d.IntN(3), b, 0, d)
	if d.chance(0.5) {
		t.sendAndHangUp(name, 1+d.IntN(2), b, 0, d)
	}
}

// ailingBox is a trusted one, and most often one that is down or cut off.
func (t *trial) ailingBox(d dice) *box {
	if down := slices.DeleteFunc(slices.Clone(t.trustedBoxes), func(b *box) bool { return b.up.Load() }); len(down) > 0 && d.chance(0.7) {
		return pick(d, down)
	}
	return t.publisherBox(d)
}

// postAndHangUp reports whether it could connect.
func (t *trial) postAndHangUp(path string, b *box, d dice) bool {
	conn, err := b.dial()
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n", path, t.net.Token)
	sleep(d, 0, pick(d, []float64{0.01, 0.1, 1}))
	return true
}

// A quitter gives up on a put, at once or in mid-commit, and writes the name again.
func (t *trial) quitter(d dice) {
	name := fmt.Sprint(plainBucket, "/abandoned/", t.serial.Add(1))
	if !t.sendAndHangUp(name, 1, t.ailingBox(d), pick(d, []time.Duration{0, d.seconds(0, 0.4)}), d) {
		return
	}
	op := t.put(name, d)
	op.S3 = d.chance(0.2)
	other := t.writerBox(d)
	t.briefly(func() { t.do(op, other, extras{}) })
}

const throngedFolder = plainBucket + "/thronged/"

// A throng writes one new name at one box, fast enough for a line to form there. Some leave without an answer, and one goes to another box.
// Each that leaves then deletes a name of its own at the leader. That is the quickest write, and its number shows what was yet to be committed.
func (t *trial) throng(d dice) {
	name := fmt.Sprint(throngedFolder, t.serial.Add(1))
	b := t.publisherBox(d)
	leader := t.net.voters()[0]
	count := 3 + d.IntN(10)
	witnesses := series(name+"-witness%d", count/2+1)
	if slices.ContainsFunc(witnesses, func(witness string) bool { return !t.do(t.put(witness, d), leader, extras{}).acked() }) {
		return
	}
	for i := range count {
		d := t.dice()
		t.clients.Go(func() {
			sleep(d, 0, 0.05)
			switch {
			case i == 0:
				t.do(t.put(name, d), t.writerBox(d), extras{})
			case i%2 == 0:
				t.sendAndHangUp(name, 1, b, d.seconds(0, 0.5), d)
				t.do(&Op{Kind: "delete", Name: witnesses[i/2]}, leader, extras{})
			default:
				t.do(t.put(name, d), b, extras{})
			}
		})
	}
}

// sendAndHangUp reports whether it could connect. Each put ends when the connection has been closed.
func (t *trial) sendAndHangUp(name string, puts int, b *box, stay time.Duration, d dice) bool {
	dialled := t.rec.now()
	conn, err := b.dial()
	if err != nil {
		return false
	}
	connected := t.rec.now()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	var ops []*Op
	for range puts {
		op := t.put(name, d)
		op.Hurried = true
		op.Dialled = dialled
		op.Connected = connected
		data := t.library.get(op.Sent).data
		t.begin(op, b)
		fmt.Fprintf(conn, "PUT /%s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", name, t.net.Token, len(data), data)
		ops = append(ops, op)
	}
	time.Sleep(stay)
	conn.Close()
	for _, op := range ops {
		op.T1 = t.rec.now()
		t.rec.write(line{Op: op})
	}
	return true
}
