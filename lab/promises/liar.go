//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// clockStopsAfter is long enough for a stolen box to start, and to win its followers back.
	clockStopsAfter = 12 * time.Second
	// lieTime is how long it then lies: twice what it may gain, and less than repair's grace.
	lieTime = 2 * fooledFor * time.Second
	// revivedName is deleted before the lie, and published during it. A deletion can be served with no copy in reach.
	revivedName = plainBucket + "/revived"
)

// lieAboutFreshness steals an ordinary box that others follow the ledger through, and stops its clock. Its lease then never ends,
// so it goes on telling them that there is no news, in the boxes' own protocol. They are cut off with it, while names are published.
func (t *trial) lieAboutFreshness(d dice) {
	var observer token
	t.net.ask(t.writerBox(d), "POST", "/v1/tokens", map[string]any{"role": "observer"}, &observer)
	t.do(t.put(revivedName, d), t.writerBox(d), extras{})
	t.do(&Op{Kind: "delete", Name: revivedName}, t.writerBox(d), extras{})
	stolen := t.findOrdinaryParent(d, observer.Token)
	if stolen == nil || t.skewedBinary == "" {
		fmt.Println("NOT CHECKED: a thief who says that there is no news. No box follows an ordinary one, or no clock can be stopped.")
		return
	}
	t.net.kill(stolen)
	thief, err := t.startThief(stolen)
	if err != nil {
		abort(err)
	}
	defer thief.Wait()
	defer thief.Process.Kill()
	time.Sleep(clockStopsAfter)
	victims := t.followers(observer.Token)[stolen]
	if len(victims) == 0 {
		fmt.Println("NOT CHECKED: a thief who says that there is no news. It won no follower.")
		return
	}
	sites := []string{stolen.Site}
	for _, b := range victims {
		sites = append(sites, b.Site)
	}
	sites = slices.Compact(slices.Sorted(slices.Values(sites)))
	began := t.rec.now()
	t.net.cut(sites...)
	t.publishAndAsk(d, victims, t.runningTrusted(t.net.in(sites...)...))
	t.net.fault(Fault{Kind: "lie", Box: stolen.Name, Sites: sites, T0: began})

	own := &Op{Kind: "get", Name: revivedName} // which is not recorded, since a thief may lie to its own riders
	t.send(own, stolen, extras{})
	if own.Status != 404 || own.Stale {
		fmt.Println("NOT CHECKED: a thief who says that there is no news. It did not take itself for fresh.")
	}
}

// findOrdinaryParent gives the ordinary box that the most others follow. A small network has one only once a site's trusted box is dead.
func (t *trial) findOrdinaryParent(d dice, observer string) (parent *box) {
	isFound := func() bool {
		followers := t.followers(observer)
		for _, b := range t.net.where(func(b *box) bool { return b.Ordinary }) {
			if len(followers[b]) > len(followers[parent]) {
				parent = b
			}
		}
		return parent != nil
	}
	if !until(time.Second, isFound) {
		t.net.kill(pick(d, t.runningTrusted(t.net.voters()[0])))
		until(visibleIn*time.Second, isFound)
	}
	return parent
}

// followers gives the running boxes by the one that each says it follows.
func (t *trial) followers(observer string) map[*box][]*box {
	var mu sync.Mutex
	followers := map[*box][]*box{}
	asker := network{Token: observer}
	t.all(t.net.where(func(b *box) bool { return b.up.Load() }), func(b *box) {
		var status struct{ Following string }
		asker.ask(&box{AdminURL: b.AdminURL}, "GET", "/v1/status?site="+b.Site, nil, &status)
		mu.Lock()
		defer mu.Unlock()
		for _, parent := range t.net.where(func(b *box) bool { return b.Name == status.Following }) {
			followers[parent] = append(followers[parent], b)
		}
	})
	return followers
}

// startThief runs a box that is down on copies of its folders, so that the box itself comes back with nothing that a wrong clock wrote.
func (t *trial) startThief(b *box) (*exec.Cmd, error) {
	argv := slices.Clone(b.Argv)
	for _, flag := range []string{"--credentials", "--data"} {
		loot := filepath.Join(t.scratch, "loot"+flag)
		if out, err := exec.Command("cp", "-a", b.flag(flag), loot).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("copying a stolen box's folder: %w: %s", err, out)
		}
		argv[slices.Index(argv, flag)+1] = loot
	}
	thief := exec.Command(t.skewedBinary, argv[1:]...)
	thief.Env = append(os.Environ(), fmt.Sprint("STOPS_AFTER_S=", clockStopsAfter.Seconds()))
	thief.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return thief, thief.Start()
}

// publishAndAsk replaces two names and publishes a new one, and asks the victims for them until the lie is over.
func (t *trial) publishAndAsk(d dice, victims, publishers []*box) {
	names := []string{hotNames[0], revivedName, fmt.Sprint("main/new/", t.serial.Add(1))}
	for _, name := range names {
		until(resumedIn, func() bool { return t.do(t.put(name, d), pick(d, publishers), extras{}).acked() })
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	for ends := time.Now().Add(lieTime); time.Now().Before(ends); time.Sleep(readPause) {
		op := &Op{Kind: "get", Name: pick(d, names)}
		b := pick(d, victims)
		reads.Go(func() { t.do(op, b, extras{}) })
	}
}
