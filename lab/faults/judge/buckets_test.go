package judge

import (
	"slices"
	"testing"
	"time"
)

// The visits of wellRun, in order.
const (
	oldPage = iota
	newPage
	newConfig
	rolledBack
	stranger
	customer
	freshSegment
	expiredSegment
	mirrored
)

// wellRun has two deploys and a rollback, a bucket that turns private at 30 s, a segment that expires, and a key from an origin.
func wellRun() Record {
	const (
		config  = "app/config.json"
		page    = "paid/page"
		segment = "stream/1.ts"
		key     = "mirror/a"
	)
	visit := func(name string, from float64, status int, version uint64, content int) Visit {
		return Visit{Read: Read{
			Client:  1,
			Memory:  Cookies,
			Name:    name,
			Box:     "s2-0",
			Span:    at(from, from+0.1),
			Status:  status,
			Version: version,
			Content: content,
		}}
	}
	r := Record{End: 200 * time.Second, Writes: []Write{
		{Kind: Put, Name: IndexName}, {Kind: Put, Name: config}, {Kind: Put, Name: IndexName}, {Kind: Put, Name: config},
		{Kind: Put, Name: page, Box: "s0-0", Span: at(1, 2), Status: 201, Version: 3},
		{Kind: Put, Name: page, Box: "s0-0", Span: at(32, 33), Status: 201, Version: 33},
		{Kind: Put, Name: segment, Box: "s0-0", Span: at(50, 51), Status: 201, Version: 50, Expires: true},
		{Kind: Put, Name: key, Span: Span{To: Forever}},
	}}
	for write := range r.Writes {
		r.Holdings = append(r.Holdings, held(write+1, "s0-0", 0), held(write+1, "s0-1", 0), held(write+1, "s1-0", 0))
	}
	r.Orders = []Order{
		{Files: map[string]int{IndexName: 1, config: 2}, Box: "s0-0", Span: at(1, 2), Release: 5},
		{Files: map[string]int{IndexName: 3, config: 4}, Box: "s0-0", Span: at(20, 21), Release: 20},
		{Box: "s0-0", Span: at(40, 41), Release: 40},
	}
	r.Passes = []Pass{
		{End: Write{Box: "s0-0", Span: at(30, 31)}, Closed: at(30, 31)},
		{End: Write{Span: Span{Forever, Forever}}, Closed: at(30, 31)},
	}
	r.Visits = []Visit{
		visit(IndexName, 15, 200, 5, 1), visit(IndexName, 22, 200, 20, 3), visit(config, 23, 200, 20, 4), visit(IndexName, 60, 200, 40, 1),
		visit(page, 61, 401, 0, 0), visit(page, 62, 200, 33, 6), visit(segment, 65, 200, 50, 7), visit(segment, 150, 404, 90, 0), visit(key, 160, 200, 99, 8),
	}
	r.Visits[stranger].Pass = 1
	r.Visits[customer].Pass = 2
	r.Visits[customer].CacheControl = "private, no-cache"
	v := &r.Visits[newPage]
	v.Accepts = "gzip"
	v.Encoding = "gzip"
	v.Vary = "Accept-Encoding"
	v.ETag = "20-gzip"
	r.Fetches = []Fetch{{Write: 8, At: 160 * time.Second}}
	return r
}

