package usage

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// gatherTimeout leaves a command time for its answer, however many sites are silent.
	gatherTimeout = 22 * time.Second
	// groupTimeout allows for a cold connection, mateTimeout and a thin uplink.
	groupTimeout = 8 * time.Second
	// groupsAtOnce bounds the connections that are being opened.
	groupsAtOnce = 64
	// suspectsTried is how many of a group must fail before those that the mesh suspects are given up. It may not know of a heal yet.
	suspectsTried = 1
	// All the boxes' names take at most allNamesBytes, so in a network of thousands each box gives fewer.
	allNamesBytes = 16 << 20
)

// A Query chooses reads: those of so many whole hours and of the one that is running, at one site or all, of one bucket or all.
type Query struct {
	Hours  int
	Site   roster.Site
	Bucket string
}

// Totals are the sums of the summaries that a Query has drawn.
type Totals struct {
	question question
	members  []roster.Member

	mu      sync.Mutex
	counted map[roster.Box]bool
	hours   []figures
	sites   table
	sheet   sheet
}

// Gather asks every box on the roster, or in the query's site.
func (r *Reporter) Gather(ctx context.Context, query Query) (*Totals, error) {
	members, err := r.choose(query)
	if err != nil {
		return nil, err
	}
	select {
	case r.gathering <- struct{}{}:
		defer func() { <-r.gathering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	q := question{
		Nonce:      rand.Text(),
		From:       hourOf(r.cfg.Meter.now()) - hour(query.Hours),
		Hours:      query.Hours + 1,
		Bucket:     query.Bucket,
		NamesBytes: min(keptNamesBytes, allNamesBytes/len(members)),
	}
	t := &Totals{question: q, members: members, counted: map[roster.Box]bool{}, hours: make([]figures, q.Hours), sites: table{}, sheet: newSheet()}
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	for _, group := range r.groups(members) {
		asking.Go(func() error {
			r.askGroup(ctx, t, group)
			return nil
		})
	}
	return t, asking.Wait()
}

func (r *Reporter) choose(query Query) ([]roster.Member, error) {
	if query.Hours < 1 || query.Hours > MaxHours {
		return nil, object.Refuse(object.Malformed, "boxes keep a week of figures, so ask for 1 to %d hours", MaxHours)
	}
	if err := object.CheckBucket(query.Bucket); query.Bucket != "" && err != nil {
		return nil, err
	}
	all := r.cfg.Roster()
	switch {
	case len(all.Members()) == 0:
		return nil, object.Refuse(object.NotNow, "this box has yet to learn of any box")
	case query.Site == "":
		return all.Members(), nil
	case len(all.In(query.Site)) == 0:
		return nil, object.Refuse(object.NotFound, "there is no site %q; see: tidewater status", query.Site)
	}
	return all.In(query.Site), nil
}

// groups cuts each site into groups. Boxes that are connected come first in theirs, and groups that seem silent come last of all.
func (r *Reporter) groups(members []roster.Member) (groups [][]roster.Member) {
	rank := map[roster.Box]int{}
	for _, m := range members {
		switch link := r.cfg.Net.Link(m.Box); {
		case link.Suspect:
			rank[m.Box] = 1
		case link.Warm:
			rank[m.Box] = -1
		}
	}
	byRank := func(a, b roster.Member) int { return cmp.Compare(rank[a.Box], rank[b.Box]) }
	chosen := roster.New(members)
	for _, site := range chosen.Sites() {
		for group := range slices.Chunk(chosen.In(site), groupBoxes) {
			groups = append(groups, slices.SortedStableFunc(slices.Values(group), byRank))
		}
	}
	slices.SortStableFunc(groups, func(a, b []roster.Member) int { return byRank(a[0], b[0]) })
	return groups
}

// askGroup has one box answer for its group. If that leaves some out, or forges them, the first of those is asked for the rest, and so on.
func (r *Reporter) askGroup(ctx context.Context, t *Totals, group []roster.Member) {
	failures := 0
	for i, delegate := range group {
		isHopeless := failures >= suspectsTried && r.cfg.Net.Link(delegate.Box).Suspect
		if t.has(delegate) || isHopeless || ctx.Err() != nil {
			continue
		}
		// Those that this box could not reach are among them, since a site-mate may.
		missing := slices.DeleteFunc(slices.Concat(group[i:], group[:i]), t.has)
		answers := r.askDelegate(ctx, t.question, missing)
		for j, answer := range answers[:min(len(answers), len(missing))] {
			if s, ok := r.open(t.question, missing[j], answer); ok {
				t.add(missing[j], s)
			}
		}
		if !t.has(delegate) {
			failures++
		}
	}
}

// askDelegate puts the question to the first of some boxes, for them all.
func (r *Reporter) askDelegate(ctx context.Context, q question, members []roster.Member) []signedSummary {
	ask := groupQuestion{Question: q}
	for _, m := range members {
		ask.Boxes = append(ask.Boxes, m.Box)
	}
	ctx, cancel := context.WithTimeout(ctx, groupTimeout)
	defer cancel()
	ctx, stop := peer.WhileAlive(ctx, r.cfg.Net, ask.Boxes[0])
	defer stop()
	answers, _ := wire.Ask[[]signedSummary](ctx, r.cfg.Net, ask.Boxes[0], peer.KindSiteUsage, peer.Bulk, ask) // the report names those with none
	return answers
}

// open gives a summary that a box has signed for this question, and that could be true.
func (r *Reporter) open(q question, box roster.Member, answer signedSummary) (summary, bool) {
	if answer.isTooLarge() || !r.cfg.Signer.VerifyBox(box, statement(q, answer.Summary), answer.Signature) {
		return summary{}, false
	}
	s, err := wire.Decode[summary](answer.Summary)
	isImpossible := func(f figures) bool { return !f.isPossible() }
	if err != nil || len(s.Hours) != q.Hours || slices.ContainsFunc(s.Hours, isImpossible) || isImpossible(sumOf(s.Hours)) {
		return summary{}, false
	}
	maps.DeleteFunc(s.Sheet.Buckets, func(bucket string, f figures) bool {
		return isImpossible(f) || bucket != tally.OtherBucket && object.CheckBucket(bucket) != nil
	})
	maps.DeleteFunc(s.Sheet.Names, func(name string, f figures) bool {
		return isImpossible(f) || object.CheckStoredName(object.Name(name)) != nil
	})
	s.Sheet.Names = busiestNames(s.Sheet.Names, q.NamesBytes) // or its names could crowd out all others'
	return s, len(s.Sheet.Buckets) <= tally.MaxBuckets+1
}

func sumOf(all []figures) (sum figures) {
	for _, f := range all {
		sum.add(f)
	}
	return sum
}

func (t *Totals) has(m roster.Member) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counted[m.Box]
}

func (t *Totals) add(m roster.Member, s summary) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counted[m.Box] = true
	for i, f := range s.Hours {
		t.hours[i].add(f)
	}
	t.sites.add(string(m.Site), sumOf(s.Hours))
	t.sheet.add(s.Sheet)
	t.sheet = t.sheet.bounded()
}
