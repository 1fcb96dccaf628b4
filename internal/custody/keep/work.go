package keep

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Each version has one trusted holder in charge: the first in reach that follows the ledger, in the version's own order. That one sees that it has its two copies, and counts it
// if it has not. A box lets go only of its own copy.

const (
	// batch is how many versions one survey is about, when there is work to do on them.
	batch = 256
	// maxWorking is how many versions a trusted holder works on at once. That is a few hundred small copies a second over the longest link.
	maxWorking = 64
	// maxSoon bounds the versions that wait to be looked at. Beyond it they are left to a sweep.
	maxSoon = 1 << 16
	// settleDelay lets the publisher finish the first copy, or a move end, before anyone looks.
	settleDelay = 500 * time.Millisecond
	// restPerQuestion spaces the surveys that are not full, so that each holder puts about ten questions a second, however many there are.
	restPerQuestion = 100 * time.Millisecond
	// maxExamined bounds the search for a task that can be done, among the many for which there may be no room.
	maxExamined = 4096
	// A task that fails is tried again after firstBackoff, which doubles up to maxDoublings times.
	firstBackoff = 5 * time.Second
	maxDoublings = 7
	// countAfter is how long a version may wait for its second copy before it counts as unkept, unless that has already failed.
	countAfter = 30 * time.Second
)

// A cause is why a version is to be looked at.
type cause uint8

const (
	changed       cause = iota // a silent trusted holder may have it
	justPublished              // no silent trusted holder has
	retried                    // it was found short while every trusted holder could be seen, or had been given up
)

type lookout struct {
	cause
	at time.Time
}

// A task is a version that was last seen to need a copy made, or this box's let go.
type task struct {
	size int64
	// sites is how many have a copy that counts, and site is the one that has, if there is only one.
	sites int
	site  roster.Site
	since time.Time
	next  time.Time
	// failures counts the tries that have left it as it was, or could not be made for want of room.
	failures int
	busy     bool
}

type work struct {
	mu    sync.Mutex
	soon  map[object.Version]lookout
	tasks map[object.Version]*task
}

func (w *work) init() {
	w.soon = map[object.Version]lookout{}
	w.tasks = map[object.Version]*task{}
}

func (w *work) forget(v object.Version) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.tasks, v)
}

func (w *work) count() (unkept, bare int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	long := time.Now().Add(-countAfter)
	for _, t := range w.tasks {
		if t.sites == custody.KeptSites || t.failures == 0 && t.since.After(long) {
			continue
		}
		unkept++
		if t.sites == 0 {
			bare++
		}
	}
	return unkept, bare
}

// note records what a survey has shown of a version.
func (w *work) note(rec object.Record, counted []roster.Member) *task {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.tasks[rec.Version]
	if t == nil {
		t = &task{size: rec.Size, since: time.Now()}
		w.tasks[rec.Version] = t
	}
	t.setCounted(counted)
	return t
}

func (t *task) setCounted(counted []roster.Member) {
	t.sites = len(counted)
	t.site = ""
	if len(counted) == 1 {
		t.site = counted[0].Site
	}
}

