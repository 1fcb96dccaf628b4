package custodytest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// BeginKeeping has the trusted boxes keep copies from now on. Until then they keep and hold nothing, so that custody's other tests see only the floor.
func (l *Log) BeginKeeping() { l.keeps.Store(true) }

// wireTrustedHolder gives a box's repairer its trusted holder and its census, as package box does.
func (b *Box) wireTrustedHolder(cfg *repair.Config, disk store.Disk, budget *store.Budget) {
	if b.Net.Self().Trusted {
		b.Shelf = keep.OpenShelf(disk, budget)
	}
	b.Budget = budget
	pull := cfg.Pull
	counts := census.New(census.Config{Net: b.Net, Ledger: b.view, Floor: b.Floor})
	cfg.Census = counts
	b.Census = counts
	b.TrustedHolder = keep.New(keep.Config{
		Net:    b.Net,
		Ledger: trustedHoldersView{view: b.view, alone: roster.New([]roster.Member{b.Net.Self()})},
		Floor:  b.Floor,
		Disk:   disk,
		Shelf:  b.Shelf,
		Census: counts,
		Pull: func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error {
			return pull(ctx, rec, slices.Concat(from, rec.Holders), urgent, w)
		},
		Rebuild:     func(ctx context.Context, rec object.Record) error { return b.Repairer.Rebuild(ctx, rec) },
		IsLettingGo: func(v object.Version) bool { return b.Repairer.IsLettingGo(v) },
	})
	cfg.TrustedHolders = dormantTrustedHolder{TrustedHolder: b.TrustedHolder, box: b}
}

// A dormantTrustedHolder holds nothing until keeping begins.
type dormantTrustedHolder struct {
	*keep.TrustedHolder
	box *Box
}

func (k dormantTrustedHolder) Discard(was object.Record, wasSeen bool) error {
	if !k.box.view.log.keeps.Load() {
		return k.box.Floor.Remove(was.Upload)
	}
	return k.TrustedHolder.Discard(was, wasSeen)
}

// A trustedHoldersView has a time of its own, and no other box until keeping begins.
type trustedHoldersView struct {
	*view
	alone *roster.Roster
}

func (v trustedHoldersView) Roster() *roster.Roster {
	if !v.log.keeps.Load() {
		return v.alone
	}
	return v.view.Roster()
}

func (v trustedHoldersView) Age(rec object.Record) time.Duration {
	return time.Since(time.UnixMilli(rec.ElapsedMs)) + time.Duration(v.log.skipped.Load())
}

// AllowUnkept gives every bucket that setting.
func (l *Log) AllowUnkept() { l.allowsUnkept.Store(true) }

// SetOrigin gives every bucket an origin or, if that is empty, takes it away.
func (l *Log) SetOrigin(url string) { l.origin.Store(url) }

func (v trustedHoldersView) Bucket(string) object.Bucket {
	origin, _ := v.log.origin.Load().(string)
	return object.Bucket{AllowUnkept: v.log.allowsUnkept.Load(), Origin: origin}
}

// Skip moves the ledger's time on, as trusted holders see it.
func (l *Log) Skip(d time.Duration) { l.skipped.Add(int64(d)) }

func (v trustedHoldersView) ReplaceHolders(ctx context.Context, rec object.Record, off []roster.Box) error {
	set, _ := v.Copyset(rec.Copyset)
	return v.ChangeCustody(ctx, object.CustodyChange{Assignments: []object.Assignment{set.TakeOver(rec.Version, v.net.Self().Box, off)}})
}

// Erase erases a version, by a publisher's hand or by a rule.
func (l *Log) Erase(rec object.Record, byRule bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	l.changes = append(l.changes, ledger.Change{Record: present, Erased: true, ByRule: byRule})
}

// Keeping lists the boxes, running or not, whose disks have the version's exact bytes as a kept copy, synced.
func (n *Network) Keeping(rec object.Record) (boxes []roster.Box) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, b := range n.boxes {
		content, ok := b.Disk.Durable(fmt.Sprintf("kept/%x", rec.Upload))
		if ok && bytes.Equal(content, n.contents[rec.Name]) {
			boxes = append(boxes, name)
		}
	}
	slices.Sort(boxes)
	return boxes
}

// PublishKept publishes through a box's trusted holder, as a frontend does.
func (n *Network) PublishKept(through roster.Box, u api.Upload) (object.Record, error) {
	b := n.Box(through)
	return b.TrustedHolder.Publisher(b.Publisher).Publish(b.Net.Context(), u)
}

// AnnounceErasure tells one box of an erasure ahead of its entry, as the leader does when that box's disk is full.
func (n *Network) AnnounceErasure(name roster.Box, rec object.Record) {
	for _, watch := range n.Box(name).view.watchers {
		watch(ledger.Change{Record: rec, Erased: true, ByRule: true, IsCauseUnknown: true})
	}
}

func (v trustedHoldersView) Set(_ context.Context, key string, value []byte) error {
	switch {
	case !v.HasLeader():
		return object.Refuse(object.NotNow, "there is no leader")
	case value == nil:
		v.log.settings.Delete(key)
	default:
		v.log.settings.Store(key, value)
	}
	return nil
}

func (v trustedHoldersView) Settings(prefix string) map[string][]byte {
	found := map[string][]byte{}
	for key, value := range v.log.settings.Range {
		if strings.HasPrefix(key.(string), prefix) {
			found[key.(string)] = value.([]byte)
		}
	}
	return found
}
