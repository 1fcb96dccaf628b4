package figures

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/history"
)

// A Part is the reads of one class or age. It needs only the columns of history.csv.gz.
type Part struct {
	Name   string `json:"name"`
	Reads  int    `json:"reads"`
	Failed int    `json:"failed"`
	// Unscored gets are not among the Reads. A slow publish makes more of them, since its readers get a 404.
	Unscored int   `json:"unscored"`
	Stale    int   `json:"stale"`
	StaleFor Times `json:"stale_ms"`
	Wait     Waits `json:"wait_ms"`
}

// A Class is the reads of one bucket's objects with one extension, such as "live/*.m3u8".
type Class struct {
	Part
	Ages []Part `json:"by_age"`
}

// LargestClasses is as many of the classes as a table can show.
func (f Figures) LargestClasses() (parts []Part) {
	const classesShown = 12
	for _, class := range f.Classes[:min(classesShown, len(f.Classes))] {
		parts = append(parts, class.Part)
	}
	return parts
}

// A cohort is the reads of one class at one age.
type cohort struct {
	class string
	age   age
}

type cohortTally struct {
	waits, staleFor samples
	unscored        int
}

// classOf takes only a short ending that begins with a letter for an extension, so that a hash or a serial number after
// a dot doesn't make each object a class.
func classOf(object string) string {
	const longestExtension = len(".woff2")
	bucket, key, _ := strings.Cut(object, "/")
	extension := strings.ToLower(path.Ext(key))
	if len(extension) < 2 || len(extension) > longestExtension || extension[1] < 'a' || extension[1] > 'z' {
		extension = ""
	}
	return bucket + "/*" + extension
}

func (t *tally) addToCohort(get history.Row, published acks) {
	key := cohort{class: classOf(get.Object), age: published.ageAt(get.Due)}
	reads := t.cohorts[key]
	if reads == nil {
		reads = new(cohortTally)
		t.cohorts[key] = reads
	}
	if get.Outcome == history.Unscored {
		reads.unscored++
		return
	}
	reads.waits.add(get.Wait, get.Outcome == history.OK)
	if since, stale := published.staleFor(get.Version, get.Due); stale && get.Outcome == history.OK {
		reads.staleFor.add(since, true)
	}
}

// joinedTo adds these reads to those of other machines, which may be nil.
func (t *cohortTally) joinedTo(others *cohortTally) *cohortTally {
	if others == nil {
		return t
	}
	others.waits.addAll(&t.waits)
	others.staleFor.addAll(&t.staleFor)
	others.unscored += t.unscored
	return others
}

// byAge is the cohorts that make up each age.
type byAge map[age][]*cohortTally

// addCohorts works out the staleness, and divides the reads. The class with the most reads comes first.
func (f *Figures) addCohorts(tallies []*tally) {
	all := byAge{}
	classes := map[string]byAge{}
	for _, t := range tallies {
		for key, reads := range t.cohorts {
			if classes[key.class] == nil {
				classes[key.class] = byAge{}
			}
			classes[key.class][key.age] = append(classes[key.class][key.age], reads)
			all[key.age] = append(all[key.age], reads)
		}
	}
	whole := all.whole("")
	f.Stale = whole.Stale
	f.StaleFor = whole.StaleFor
	f.Ages = all.parts()
	f.Classes = []Class{}
	for name, class := range classes {
		f.Classes = append(f.Classes, Class{Part: class.whole(name), Ages: class.parts()})
	}
	slices.SortFunc(f.Classes, func(a, b Class) int { return cmp.Or(b.Reads-a.Reads, strings.Compare(a.Name, b.Name)) })
}

func (b byAge) whole(name string) Part {
	return newPart(name, slices.Concat(slices.Collect(maps.Values(b))...))
}

// parts has the youngest first.
func (b byAge) parts() []Part {
	parts := []Part{}
	for _, age := range slices.Sorted(maps.Keys(b)) {
		parts = append(parts, newPart(age.String(), b[age]))
	}
	return parts
}

func newPart(name string, cohorts []*cohortTally) Part {
	p := Part{Name: name}
	var waits, staleFor union
	for _, reads := range cohorts {
		waits = append(waits, &reads.waits)
		staleFor = append(staleFor, &reads.staleFor)
		p.Unscored += reads.unscored
	}
	p.Reads, p.Failed = waits.counts()
	p.Stale, _ = staleFor.counts()
	p.Wait = waits.waits()
	p.StaleFor = staleFor.times()
	return p
}