func TestEachPlantedViolationOfABucketsPromisesIsFound(t *testing.T) {
	answer := func(visit, status int, version uint64, content int) func(*Record) {
		return func(r *Record) {
			v := &r.Visits[visit]
			v.Status = status
			v.Version = version
			v.Content = content
		}
	}
	cut := func(plant func(*Record)) func(*Record) {
		return func(r *Record) {
			r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(25, 190)}}
			r.Visits[rolledBack].Stale = true
			plant(r)
		}
	}
	again := func(visit int, change func(*Visit)) func(*Record) {
		return func(r *Record) {
			v := r.Visits[visit]
			change(&v)
			r.Visits = slices.Insert(r.Visits, visit+1, v)
		}
	}
	// undated has a box refuse a good link, for want of the date, after some outages.
	undated := func(outages ...Outage) func(*Record) {
		return func(r *Record) {
			answer(customer, 503, 0, 0)(r)
			r.Visits[customer].Note = "this box has yet to learn the date"
			r.Visits[customer].Memory = Nothing
			r.Outages = outages
		}
	}
	brokeAt := func(t time.Duration) func(*Record) {
		return func(r *Record) {
			answer(mirrored, 502, 0, 0)(r)
			r.Fetches = []Fetch{{Write: 8, At: t * time.Second, Broken: true}}
		}
	}
	restart := func(t float64) Outage { return Outage{What: "kill", Box: "s2-0", Span: at(t, t+0.5)} }
	// uploads has a deployed file uploaded twice, and then some copies deleted.
	uploads := func(deleted ...Change) func(*Record) {
		return func(r *Record) {
			r.Writes[0].Status = 201
			for _, box := range []string{"s0-0", "s0-1", "s1-0"} {
				r.Changes = append(r.Changes, Change{Write: 1, Upload: "first", Box: box, Came: true}, Change{Write: 1, Upload: "second", Box: box, Came: true})
			}
			r.Changes = append(r.Changes, deleted...)
		}
	}
	gone := func(upload string) []Change {
		return []Change{{Write: 1, Upload: upload, Box: "s0-0"}, {Write: 1, Upload: upload, Box: "s0-1"}, {Write: 1, Upload: upload, Box: "s1-0"}}
	}
	plain := func(v *Visit) {
		v.Accepts = ""
		v.Encoding = ""
		v.ETag = "20"
	}
	for name, scene := range map[string]struct {
		want  Promise
		plant func(*Record)
	}{
		"nothing wrong": {"", func(*Record) {}},

		"a first try is collected": {"", uploads(gone("first")...)},
		"and then the file dips":   {Dipless, uploads(append(gone("first"), gone("second")[0])...)},
		"both tries are collected": {Dipless, uploads(append(gone("first"), gone("second")...)...)},
		"only a stray copy outlives the file": {Dipless, func(r *Record) {
			uploads(gone("second")...)(r)
			r.Changes = slices.DeleteFunc(r.Changes, func(c Change) bool { return c.Upload == "first" && c.Box != "s0-0" })
		}},

		"undated after a restart":           {Visible, undated(restart(51))},
		"undated with no restart":           {Visible, undated()},
		"undated though it has heard since": {Visible, undated(restart(17))},

		"a file of another release":   {Atomic, answer(newConfig, 200, 20, 2)},
		"a release that lacks a name": {Atomic, answer(newConfig, 404, 0, 0)},
		"an abandoned deploy is read": {Atomic, func(r *Record) {
			r.Orders[1].Release = 0
			r.Orders[1].Abandoned = true
		}},
		"a killed deploy is read whole":   {"", func(r *Record) { r.Orders[1].Release = 0 }},
		"a rollback in doubt":             {"", func(r *Record) { r.Orders[2].Release = 0 }},
		"a rollback to the wrong release": {Atomic, answer(rolledBack, 200, 40, 3)},
		"an order that takes effect twice": {Atomic, again(rolledBack, func(v *Visit) {
			v.Version = 41
			v.Content = 3
		})},
		"a new page with an old file": {Unmixed, answer(newConfig, 200, 5, 2)},
		"the same, with no cookies": {"", func(r *Record) {
			answer(newConfig, 200, 5, 2)(r)
			r.Visits[newPage].Memory = Nothing
		}},
		"a release that is late":        {Visible, answer(rolledBack, 503, 0, 0)},
		"bytes that decode to nobody's": {Exact, answer(newPage, 200, 20, Foreign)},
		"two forms, told apart":         {"", again(newPage, plain)},
		"two forms with one ETag": {Compressed, again(newPage, func(v *Visit) {
			plain(v)
			v.ETag = "20-gzip"
		})},
		"a form that was not accepted": {Compressed, func(r *Record) { r.Visits[newPage].Accepts = "br" }},
		"a range of a compressed form": {Compressed, func(r *Record) { r.Visits[newPage].Range = "bytes=0-99" }},
		"no Vary":                      {Compressed, func(r *Record) { r.Visits[newPage].Vary = "" }},
		"plain for no reason": {Compressed, again(newPage, func(v *Visit) {
			v.Encoding = ""
			v.ETag = "20"
		})},
		"what was public, once it is not":   {Private, answer(stranger, 200, 3, 5)},
		"the same, behind a cut":            {"", cut(answer(stranger, 200, 3, 5))},
		"a secret, even behind a cut":       {Private, cut(answer(stranger, 200, 33, 6))},
		"a secret's number, by a HEAD":      {Private, cut(answer(stranger, 200, 33, 0))},
		"a stranger is told of no such key": {Private, answer(stranger, 404, 0, 0)},
		"a good link is denied in a cut":    {Private, cut(answer(customer, 403, 0, 0))},
		"a secret for shared caches":        {Private, func(r *Record) { r.Visits[customer].CacheControl = "no-cache" }},
		"expired early, even in a cut":      {Expiry, cut(answer(freshSegment, 404, 60, 0))},
		"never expired":                     {Expiry, answer(expiredSegment, 200, 50, 7)},
		"not expired behind a cut":          {"", cut(answer(expiredSegment, 200, 50, 7))},
		"a 404 for what the origin has":     {Origin, cut(answer(mirrored, 404, 0, 0))},
		"an origin refused for no reason":   {Origin, answer(mirrored, 503, 0, 0)},
		"an origin has just broken off":     {"", brokeAt(155)},
		"it broke off long ago":             {Origin, brokeAt(145)},
		"fetched twice":                     {Origin, func(r *Record) { r.Fetches = append(r.Fetches, r.Fetches...) }},
		"a fetch replaces a publish": {Origin, func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Put, Name: "mirror/a", Box: "s0-0", Span: at(159, 161), Status: 201, Version: 98})
		}},
	} {
		record := wellRun()
		scene.plant(&record)
		violations := Judge(record).Violations
		if found := slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == scene.want }); !found && (scene.want != "" || violations != nil) {
			t.Errorf("%s: want %q, got %v", name, scene.want, violations)
		}
	}
}
