//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A killed process loses nothing that the kernel has, so no kill shows whether a box syncs. Its system calls do.

// A diskCall is a sync of path, or with a target a rename, that succeeded.
type diskCall struct {
	span
	path, target string
}

var tracedCall = regexp.MustCompile(`(?m)^([\d.]+) (?:f(?:data)?sync\(\d+<([^>]+)>|rename\w*\(` + tracedPath + `, ` + tracedPath + `).*= 0 <([\d.]+)>$`)

// tracedPath matches a name, after the folder that it is to be found from, if the call has one.
const tracedPath = `(?:\w+(?:<([^>]+)>)?, )?"([^"]+)"`

func pathFrom(folder, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(folder, name)
}

// parseTrace takes what strace wrote of one thread. Its times are of the wall clock, and the record's began at epoch.
func parseTrace(text string, epoch float64) (calls []diskCall) {
	for _, found := range tracedCall.FindAllStringSubmatch(text, -1) {
		began, _ := strconv.ParseFloat(found[1], 64)
		took, _ := strconv.ParseFloat(found[7], 64)
		calls = append(calls, diskCall{
			span:   span{began - epoch, began - epoch + took},
			path:   cmp.Or(found[2], pathFrom(found[3], found[4])),
			target: pathFrom(found[5], found[6]),
		})
	}
	return calls
}

// syncedAt is when the first sync that began after a moment had returned, of those whose path passes a test. Or it is never.
func syncedAt(calls []diskCall, after float64, test func(path string) bool) float64 {
	at := never
	for _, call := range calls {
		if call.target == "" && call.from >= after && test(call.path) {
			at = min(at, call.to)
		}
	}
	return at
}

// durableAt is when a file that was renamed into place since then could have outlasted a cut of power: it and its folder had been synced.
func durableAt(calls []diskCall, file string, since float64) float64 {
	i := slices.IndexFunc(calls, func(call diskCall) bool { return call.target == file })
	if i < 0 {
		return never
	}
	rename := calls[i]
	return max(
		syncedAt(calls, since, func(path string) bool { return path == rename.path || path == file }),
		syncedAt(calls, rename.to, func(path string) bool { return path == filepath.Dir(file) }),
	)
}

// traceSyncs publishes a few versions, one at a time, with strace on every box. It records what had been synced by each acknowledgement.
func (t *trial) traceSyncs(d dice) {
	folder := filepath.Join(t.scratch, "syncs")
	os.Mkdir(folder, 0o755)
	stop, ok := t.trace(folder)
	if !ok {
		stop()
		fmt.Println("NOT CHECKED: syncs. strace could not attach.")
		return
	}
	files := map[*Op]map[*box]string{}
	for i := range 12 {
		op := t.put(fmt.Sprint(plainBucket, []string{"/", "/mid/", "/large/"}[i%3], "traced", i), d)
		op.S3 = d.chance(0.3)
		if t.do(op, t.writerBox(d), extras{}).acked() {
			files[op] = t.disks.filesOf(op.Sent)
		}
	}
	var orders []*Op
	for i := range 6 {
		bucket := fmt.Sprint("traced", i)
		op := t.order(&Op{Kind: "expire", Name: bucket}, t.writerBox(d), "PATCH", "/v1/buckets/"+bucket, map[string]any{"expire_after_ms": 3600_000})
		orders = append(orders, op)
		time.Sleep(time.Second) // so that no sync of this one is taken for the next's
	}
	stop()

	epoch := float64(t.rec.began.UnixMicro()) / 1e6
	calls := map[*box][]diskCall{}
	for _, b := range t.net.Boxes {
		threads, _ := filepath.Glob(filepath.Join(folder, b.Name+".*"))
		for _, thread := range threads {
			text, _ := os.ReadFile(thread)
			calls[b] = append(calls[b], parseTrace(string(text), epoch)...)
		}
	}
	for put, its := range files {
		t.rec.write(line{Op: syncsOf(put, its, calls)})
	}
	for _, order := range orders {
		if order.acked() {
			logged := loggedBy(calls, span{order.T0, order.T1})
			t.rec.write(line{Op: &Op{Kind: "order-syncs", Name: order.Name, Box: order.Box, T0: order.T0, T1: order.T1, Logged: logged}})
		}
	}
}

// syncsOf counts a sync of the ledger only if it began once three of the files were safe, since the record can't be made before.
func syncsOf(put *Op, files map[*box]string, calls map[*box][]diskCall) *Op {
	op := &Op{Kind: "syncs", Name: put.Name, Box: put.Box, T0: put.T0, T1: put.T1}
	times := []float64{never, never, never}
	for b, file := range files {
		if at := durableAt(calls[b], file, put.T0); at <= put.T1 {
			op.Boxes = append(op.Boxes, b.Name)
			times = append(times, at)
		}
	}
	slices.Sort(times)
	op.Logged = loggedBy(calls, span{times[2], put.T1})
	return op
}

// loggedBy gives the boxes that began and ended a sync of their ledgers in that time.
func loggedBy(calls map[*box][]diskCall, during span) (boxes []string) {
	for b := range calls {
		isLedgers := func(path string) bool { return strings.HasPrefix(path, filepath.Join(b.DataDir, "ledger")+"/") }
		if syncedAt(calls[b], during.from, isLedgers) <= during.to {
			boxes = append(boxes, b.Name)
		}
	}
	return boxes
}

// trace starts strace on every box, and reports whether all have attached.
func (t *trial) trace(folder string) (stop func(), ok bool) {
	var tracers []*exec.Cmd
	stop = func() {
		for _, tracer := range tracers {
			tracer.Process.Signal(syscall.SIGTERM)
			tracer.Wait()
		}
	}
	for _, b := range t.net.Boxes {
		tracer := exec.Command("strace", "-ff", "-ttt", "-T", "-y", "-e", "trace=/^rename,"+syncCalls, "-e", "signal=none",
			"-o", filepath.Join(folder, b.Name), "-p", fmt.Sprint(b.pid()))
		if tracer.Start() != nil {
			return stop, false
		}
		tracers = append(tracers, tracer)
	}
	waiting := slices.Clone(t.net.Boxes)
	return stop, until(20*time.Second, func() bool {
		waiting = slices.DeleteFunc(waiting, isTraced)
		return len(waiting) == 0
	})
}

func isTraced(b *box) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", b.pid()))
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return strings.Contains(string(status), "TracerPid:\t0\n")
	})
}
