//go:build linux

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A box is an entry of cluster.json, and its process.
type box struct {
	Name, Site, URL, Log string
	PID                  int
	Argv                 []string
	Ordinary             bool
	DataDir              string `json:"data_dir"`
	S3URL                string `json:"s3_url"`
	AdminURL             string `json:"admin_url"`

	up       atomic.Bool  // for clients to choose by
	retired  atomic.Bool  // for good
	isSkewed atomic.Bool  // it was last started with a wrong clock
	spells   atomic.Int64 // how often it has been started or resumed
	mu       sync.Mutex
	process  *os.Process // nil while it is killed
	paused   bool
	skew     int64    // for its next start
	prefix   []string // likewise
}

// A network is `tidewater dev`, driven only by what the documents promise, but for slow links.
type network struct {
	Token   string
	Control string // dev's own address
	S3      struct {
		s3Key
		Region string
	}
	Boxes []*box

	options
	rec    *recorder
	dir    string
	dev    *exec.Cmd
	exited chan struct{}
	sites  []string
	closed atomic.Bool
}

func startNetwork(o options, dir string, rec *recorder) (*network, error) {
	n := &network{options: o, rec: rec, dir: dir, exited: make(chan struct{})}
	n.dev = exec.Command(cmp.Or(o.former, o.binary), "dev", "--empty", "--dir", dir, "--disk-mb", "2000", "--idle-after", o.idleAfter.String(),
		"--sites", fmt.Sprint(o.siteCount), "--boxes", fmt.Sprint(o.boxCount), "--trusted", fmt.Sprint(o.trusted))
	if o.nat {
		n.dev.Args = append(n.dev.Args, "--trusted-sites", fmt.Sprint((o.siteCount+1)/2))
	}
	var said bytes.Buffer
	n.dev.Stdout = &said
	n.dev.Stderr = &said
	n.dev.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := n.dev.Start(); err != nil {
		return nil, err
	}
	go func() {
		n.dev.Wait()
		close(n.exited)
	}()
	for deadline := time.After(5 * time.Minute); ; {
		if text, err := os.ReadFile(filepath.Join(dir, "cluster.json")); err == nil {
			if err := json.Unmarshal(text, n); err != nil {
				n.close()
				return nil, err
			}
			break
		}
		select {
		case <-n.exited:
			return nil, fmt.Errorf("dev exited: %s", &said)
		case <-deadline:
			n.close()
			return nil, fmt.Errorf("dev was not ready in five minutes: %s", &said)
		case <-time.After(100 * time.Millisecond):
		}
	}
	for _, b := range n.Boxes {
		b.process, _ = os.FindProcess(b.PID)
		b.up.Store(true)
		if !slices.Contains(n.sites, b.Site) {
			n.sites = append(n.sites, b.Site)
		}
	}
	return n, nil
}

func (n *network) close() {
	n.closed.Store(true)
	for _, b := range n.Boxes {
		b.mu.Lock()
		b.end()
		b.mu.Unlock()
	}
	n.dev.Process.Signal(syscall.SIGTERM)
	select {
	case <-n.exited:
	case <-time.After(20 * time.Second):
		n.dev.Process.Kill()
	}
}

func (n *network) fault(f Fault) {
	f.T1 = n.rec.now()
	if f.T0 == 0 {
		f.T0 = f.T1
	}
	n.rec.write(line{Fault: &f})
}

// supervise records a box that stops by itself, and starts it again as systemd would.
func (n *network) supervise(boxes []*box) {
	for !n.closed.Load() {
		before := n.rec.now()
		time.Sleep(300 * time.Millisecond)
		for _, b := range boxes {
			b.mu.Lock()
			died := b.process != nil && !b.alive()
			if died {
				b.process = nil
				b.paused = false
				b.up.Store(false)
			}
			b.mu.Unlock()
			if died {
				log, _ := os.ReadFile(b.Log)
				n.fault(Fault{Kind: "died", Box: b.Name, T0: before - 2, Note: string(log[max(0, len(log)-400):])}) // it closes its ports first
				time.AfterFunc(time.Second, func() { n.revive(b) })
			}
		}
	}
}

func (b *box) pid() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.process.Pid
}

// flag is the value of one of the flags that a box is started with, or empty.
func (b *box) flag(name string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.Argv, name); i >= 0 {
		return b.Argv[i+1]
	}
	return ""
}

// setFlag changes one, for the box's next start.
func (b *box) setFlag(name, value string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Argv[slices.Index(b.Argv, name)+1] = value
}

func (b *box) alive() bool { return b.process.Signal(syscall.Signal(0)) == nil }

func (b *box) end() {
	if b.process != nil {
		b.process.Kill()
		for b.alive() {
			time.Sleep(2 * time.Millisecond)
		}
		b.process = nil
		b.paused = false
	}
}

func (n *network) kill(b *box) {
	b.mu.Lock()
	defer b.mu.Unlock()
	began := n.rec.now()
	b.up.Store(false)
	b.end()
	n.fault(Fault{Kind: "kill", Box: b.Name, T0: began})
}

