//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// restartWith gives boxes another value of a flag, a few boxes at a time.
func (t *trial) restartWith(boxes []*box, flag string, value func(*box) string) {
	each(boxes, 1+len(boxes)/4, func(b *box) {
		t.net.kill(b)
		b.setFlag(flag, value(b))
		t.net.revive(b)
	})
}

// lopsidedCuts makes some sites mute, or deaf, or parts them from only some of the others. The judge takes each for a cut both ways.
func (t *trial) lopsidedCuts(d dice) {
	if !t.putOnWires() {
		return
	}
	for _, shape := range sample(d, []string{"mute", "deaf", "bridged"}, 3) {
		sites := t.someSites(d)
		others := slices.DeleteFunc(slices.Clone(t.net.sites), func(site string) bool { return slices.Contains(sites, site) })
		began := t.rec.now()
		switch shape {
		case "mute":
			t.wires.cut(sites, others, false)
		case "deaf":
			t.wires.cut(others, sites, false)
		case "bridged":
			others = sample(d, others, max(1, len(others)*2/3))
			t.wires.cut(sites, others, true)
		}
		t.net.fault(Fault{Kind: "cut", Sites: sites, From: others, Note: shape, T0: began})
		t.watchClosely(t.net.in(sites...))
		sleep(d, 18, 24)
	}
	t.wires.heal()
}

// bytesUnder adds up the files in some folders of a box's disk.
func bytesUnder(b *box, folders ...string) (total int) {
	for _, folder := range folders {
		filepath.WalkDir(filepath.Join(b.DataDir, folder), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return nil
			}
			if file, err := entry.Info(); err == nil {
				total += int(file.Size())
			}
			return nil
		})
	}
	return total
}

// fillDisks leaves each box a megabyte or two of room, or each trusted one, or all but three, and publishes until well after that is gone.
func (t *trial) fillDisks(d dice) {
	const megabyte = 1_000_000
	budgeted := []string{"floor", "staging", "kept", "released"}
	tight := t.net.where(func(*box) bool { return true })
	if d.chance(0.4) {
		tight = t.net.where(func(b *box) bool { return !b.Ordinary })
	} else if d.chance(0.4) {
		tight = sample(d, tight, len(tight)-3)
	}
	began := t.rec.now()
	usual := tight[0].flag("--disk-mb")
	var limits sync.Map
	t.restartWith(tight, "--disk-mb", func(b *box) string {
		megabytes := bytesUnder(b, "floor", "encoded", "staging")/megabyte + 2
		limits.Store(b, max(megabytes*megabyte, bytesUnder(b, budgeted...))) // a box that starts over its limit may not grow
		return fmt.Sprint(megabytes)
	})
	for range 4 {
		each(tight, 8, func(*box) {
			d := t.dice()
			t.do(t.put(fmt.Sprint("main/mid/filler", t.serial.Add(1)), d), t.writerBox(d), extras{})
		})
		sleep(d, 6, 8)
	}
	for _, b := range tight {
		t.net.kill(b) // so that its files hold still
		limit, _ := limits.Load(b)
		used := bytesUnder(b, budgeted...)
		b.setFlag("--disk-mb", usual)
		t.net.fault(Fault{Kind: "full", Box: b.Name, T0: began, Used: used, Limit: limit.(int)})
	}
}

// steal does what a thief could with an ordinary box's files and ports. The box is then revoked, and left running for a while.
func (t *trial) steal(d dice) {
	ordinary := t.net.where(func(b *box) bool { return b.Ordinary && !t.holdsLastCopy(b, []*box{b}) })
	if len(ordinary) == 0 {
		return
	}
	b := pick(d, ordinary)
	t.watchClosely([]*box{b})
	t.searchForSecrets(b)
	for _, at := range []*box{b, t.writerBox(d)} {
		forged := t.put(hotNames[0], d)
		forged.Kind = "forge"
		t.do(forged, at, extras{token: b.flag("--join-token")})
	}
	t.net.kill(b)
	takeover := &Op{Kind: "forge", Name: "an epoch"}
	t.begin(takeover, b)
	if out, err := t.recoverOn(b); err == nil {
		takeover.Status = 200
	} else {
		takeover.Err = out
	}
	takeover.T1 = t.rec.now()
	t.rec.write(line{Op: takeover})
	t.net.revive(b)
	sleep(d, 3, 6)

	began := t.rec.now()
	if !t.orderOut(b, t.writerBox(d), true) {
		t.net.fault(Fault{Kind: "stayed", Box: b.Name, T0: began})
		return
	}
	t.net.fault(Fault{Kind: "shut-out", Box: b.Name, T0: began})
	sleep(d, 11, 12)
	t.net.kill(b) // so that it dials again, with its old credentials
	t.net.revive(b)
	time.Sleep(15 * time.Second)
	t.switchOff(b, began, true)
}

// searchForSecrets looks through all of a box's files, and its command line, for a publisher's token or S3 key.
func (t *trial) searchForSecrets(b *box) {
	op := &Op{Kind: "search", Name: "secrets"}
	t.begin(op, b)
	look := func(where string, text []byte) {
		if bytes.Contains(text, []byte(t.net.Token)) || bytes.Contains(text, []byte(t.net.S3.SecretKey)) {
			op.Status = 200
			op.Detail = where
		}
	}
	look("its command line", []byte(strings.Join(b.Argv, " ")))
	filepath.WalkDir(filepath.Dir(b.DataDir), func(path string, _ fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		look(path, text)
		return nil
	})
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}

// recoverOn forces a recovery on a box that is down, and gives what the command said.
func (t *trial) recoverOn(b *box) (string, error) {
	out, err := exec.Command(t.binary, "recover", "--credentials", b.flag("--credentials"), "--data", b.DataDir, "--force").CombinedOutput()
	return string(out), err
}
