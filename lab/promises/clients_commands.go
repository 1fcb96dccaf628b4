//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The commands are built on the Go client, so these clients hold both to their promises.

// An info is what a command prints of a version.
type info struct {
	Version        uint64
	Bytes          int
	Deleted, Stale bool
}

func (t *trial) tool(ctx context.Context, urls []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, t.program(), append(args, "--json")...)
	cmd.Env = append(os.Environ(), "TIDEWATER_URL="+strings.Join(urls, ","), "TIDEWATER_TOKEN="+t.net.Token)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// runTool gives op the status 200 if the command succeeded. It reports whether the command ended by itself.
func (t *trial) runTool(op *Op, b *box, urls []string, answer any, args ...string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	t.begin(op, b)
	out, err := t.tool(ctx, urls, args...).Output()
	op.T1 = t.rec.now()
	exit, failed := errors.AsType[*exec.ExitError](err)
	switch {
	case failed:
		op.Err = fmt.Sprint(err, " ", string(exit.Stderr))
		return exit.Exited()
	case err != nil:
		op.Err = err.Error()
		return false
	case json.Unmarshal(out, answer) != nil:
		op.Flaw = "it succeeded, and printed no JSON"
	}
	op.Status = 200
	op.Whole = true
	return true
}

// frayedWayTo gives the URL of a way to a box that breaks each connection after so many bytes of answer.
func frayedWayTo(b *box, limit int64) (string, io.Closer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		abort(err)
	}
	carry := func(near net.Conn) {
		defer near.Close()
		_, host := b.address()
		far, err := net.Dial("tcp", host)
		if err != nil {
			return
		}
		defer far.Close()
		far.SetDeadline(time.Now().Add(patience))
		go io.Copy(far, near)
		io.CopyN(near, far, limit)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go carry(near)
		}
	}()
	scheme, _ := b.address()
	return scheme + "://" + listener.Addr().String(), listener
}

// A fetcher runs `tidewater get` into a file, with the newest version that it has had. Its first box breaks off, so that it must resume at another.
func (t *trial) fetcher() func(dice) {
	names := slices.Concat(deletedNames[10:], slowNames[30:32], slowNames[40:42], hotNames[:1])
	seen := map[string]uint64{}
	path := filepath.Join(t.scratch, fmt.Sprint("fetched", t.serial.Add(1)))
	before := []byte("what the file had before")
	return func(d dice) {
		name := pick(d, names)
		op := &Op{Kind: "fetch", Name: name, Min: seen[name]}
		b := t.readerBox(d)
		least, _ := sizes(name)
		frayed, way := frayedWayTo(b, 1+d.Int64N(int64(2*least)))
		defer way.Close()
		if err := os.WriteFile(path, before, 0o644); err != nil {
			abort(err)
		}
		var said info
		urls := []string{frayed}
		for _, other := range append([]*box{t.readerBox(d)}, sample(d, t.runningTrusted(), 1)...) {
			urls = append(urls, other.URL)
			op.Others = append(op.Others, other.Name)
		}
		t.runTool(op, b, urls, &said, "get", name, path, "--min-version", fmt.Sprint(op.Min))
		op.Version = said.Version
		op.Stale = said.Stale
		if file, _ := os.ReadFile(path); !bytes.Equal(file, before) {
			op.Got = t.library.identify(name, len(file), 0, file)
		}
		seen[name] = max(seen[name], op.Version)
		t.rec.write(line{Op: op})
	}
}

// A filer runs `tidewater put`. A failure that doesn't say that it may have happened is recorded as a refusal.
func (t *trial) filer(d dice) {
	op := t.put(pick(d, hotNames[:8]), d)
	b := t.publisherBox(d)
	path := filepath.Join(t.scratch, fmt.Sprint("filed", op.Sent))
	if err := os.WriteFile(path, t.library.get(op.Sent).data, 0o644); err != nil {
		abort(err)
	}
	t.briefly(func() {
		defer os.Remove(path)
		var said info
		ended := t.runTool(op, b, []string{b.URL}, &said, "put", op.Name, path)
		op.Version = said.Version
		if ended && !op.acked() {
			op.Status = statusOfFailedPut(op.Err)
		}
		t.keep(op)
	})
}

// statusOfFailedPut goes by what the command said. It is 0 if the put may have happened.
func statusOfFailedPut(complaint string) int {
	says := func(words string) bool { return strings.Contains(complaint, words) }
	switch {
	case says("See whether it did"):
		return 0
	case says("have room"), says("has room"), says("have no room"):
		return 507
	}
	return 400
}

// A lister runs `tidewater ls --versions`, or asks the same of S3. Either must fail at a box that is out of touch.
func (t *trial) lister(d dice) {
	op := &Op{Kind: "list", Name: pick(d, deletedNames), S3: d.chance(0.5), Listing: map[uint64]int{}}
	b := t.publisherBox(d)
	t.briefly(func() {
		var listed []info
		if op.S3 {
			listed = t.listByS3(op, b)
		} else {
			t.runTool(op, b, []string{b.URL}, &listed, "ls", "--versions", op.Name)
		}
		t.keepListing(op, listed)
	})
}

func (t *trial) keepListing(op *Op, listed []info) {
	for _, v := range listed {
		op.Listing[v.Version] = 0
		if !v.Deleted {
			op.Listing[v.Version] = t.library.identify(op.Name, v.Bytes, 0, nil)
		}
	}
	t.rec.write(line{Op: op})
}

// A watcher runs `tidewater watch` for a while, and records each line.
func (t *trial) watcher(d dice) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	name := pick(d, slices.Concat(hotNames[:2], deletedNames[:2]))
	id := fmt.Sprint("watcher", t.serial.Add(1))
	b := t.readerBox(d)
	cmd := t.tool(ctx, []string{b.URL, t.readerBox(d).URL}, "watch", name)
	out, err := cmd.StdoutPipe()
	if err != nil || cmd.Start() != nil {
		return
	}
	defer cmd.Wait()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		var said info
		op := &Op{Kind: "watch", Name: name, Client: id, Status: 200, Whole: true}
		t.begin(op, b)
		op.T1 = op.T0
		if json.Unmarshal(lines.Bytes(), &said) != nil {
			op.Flaw = "a line that is not JSON"
		}
		op.Version = said.Version
		if said.Deleted {
			op.Status = 404
		} else {
			op.Got = t.library.identify(name, said.Bytes, 0, nil)
		}
		t.rec.write(line{Op: op})
	}
}