func (w *work) edit(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (k *TrustedHolder) lookSoon(v object.Version, why cause) {
	k.work.edit(func() {
		earlier := k.work.soon[v]
		if len(k.work.soon) < maxSoon {
			k.work.soon[v] = lookout{cause: max(why, earlier.cause), at: time.Now().Add(settleDelay)}
		} else {
			k.needsSweep.Store(true)
		}
	})
}

// due takes a batch of versions: first those that have just changed, and then any tasks for which there is room.
func (k *TrustedHolder) due() map[object.Version]cause {
	roomIn := map[roster.Site]int64{}
	for _, m := range k.inReach() {
		roomIn[m.Site] = max(roomIn[m.Site], k.roomAt(m.Box))
	}
	hasRoom := func(t *task) bool {
		for site, room := range roomIn {
			if site != t.site && room >= k.shelf.budget.Footprint(t.size) {
				return true
			}
		}
		return t.sites == custody.KeptSites
	}
	due := map[object.Version]cause{}
	now := time.Now()
	k.work.mu.Lock()
	defer k.work.mu.Unlock()
	for v, l := range k.work.soon {
		if len(due) == batch {
			return due
		}
		if !now.Before(l.at) {
			due[v] = l.cause
			delete(k.work.soon, v)
		}
	}
	examined := 0
	for v, t := range k.work.tasks {
		examined++
		switch {
		case examined > maxExamined || len(due) >= batch:
			return due
		case t.busy || now.Before(t.next):
		case hasRoom(t):
			due[v] = retried
		default:
			t.failures = max(t.failures, 1)
		}
	}
	return due
}

// workOn has copies made and let go, for as long as there are any.
func (k *TrustedHolder) workOn(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	slots := make(chan struct{}, maxWorking)
	gathered := gathering{causes: map[object.Version]cause{}}
	for k.awaitActive(ctx) {
		for more := true; more && ctx.Err() == nil; {
			due := k.due()
			more = len(due) == batch
			published := gathered.keepAllButNew(k.concerns(k.lookUp(maps.Keys(due)), due), due)
			jobs := k.surveyTasks(ctx, published, due)
			if causes := gathered.take(len(k.membership().trustedHolders)); causes != nil {
				jobs = append(jobs, k.examine(ctx, k.lookUp(maps.Keys(causes)), causes)...)
			}
			for _, j := range jobs {
				if k.begin(j) {
					slots <- struct{}{}
					workers.Go(func() {
						defer func() { <-slots }()
						k.carryOut(ctx, j)
					})
				}
			}
		}
	}
}

// A gathering is versions that wait to share a survey of every trusted holder. In a large network
// some version moves in every tick, and a survey for each would be all asking all, all the time.
type gathering struct {
	causes map[object.Version]cause
	next   time.Time
}

// keepAllButNew adds versions, and returns those that have just been published: few need be asked about those.
func (g *gathering) keepAllButNew(records []object.Record, causes map[object.Version]cause) (published []object.Record) {
	for _, rec := range records {
		if why := causes[rec.Version]; why == justPublished {
			published = append(published, rec)
		} else {
			g.causes[rec.Version] = max(why, g.causes[rec.Version])
		}
	}
	return published
}

// take gives the versions if they fill a batch or have had their time, and otherwise nil.
func (g *gathering) take(trustedHolders int) map[object.Version]cause {
	if len(g.causes) == 0 || len(g.causes) < batch && time.Now().Before(g.next) {
		return nil
	}
	taken := g.causes
	g.causes = map[object.Version]cause{}
	g.next = time.Now().Add(time.Duration(trustedHolders)*restPerQuestion - tick)
	return taken
}

func (k *TrustedHolder) lookUp(versions iter.Seq[object.Version]) (records []object.Record) {
	for v := range versions {
		rec, found := k.cfg.Ledger.Lookup(v)
		if found {
			records = append(records, rec)
		} else {
			k.work.forget(v)
		}
	}
	return records
}

// A job is a task, with the survey that it rests on.
type job struct {
	*task
	rec object.Record
	// have are all the trusted boxes with a copy, and counted those of them that should stay.
	have, counted []roster.Member
}

// examine surveys those of some versions that concern this box, and brings their tasks up to date.
func (k *TrustedHolder) examine(ctx context.Context, records []object.Record, causes map[object.Version]cause) []job {
	return k.surveyTasks(ctx, k.concerns(records, causes), causes)
}

// isInCharge reports whether this box is the one among those at work to see to a version's copies.
func (k *TrustedHolder) isInCharge(rec object.Record, atWork []roster.Member) bool {
	isFirst := custody.RanksFirst(k.self.Box, atWork, rec.Version)
	return isFirst && k.isNeeded() && custody.IsExposed(rec, k.cfg.Ledger.Roster())
}

// concerns keeps those of some versions that this box is in charge of, or may have a surplus copy
// of. It forgets the tasks of the rest.
func (k *TrustedHolder) concerns(records []object.Record, causes map[object.Version]cause) []object.Record {
	k.labelCopies(records)
	atWork := k.atWork()
	return slices.DeleteFunc(records, func(rec object.Record) bool {
		_, isKeptHere := k.shelf.look(rec.Upload)
		mayBeSurplus := isKeptHere && causes[rec.Version] != justPublished
		if mayBeSurplus || k.isInCharge(rec, atWork) {
			return false
		}
		k.work.forget(rec.Version)
		return true
	})
}

// surveyTasks brings the tasks of some versions that concern this box up to date.
func (k *TrustedHolder) surveyTasks(ctx context.Context, records []object.Record, causes map[object.Version]cause) (jobs []job) {
	if len(records) == 0 {
		return nil
	}
	atWork := k.atWork()
	survey := k.surveyNew
	if slices.ContainsFunc(records, func(rec object.Record) bool { return causes[rec.Version] != justPublished }) {
		survey = k.surveyAll
	}
	found := survey(ctx, records)
	isUnsure := k.isUnsure()
	for i, rec := range records {
		j := job{rec: rec, have: slices.Concat(found[i].floor, custody.RankTrustedHolders(found[i].kept, rec.Version))}
		j.counted = custody.Counted(j.have)
		isShort := len(j.counted) < custody.KeptSites
		switch {
		case isShort && isUnsure && causes[rec.Version] == changed:
			k.needsSweep.Store(true)
		case isShort && k.isInCharge(rec, atWork), !isShort && k.isSurplus(rec, j.counted):
			j.task = k.work.note(rec, j.counted)
			jobs = append(jobs, j)
		default:
			k.work.forget(rec.Version)
		}
	}
	return jobs
}

// isSurplus reports whether this box has a kept copy that the counted boxes can do without.
func (k *TrustedHolder) isSurplus(rec object.Record, counted []roster.Member) bool {
	_, isKeptHere := k.shelf.look(rec.Upload)
	return isKeptHere && (k.cfg.Floor.Has(rec) || !slices.Contains(custody.Boxes(counted), k.self.Box))
}

// begin reports whether a job is not already under way.
func (k *TrustedHolder) begin(j job) (isFree bool) {
	k.work.edit(func() {
		isFree = !j.busy
		j.busy = true
	})
	return isFree
}

func (k *TrustedHolder) carryOut(ctx context.Context, j job) {
	var isDone bool
	if len(j.counted) == custody.KeptSites {
		isDone = k.letGo(ctx, j.rec, j.counted)
	} else {
		j.counted = k.fill(ctx, j.rec, j.have)
		isDone = len(j.counted) == custody.KeptSites
	}
	k.work.edit(func() {
		j.busy = false
		j.setCounted(j.counted)
		j.next = time.Now().Add(firstBackoff << min(j.failures, maxDoublings))
		j.failures++
		if isDone && k.work.tasks[j.rec.Version] == j.task {
			delete(k.work.tasks, j.rec.Version)
		}
	})
}
