//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"
)

// expectedPrefix is expected at every site, for the whole run.
const expectedPrefix = "venue/safety/"

var expectedNames = slices.Concat(series(expectedPrefix+"%d", 40), series(expectedPrefix+"%d.html", 6),
	series(expectedPrefix+"mid/%d", 12), series(expectedPrefix+"large/%d", 2))

func (t *trial) stockExpected() error {
	d := t.dice()
	for _, name := range expectedNames {
		if !t.do(t.put(name, d), t.writerBox(d), extras{}).acked() {
			return errors.New("a calm network refused to publish")
		}
	}
	if t.net.ask(t.trustedBoxes[0], "PUT", "/v1/expectations", map[string]any{"prefix": expectedPrefix, "sites": "*"}, nil) != 200 {
		return errors.New("a calm network refused an expectation")
	}
	return nil
}

// startExpectingClients reads each name seldom, so that demand alone would keep few of them at a site.
func (t *trial) startExpectingClients() {
	t.loop(3, func(d dice) { t.publish(pick(d, expectedNames), d) })
	t.loop(0.2, func(d dice) {
		op, x := t.readOf(pick(d, expectedNames), d)
		b := t.readerBox(d)
		t.briefly(func() { t.do(op, b, x) })
	})
	for _, site := range sample(t.dice(), t.net.sites, 12) {
		t.loop(8, func(d dice) { t.awaitExpected(site, d) })
	}
}

// awaitExpected records whether a site was said to have all that had been acknowledged, by the command or by the admin port.
func (t *trial) awaitExpected(site string, d dice) {
	op := &Op{Kind: "expect", Name: expectedPrefix, Site: site}
	b := t.writerBox(d)
	t.begin(op, b)
	if d.chance(0.3) {
		op.Style = "command"
		ctx, cancel := context.WithTimeout(context.Background(), filledIn*time.Second)
		defer cancel()
		cmd := exec.CommandContext(ctx, t.binary, "expect", expectedPrefix, "--sites", site, "--wait")
		cmd.Env = t.environmentFor(b)
		if said, err := cmd.CombinedOutput(); err != nil {
			op.Err = fmt.Sprintf("%v: %s", err, said[max(0, len(said)-300):])
		}
	} else {
		position := t.lastSaved()
		if !until(filledIn*time.Second, func() bool {
			op.Detail = t.stateOfExpected(site, position, b)
			return op.Detail == "whole"
		}) {
			op.Err = "not whole"
		}
	}
	if op.Err == "" {
		op.Status = 200
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}

// lastSaved is the highest version that has been acknowledged.
func (t *trial) lastSaved() (position uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range t.saved {
		position = max(position, op.Version)
	}
	return position
}

func (t *trial) stateOfExpected(site string, position uint64, b *box) string {
	var answer struct {
		Expectations []struct {
			Sites string
			At    map[string]struct{ State string }
		}
	}
	status := t.net.ask(b, "GET", fmt.Sprint("/v1/expectations?as_of=", position), nil, &answer)
	for _, e := range answer.Expectations {
		if e.Sites == "*" {
			return e.At[site].State
		}
	}
	return fmt.Sprint("status ", status)
}
