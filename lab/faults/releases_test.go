//go:build faults

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// An app is deployed again and again by the real command. Each build has a new page and configuration under
// the old names, a script under a new name, and the vendor's script, which never changes.
type app struct {
	*bucketTrial
	random      *rand.Rand
	binary, dir string
	vendor      body
	scripts     []string
	// ballasted, unless nil, has the pages of the builds that addBallast has made large.
	ballasted map[int]bool
}

const (
	configName = judge.AppBucket + "/config.json"
	vendorName = judge.AppBucket + "/assets/vendor.js"
)

func (tr *bucketTrial) firstDeploy() *app {
	a := &app{bucketTrial: tr, random: tr.newClient(judge.Nothing).random, binary: harness.Binary(tr.t), dir: tr.t.TempDir()}
	a.vendor = tr.enter(vendorName, "", 300_000)
	if o := a.order(context.Background(), a.build(), tr.Boxes[0]); o.Release == 0 {
		tr.t.Fatalf("with nothing broken, %v failed", &o)
	}
	return a
}

func (a *app) build() map[string]body {
	script := fmt.Sprintf("%s/assets/main-%d.js", judge.AppBucket, len(a.scripts))
	files := map[string]body{vendorName: a.vendor, script: a.enter(script, "", 2000+a.random.IntN(300_000)),
		judge.IndexName: a.enter(judge.IndexName, "", 4000), configName: a.enter(configName, "", 600)}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scripts = append(a.scripts, script)
	return files
}

// order deploys some files, or with none rolls back. The command is killed when ctx ends.
func (a *app) order(ctx context.Context, files map[string]body, boxes ...*harness.Box) judge.Order {
	o := judge.Order{Box: boxes[0].Name, Files: idsOf(files)}
	args := []string{"rollback", judge.AppBucket, "--json"}
	if files != nil {
		args = []string{"deploy", a.write(files), judge.AppBucket, "--json"}
	}
	var urls []string
	for _, b := range boxes {
		urls = append(urls, b.URL)
		if b != boxes[0] {
			o.Box = ""
		}
	}
	cmd := exec.CommandContext(ctx, a.binary, args...)
	cmd.Env = append(os.Environ(), "TIDEWATER_URL="+strings.Join(urls, ","), "TIDEWATER_TOKEN="+a.Token)
	o.From = a.now()
	output, err := cmd.Output()
	o.To = a.now()
	if err == nil {
		var result struct{ Release uint64 }
		if err := json.Unmarshal(output, &result); err != nil || result.Release == 0 {
			a.t.Errorf("%s printed %s", args[0], output)
		}
		o.Release = result.Release
		a.audit.look()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, file := range files {
		if w := &a.record.Writes[file.id-1]; o.Release != 0 && !w.Acknowledged() { // every file of a release is saved
			w.To = o.To
			w.Status = http.StatusCreated
			a.kept = append(a.kept, file.id)
		}
	}
	a.record.Orders = append(a.record.Orders, o)
	return o
}

func idsOf(files map[string]body) (ids map[string]int) {
	if files != nil {
		ids = map[string]int{}
	}
	for name, file := range files {
		ids[name] = file.id
	}
	return ids
}

func (a *app) write(files map[string]body) (dir string) {
	dir, err := os.MkdirTemp(a.dir, "")
	for name, file := range files {
		path := filepath.Join(dir, strings.TrimPrefix(name, judge.AppBucket))
		if err == nil {
			os.MkdirAll(filepath.Dir(path), 0o755)
			err = os.WriteFile(path, file.bytes, 0o644)
		}
	}
	if err != nil {
		a.t.Error(err)
	}
	a.addBallast(dir, files[judge.IndexName].id)
	return dir
}

// abandon does what a deploy does that is killed just before its last step.
func (a *app) abandon(b *harness.Box) {
	files := a.build()
	delete(files, vendorName)
	o := judge.Order{Files: idsOf(files), Box: b.Name, Abandoned: true, Span: judge.Span{From: a.now(), To: a.now()}}
	a.mu.Lock()
	a.record.Orders = append(a.record.Orders, o)
	a.mu.Unlock()
	for name, file := range files {
		a.attemptHTTP("")(b, &judge.Write{Kind: judge.Put, Name: "-/stage/" + name}, file.bytes)
	}
}

func (a *app) load() {
	const orderPause = 2 * time.Second
	workers := a.newWorkers()
	workers.every(orderPause, func() {
		boxes := []*harness.Box{a.trustedNear(a.somewhere(a.random))}
		patience := writePatience
		if a.random.IntN(3) == 0 {
			boxes = append(boxes, a.trustedNear(a.somewhere(a.random)))
		}
		if a.random.IntN(4) == 0 {
			patience = time.Duration(a.random.IntN(1000)) * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		switch n := a.random.IntN(10); {
		case n < 1:
			a.abandon(boxes[0])
		case n < 4:
			a.order(ctx, nil, boxes...)
		default:
			a.order(ctx, a.build(), boxes...)
		}
	})
	for _, memory := range slices.Repeat([]judge.Memory{judge.Cookies, judge.Cookies, judge.Nothing, judge.ETag}, 3) {
		c := a.newVisitor(memory)
		workers.every(readPause, func() {
			a.mu.Lock()
			script := a.scripts[len(a.scripts)-1-c.random.IntN(1+c.random.IntN(len(a.scripts)))]
			a.mu.Unlock()
			v := visit{ask: ask{name: pick(c.random, []string{judge.IndexName, configName, vendorName, script})}}
			doors := []string{"", "host"}
			if v.name == judge.IndexName {
				doors = append(doors, "route")
			}
			if memory == judge.Nothing {
				doors = append(doors, "s3")
			}
			a.visit(c, a.anywhere(c), c.vary(v, doors...))
		})
	}
}

// readBack reads every version of every name, so that the judge sees each release that there was, and all of it.
func (a *app) readBack() {
	a.t.Helper()
	c := a.newVisitor(judge.Nothing)
	versions := map[string][]uint64{}
	read := func(name string, version uint64) judge.Visit {
		r := a.visit(c, pick(c.random, a.Boxes), visit{ask: ask{name: name, pinned: version}, accepts: pick(c.random, []string{"", "gzip", "br"})})
		if r.Content <= 0 || r.Broken {
			a.t.Errorf("%v failed", &r)
		}
		return r
	}
	harness.Within(a.t, judge.VisibleIn, "one list of releases", func() (err error) {
		versions[judge.IndexName], err = agreedVersions(a.Boxes, judge.IndexName)
		return err
	})
	for _, release := range versions[judge.IndexName] {
		page := read(judge.IndexName, release).Content
		for _, o := range a.record.Orders {
			for _, name := range slices.Sorted(maps.Keys(o.Files)) {
				if o.Files[judge.IndexName] == page && name != vendorName && name != judge.IndexName {
					read(name, release)
				}
			}
		}
	}
}
