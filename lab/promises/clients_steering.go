//go:build linux

package main

// tombstoneName is deleted before the load begins. Any box that has caught up can say so, whatever is cut off.
const tombstoneName = plainBucket + "/tombstone"

// A navigator asks a box which boxes are ready.
func (t *trial) navigator(d dice) {
	t.listBoxes(&Op{Kind: "boxes"}, t.readerBox(d), adminClient)
}

// A balancer sends a read to a box as soon as that says that it is ready.
func (t *trial) balancer(d dice) {
	b := t.readerBox(d)
	t.briefly(func() {
		asked := t.rec.now()
		if t.net.ask(b, "GET", "/readyz", nil, nil) == 200 {
			t.do(&Op{Kind: "get", Name: tombstoneName, ReadyAt: asked}, b, extras{})
		}
	})
}
