package session

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"harborline.example/tidewater/internal/api"
)

// Of two answers that set one cookie, a client keeps whichever comes last, and a browser has many on their way at once. So what
// an answer shows goes in a small cookie of its own, a part, which is named by the hash of its value: no answer can replace it with
// less. An answer ends parts only as it sets their union. So in whatever order answers come, a jar never forgets.
//
// Beside the parts there is the whole, under a fixed name, which every answer with news overwrites. It is all that
// a client needs if it sends one request at a time, so it serves those that keep only one cookie, and older boxes.
//
// curl's jar is held to the same rules. It only needs its parts ended in another way, and kept fewer: see curl.go.

const (
	// CookiePrefix begins the name of every network's cookies.
	CookiePrefix = "tidewater-"
	// yearSeconds is how long a cookie lasts.
	yearSeconds = "31536000"
	// ended is the value of a cookie that is taken away. A jar that ignores lifetimes may ignore an empty value too, and keep the old one.
	ended  = "ended"
	ending = "=" + ended + "; Path=/; Max-Age=0"
	// expendable has a browser that is short of room drop a small part before a union, or the site's own cookies.
	expendable = "; Priority=Low"

	// groupParts are merged at a time. Groups are counted off in the order in which the client sends its cookies, oldest
	// first, so answers in flight together agree on them, and set the same few unions and not one each.
	groupParts = 16
	// One in mergeShare of a busy client's answers merges a group. That keeps up with the parts that they
	// add, and few of those that come late bring back a union that has since been merged into another.
	mergeShare = 4
	// crowdedBytes of parts are a quarter of what a request's headers may have. Beyond that, long unions are folded.
	crowdedBytes = 8 << 10
)

// formerSuffixes end the names of cookies that earlier builds set. They are read as parts, and so are merged away.
var formerSuffixes = []string{".spare-of-the-whole", ".receipt"}

// A Jar is the cookies that came with one request.
type Jar struct {
	// Shown is what the answer is about to show the client.
	Shown Versions

	network   Network
	whole     Versions
	sentWhole bool
	parts     []part
	// lost has the positions of all the cookies that this ledger lacks, and lostAsSent is the cookie that keeps them.
	// lostInWhole is what came after the whole, in its place.
	lost, lostAsSent, lostInWhole Versions
	foundings                     []mark
	// keepsEnded is set if the client sends back cookies that were ended. It would collect parts without bound, so it gets none.
	keepsEnded bool
	curl       curlJar
	// burst is the connection's, or nil.
	burst     *Burst
	isBrowser bool
	agent     string
	// visit is the browser's name for now, if it has one.
	visit string
	// isAmidBurst is set if it has none, and an answer that gives it one is likely to be on its way.
	isAmidBurst bool
}

type part struct {
	name  string
	value Versions
}

// ParseCookies reads a request's Cookie headers. A cookie that is plainly damaged has seen nothing.
func (n Network) ParseCookies(headers ...string) Jar {
	j := Jar{network: n}
	for _, header := range headers {
		for cookie := range strings.SplitSeq(header, ";") {
			j.take(strings.TrimSpace(cookie))
		}
	}
	j.gatherLost()
	return j
}

func (j *Jar) take(cookie string) {
	j.curl.cookies++
	name, value, _ := strings.Cut(cookie, "=")
	mark, prefixed := strings.CutPrefix(name, CookiePrefix)
	suffix, marked := strings.CutPrefix(mark, j.network.mark)
	value, lost, _ := strings.Cut(value, lostSeparator)
	switch {
	case !prefixed || !marked || max(len(value), len(lost)) > maxBytes || !utf8.ValidString(value) || !utf8.ValidString(lost):
	case suffix == "":
		j.sentWhole = true
		j.whole = joined(j.whole, Versions(value))
		j.lostInWhole = joined(j.lostInWhole, Versions(lost))
	case suffix == lostSuffix:
		j.lostAsSent = Versions(value)
	case suffix == curlSuffix:
		j.curl.isFoundOut = true
	case suffix == visitSuffix:
		if len(value) == visitLetters {
			j.visit = value
		}
	case value == ended:
		j.keepsEnded = true
	case strings.HasPrefix(suffix, epochSuffix):
		j.takeFounding(suffix[len(epochSuffix):], value)
	case !isPartSuffix(suffix):
	case strings.HasPrefix(value, emptied):
		j.curl.takeEmptied(name, value[len(emptied):])
	default:
		j.parts = append(j.parts, part{name: name, value: Versions(value).withTailFrom(suffix).spread()})
		j.lostInWhole = joined(j.lostInWhole, Versions(lost))
	}
}

// joined is the union of two values, at no cost if either is empty or they are the same.
func joined(a, b Versions) Versions {
	if a == "" || b == "" || a == b {
		return cmp.Or(a, b)
	}
	return union(a, b)
}

// Bound is Versions.Bound for all that the client has seen, and is being shown.
func (j *Jar) Bound(q *api.Query) {
	j.Shown.Bound(q)
	j.whole.Bound(q)
	j.Lost(q.Name).Bound(q)
	for _, p := range j.parts {
		p.value.Bound(q)
	}
}

// Seen is all that the client has seen, and is being shown, as one value.
func (j *Jar) Seen() Versions {
	if j.whole == "" && len(j.parts) == 0 {
		return j.Shown
	}
	return union(append(j.values(), j.Shown)...)
}

// values are those of the whole and the parts.
func (j *Jar) values() []Versions { return append(valuesOf(j.parts), j.whole) }

