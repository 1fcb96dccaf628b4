//go:build linux

package main

import (
	"slices"
	"time"
)

// Who signs an S3 read, in its header.
const (
	byPublishersKey = "publisher"
	byReadersKey    = "reader" // an observer's, which may not publish
)

// unpinnedBucket has --pinned-ranges=false.
const unpinnedBucket = "unpinned"

var (
	// stoodNames are replaced in turn, each after more than a minute.
	stoodNames = series(plainBucket+"/stood/%d", 8)
	// Only the first of unpinnedNames is ever replaced.
	unpinnedNames = series(unpinnedBucket+"/%d", 2)
)

// An s3Key signs requests.
type s3Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// maybeSign has an S3 read signed by either key, or by none. A read with a link needs none.
func maybeSign(op *Op, d dice) {
	if op.S3 && op.Link == "" {
		op.Signer = pick(d, []string{"", byReadersKey, byPublishersKey})
	}
}

// signedRange is what a tool asks for when it pins nothing. Now and then it is the first part.
func signedRange(name string, d dice) *Op {
	op := &Op{Kind: "get", Name: name, S3: true, Signer: pick(d, []string{byReadersKey, byPublishersKey}), Range: rangeOf(name, d)}
	if d.chance(0.1) {
		op.Range = "bytes=0-99"
	}
	return op
}

// A replacer overwrites a version that has stood for a minute, and asks for signed ranges of it while the news spreads.
func (t *trial) replacer() func(dice) {
	const askedFor = 10 * time.Second
	turn := 0
	return func(d dice) {
		name := stoodNames[turn%len(stoodNames)]
		turn++
		t.publish(name, d)
		for ends := time.Now().Add(askedFor); time.Now().Before(ends) && !t.over.Load(); sleep(d, 0.05, 0.15) {
			op := signedRange(name, d)
			b := t.readerBox(d)
			t.briefly(func() { t.do(op, b, extras{}) })
		}
	}
}

// A ranger asks for signed ranges in the bucket that doesn't pin them, and of names that change often or never.
func (t *trial) ranger(d dice) {
	op := signedRange(pick(d, slices.Concat(unpinnedNames, hotNames[:2], coldNames[:2])), d)
	if d.chance(0.2) {
		saved := t.anySaved(d)
		if isPaid(saved.Name) {
			return
		}
		op = signedRange(saved.Name, d)
		op.Exact = saved.Version
	}
	b := t.readerBox(d)
	t.briefly(func() { t.do(op, b, extras{}) })
}

// A mover publishes, and at once reads the name with its own key at another box, as a tool does before it deletes a source.
func (t *trial) mover(d dice) {
	put := t.put(pick(d, slices.Concat(slowNames[:4], deletedNames[:2], unpinnedNames[:1])), d)
	read := &Op{Kind: pick(d, []string{"get", "head"}), Name: put.Name, S3: true, Signer: byPublishersKey}
	b := t.writerBox(d)
	other := t.readerBox(d)
	t.briefly(func() {
		t.do(put, b, extras{})
		t.do(read, other, extras{})
	})
}

// makeReadersKey reports whether it could.
func (t *trial) makeReadersKey(b *box) bool {
	t.net.ask(b, "POST", "/v1/tokens", map[string]any{"role": "observer"}, &t.readersKey)
	return t.readersKey.SecretKey != ""
}