func (n *network) pause(b *box) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.process != nil && !b.paused {
		began := n.rec.now()
		b.up.Store(false)
		b.process.Signal(syscall.SIGSTOP)
		b.paused = true
		n.fault(Fault{Kind: "pause", Box: b.Name, T0: began})
	}
}

// revive resumes or starts a box. One that is started counts as running from when its /healthz answers.
func (n *network) revive(b *box) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case n.closed.Load() || b.retired.Load() || b.process != nil && !b.paused:
		return
	case b.paused:
		b.process.Signal(syscall.SIGCONT)
		b.paused = false
		b.up.Store(true)
		b.spells.Add(1)
		n.fault(Fault{Kind: "up", Box: b.Name, Note: "resumed"})
		return
	}
	argv := slices.Concat(b.prefix, b.Argv)
	env := os.Environ()
	b.isSkewed.Store(b.skew != 0)
	if b.skew != 0 {
		argv[len(b.prefix)] = n.skewedBinary
		env = append(env, fmt.Sprint("SKEW_S=", b.skew))
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = env
	log, _ := os.OpenFile(b.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	defer log.Close()
	fmt.Fprintf(log, "--- started by the check at %.1f s, with its clock off by %d s\n", n.rec.now(), b.skew)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	began := n.rec.now()
	if err := cmd.Start(); err != nil {
		n.fault(Fault{Kind: "stuck", Box: b.Name, Note: "it could not be started: " + err.Error()})
		return
	}
	go cmd.Wait()
	b.process = cmd.Process
	b.up.Store(true) // so that it is asked from its first moment
	until(30*time.Second, func() bool { return !b.alive() || n.ask(b, "GET", "/healthz", nil, nil) == 200 })
	b.spells.Add(1)
	n.fault(Fault{Kind: "up", Box: b.Name, T0: began, Skew: b.skew})
}

// cut parts these sites from the rest, in place of any earlier cut. With none, it heals.
func (n *network) cut(sites ...string) {
	args := []string{"dev", "heal", "--dir", n.dir}
	if len(sites) > 0 {
		args = []string{"dev", "cut", "--dir", n.dir, strings.Join(sites, "+")}
	}
	began := n.rec.now()
	if out, err := exec.Command(n.dev.Path, args...).CombinedOutput(); err != nil {
		abort(fmt.Errorf("%v: %w: %s", args, err, out))
	}
	n.fault(Fault{Kind: "cut", Sites: sites, T0: began})
}

var adminClient = &http.Client{Timeout: 25 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// ask makes a request that is not judged, at the admin port unless the path begins with /-/. It returns the status, or 0.
func (n *network) ask(b *box, method, path string, body, answer any) int {
	base := b.AdminURL
	if strings.HasPrefix(path, "/-/") {
		base = b.URL
	}
	var text []byte
	if body != nil {
		text, _ = json.Marshal(body)
	}
	request, _ := http.NewRequest(method, base+path, bytes.NewReader(text))
	if !b.Ordinary {
		request.Header.Set("Authorization", "Bearer "+n.Token)
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	if into, ok := answer.(*string); ok {
		*into = string(text)
	} else if answer != nil && response.StatusCode < 300 && (err != nil || json.Unmarshal(text, answer) != nil) {
		return 0
	}
	return response.StatusCode
}

// ready is whether a box has caught up and, if it is a voter, has its vote.
func (n *network) ready(b *box) bool {
	var metrics string
	return n.ask(b, "GET", "/readyz", nil, nil) == 200 &&
		(b.Ordinary || n.ask(b, "GET", "/metrics", nil, &metrics) == 200 && !strings.Contains(metrics, "ledger_vote_withheld 1"))
}

// voters gives the leader first. It is only for choosing victims, so any trusted boxes will do if the status can't be read.
func (n *network) voters() []*box {
	trusted := n.where(func(b *box) bool { return !b.Ordinary })
	var status struct {
		Leader string
		Voters []string
	}
	n.ask(trusted[0], "GET", "/v1/status?site="+trusted[0].Site, nil, &status)
	voters := append(n.where(func(b *box) bool { return b.Name == status.Leader }),
		n.where(func(b *box) bool { return b.Name != status.Leader && slices.Contains(status.Voters, b.Name) })...)
	if len(voters) < 3 {
		return trusted[:min(5, len(trusted))]
	}
	return voters
}

// where leaves out the boxes that have been retired.
func (n *network) where(test func(*box) bool) (boxes []*box) {
	for _, b := range n.Boxes {
		if !b.retired.Load() && test(b) {
			boxes = append(boxes, b)
		}
	}
	return boxes
}

func (n *network) in(sites ...string) []*box {
	return n.where(func(b *box) bool { return slices.Contains(sites, b.Site) })
}

func until(limit time.Duration, done func() bool) bool {
	for deadline, pause := time.Now().Add(limit), 20*time.Millisecond; !done(); pause = min(2*pause, 500*time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(pause)
	}
	return true
}

// each does something to all the items, at most so many at once.
func each[T any](items []T, atOnce int, do func(T)) {
	var all sync.WaitGroup
	room := make(chan struct{}, max(1, atOnce))
	for _, item := range items {
		room <- struct{}{}
		all.Go(func() {
			do(item)
			<-room
		})
	}
	all.Wait()
}