// SetCookies gives the values of the answer's Set-Cookie headers. A client that has settled gets none.
func (j *Jar) SetCookies() []string {
	lost := j.lost.settledBy(j.Shown)
	news := j.news()
	headers, ends := j.setParts(news)
	if lost != "" && lost != j.lostAsSent {
		headers = append(headers, j.set(j.name(lostSuffix), lost))
	}
	// A part may cover what the whole doesn't, and an older box may not understand that part.
	if news == "" && len(headers) == 0 && j.uncoveredBy(j.whole) == "" {
		return j.nameVisit(nil)
	}
	whole := j.set(j.name(""), j.newWhole(lost))
	headers = slices.Insert(j.nameVisit(headers), 0, whole)
	headers = append(headers, j.endRivalFoundings()...)
	switch {
	case len(j.parts) == 0 && len(headers) > 1:
		return append(headers, whole) // a client may keep only an answer's first cookie, or its last
	case j.isCurl():
		return j.endForCurl(headers, ends)
	}
	for _, name := range ends {
		headers = append(headers, name+ending)
	}
	return headers
}

// newWhole also carries what was lost, for a client that has sent no other cookie. A box that has yet to hear of the recovery passes that on.
func (j *Jar) newWhole(lost Versions) Versions {
	whole := j.Seen().withMarks(j.marksFor(j.Shown.Highest(), j.values()...))
	if lost == "" || len(j.parts) > 0 {
		return whole
	}
	return whole + lostSeparator + lost
}

// setParts gives the headers that set parts, and the names of the parts that those replace.
func (j *Jar) setParts(news Versions) (headers, ends []string) {
	if j.keepsEnded {
		return nil, nil
	}
	if j.isCurlCrowded() {
		return j.makeRoom()
	}
	if news != "" {
		header, replaced := j.setNews(news)
		headers = append(headers, header)
		if replaced != nil {
			return headers, replaced // one merge is enough, and another might end the part that this sets
		}
	}
	group := j.groupToMerge(news)
	if group == nil {
		return headers, nil
	}
	merged := union(valuesOf(group)...)
	isShortOfRoom := j.partsBytes() > crowdedBytes || j.isCurl() && len(j.parts) > groupParts && news != ""
	if isShortOfRoom && len(merged) > maxBytes/2 {
		merged = merged.folded()
	}
	header, ends := j.replace(group, merged.withMarks(j.marksFor(0, valuesOf(group)...)))
	return append(headers, header), ends
}

// replace sets a part whose value covers a group's, and gives the names to end.
func (j *Jar) replace(group []part, value Versions) (header string, ends []string) {
	name := j.nameOf(value)
	for _, p := range group {
		if p.name != name {
			ends = append(ends, p.name)
		}
	}
	return j.set(name, value), ends
}

// news is what no part covers of what is shown. That the whole covers it is not enough, since an answer in flight may overwrite that.
func (j *Jar) news() Versions {
	if len(j.parts) == 0 {
		return j.Shown
	}
	return j.uncoveredBy(valuesOf(j.parts)...)
}

// uncoveredBy is what none of some values covers of what is shown.
func (j *Jar) uncoveredBy(values ...Versions) Versions {
	shown := j.Shown.split()
	news := table{width: shown.width, cells: shown.cells}
	for key, version := range shown.eachPair {
		covers := func(v Versions) bool { return v.split().position(key) >= version }
		if !slices.ContainsFunc(values, covers) {
			news = news.with(key, version)
		}
	}
	if news.cells == "" && news.pairs == "" {
		return ""
	}
	return news.join()
}

// groupToMerge is nil unless it is this answer's turn. Answers with different news pick different groups.
func (j *Jar) groupToMerge(news Versions) []part {
	groups := uint64(len(j.parts) / groupParts)
	lot := hash(string(news)) >> 32
	isBusy := len(j.parts) > groupParts && news != ""
	if groups == 0 || isBusy && lot%mergeShare != 0 {
		return nil
	}
	return j.parts[lot/mergeShare%groups*groupParts:][:groupParts]
}

func (j *Jar) partsBytes() (bytes int) {
	for _, p := range j.parts {
		bytes += len(p.name) + len(p.value)
	}
	return bytes
}

func valuesOf(parts []part) (values []Versions) {
	for _, p := range parts {
		values = append(values, p.value)
	}
	return values
}

// suffixBase spells the hash in a part's name with digits and lower-case letters.
const suffixBase = 36

func (j *Jar) name(suffix string) string { return CookiePrefix + j.network.mark + suffix }

func (j *Jar) nameOf(value Versions) string { return j.partName(hash(string(value))) }

func (j *Jar) partName(number uint64) string {
	return j.name("-" + strconv.FormatUint(number, suffixBase))
}

// isPartSuffix matters because a part's name is sent back in a header.
func isPartSuffix(suffix string) bool {
	number, ok := strings.CutPrefix(suffix, "-")
	_, err := strconv.ParseUint(number, suffixBase, 64)
	return ok && err == nil || slices.Contains(formerSuffixes, suffix)
}

func (j *Jar) set(name string, value Versions) string {
	return j.setFor(yearSeconds, name, string(value))
}

// setFor keeps a cookie on every path, and away from scripts.
func (j *Jar) setFor(seconds, name, value string) string {
	return name + "=" + value + "; Path=/; Max-Age=" + seconds + "; HttpOnly" + j.secure()
}

func (j *Jar) secure() string {
	if j.network.HTTPS {
		return "; Secure"
	}
	return ""
}
