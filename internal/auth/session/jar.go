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
// Some jars bring back the parts that were ended, as curl does from its file. When they have too many, they leave out the cookies
// with the shortest names, and so the whole. So a jar with many parts is given a spare of the whole, under the longest name.
// Past 150 cookies curl may leave out any, so it must be found out before that. Its jar, once crowded, is given a receipt for the parts
// that a merge has ended. One that sends the receipt, and all of those parts too, is given no more.

const (
	// CookiePrefix begins the name of every network's cookies.
	CookiePrefix = "tidewater-"
	// lasting keeps a cookie for a year, on every path, and away from scripts. ending takes it away.
	lasting = "; Path=/; Max-Age=31536000; HttpOnly"
	ending  = "; Path=/; Max-Age=0"
	// ended is the value of a cookie that is taken away. A jar that ignores lifetimes may ignore an empty value too, and keep the old one.
	ended = "ended"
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
	// spareBytes of parts are more than a calm client has, and under half of what curl sends: 150 cookies, or 8 KB.
	spareBytes = 3 << 10
	// spareSuffix makes a longer name than any part's. Older boxes leave it alone.
	spareSuffix = ".spare-of-the-whole"
	// receiptParts are more than a calm client has, and leave curl 100 cookies short of its limit.
	receiptParts = 3 * groupParts
	// receiptSuffix is no part's either.
	receiptSuffix = ".receipt"
)

// A Jar is the cookies that came with one request.
type Jar struct {
	// Shown is what the answer is about to show the client.
	Shown Versions

	network Network
	whole   Versions
	parts   []part
	// lost has the positions of all the cookies that were given up, and lostAsSent is the cookie that keeps them.
	// lostInWhole is what came after the whole, in its place.
	lost, lostAsSent, lostInWhole Versions
	// foundings are the recoveries whose epochs the client has seen, and rivals those of them that are another ledger's.
	foundings, rivals []founding
	// keepsEnded is set if the client sends back cookies that were ended. It would collect parts without bound.
	keepsEnded bool
	// sentWhole and sentSpare say which of the two came. whole is their union.
	sentWhole, sentSpare bool
	// receipt is the suffixes of the parts that a merge has ended, run together. revivesEnded is set if they all came with it.
	receipt      string
	revivesEnded bool
	isCurl       bool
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
			name, value, _ := strings.Cut(strings.TrimSpace(cookie), "=")
			mark, prefixed := strings.CutPrefix(name, CookiePrefix)
			suffix, marked := strings.CutPrefix(mark, n.mark)
			value, lost, _ := strings.Cut(value, lostSeparator)
			switch {
			case !prefixed || !marked || max(len(value), len(lost)) > maxBytes || !utf8.ValidString(value) || !utf8.ValidString(lost):
			case suffix == "":
				j.sentWhole = true
				j.takeWhole(Versions(value), Versions(lost))
			case suffix == spareSuffix:
				j.sentSpare = true
				j.takeWhole(Versions(value), Versions(lost))
			case suffix == lostSuffix:
				j.lostAsSent = Versions(value)
			case value == ended:
				j.keepsEnded = true
			case suffix == receiptSuffix:
				j.receipt = value
			case isPartSuffix(suffix):
				j.parts = append(j.parts, part{name: name, value: Versions(value)})
			case strings.HasPrefix(suffix, epochSuffix) && len(j.foundings) < maxFoundings:
				if f, ok := parseFounding(suffix[len(epochSuffix):], value); ok {
					j.foundings = append(j.foundings, f)
				}
			}
		}
	}
	j.gatherLost()
	return j
}

// SentBy takes the request's User-Agent. Only curl is given receipts, since late answers can bring all of one's parts back to any busy jar.
func (j *Jar) SentBy(userAgent string) {
	j.isCurl = strings.HasPrefix(userAgent, "curl/")
	j.revivesEnded = j.isCurl && j.hasAllOfReceipt()
}

// hasAllOfReceipt asks for all, since a late answer may bring one or two parts back to any jar.
func (j *Jar) hasAllOfReceipt() bool {
	numbers, ok := strings.CutPrefix(j.receipt, "-")
	if !ok {
		return false
	}
	for number := range strings.SplitSeq(numbers, "-") {
		name := CookiePrefix + j.network.mark + "-" + number
		if !slices.ContainsFunc(j.parts, func(p part) bool { return p.name == name }) {
			return false
		}
	}
	return true
}

func (j *Jar) takeWhole(seen, lost Versions) {
	j.whole = joined(j.whole, seen)
	j.lostInWhole = joined(j.lostInWhole, lost)
}

// joined is the union of two values, at no cost if either is empty or they are the same.
func joined(a, b Versions) Versions {
	if a == "" || b == "" || a == b {
		return cmp.Or(a, b)
	}
	return union(a, b)
}

// takesNoParts reports whether more parts would only pile up: the client sends back those that were ended, or has begun to leave cookies out.
func (j *Jar) takesNoParts() bool { return j.keepsEnded || j.sentSpare && !j.sentWhole }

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
	return union(append(valuesOf(j.parts), j.whole, j.Shown)...)
}

// SetCookies gives the values of the answer's Set-Cookie headers. A client that has settled gets none.
func (j *Jar) SetCookies() []string {
	headers := j.setSeen()
	if len(headers) == 0 {
		return nil
	}
	if j.sentSpare || j.partsBytes() > spareBytes {
		headers = slices.Insert(headers, 1, j.set(CookiePrefix+j.network.mark+spareSuffix, j.seenAndLost()))
	}
	headers = slices.Insert(headers, 1, j.setFoundings()...)
	if j.lost == "" || j.lost == j.lostAsSent {
		return headers
	}
	return slices.Insert(headers, 1, j.set(CookiePrefix+j.network.mark+lostSuffix, j.lost))
}

// newWhole also carries what was lost, for a client that has sent no other cookie. A box that has yet to hear of the recovery passes that on.
func (j *Jar) newWhole() Versions {
	if len(j.parts) > 0 {
		return j.Seen()
	}
	return j.seenAndLost()
}

func (j *Jar) seenAndLost() Versions {
	lost := cmp.Or(j.lost, j.lostInWhole)
	if lost == "" {
		return j.Seen()
	}
	return j.Seen() + lostSeparator + lost
}

func (j *Jar) setSeen() []string {
	if j.revivesEnded {
		// A jar that was mistaken for such a one is rid of the receipt. curl revives that too, unless it is ended by the last header.
		return []string{j.endReceipt(), j.set(CookiePrefix+j.network.mark, j.newWhole())}
	}
	news := j.news()
	if news == "" {
		return j.merge(news)
	}
	whole := j.set(CookiePrefix+j.network.mark, j.newWhole())
	if j.takesNoParts() {
		return []string{whole}
	}
	newPart := j.set(j.nameOf(news), news) + expendable
	if len(j.parts) == 0 {
		return []string{whole, newPart, whole} // a client may keep only an answer's first cookie, or its last
	}
	return append([]string{whole, newPart}, j.merge(news)...)
}

// news is what no part covers of what is shown. That the whole covers it is not enough, since an answer in flight may overwrite that.
func (j *Jar) news() Versions {
	if len(j.parts) == 0 {
		return j.Shown
	}
	shown := j.Shown.split()
	news := table{width: shown.width, cells: shown.cells}
	for key, version := range shown.eachPair {
		covers := func(p part) bool { return p.value.split().position(key) >= version }
		if !slices.ContainsFunc(j.parts, covers) {
			news = news.with(key, version)
		}
	}
	if news.cells == "" && news.pairs == "" {
		return ""
	}
	return news.join()
}

// merge replaces a group of parts by their union, if it is this answer's turn. Answers with different news pick different groups.
func (j *Jar) merge(news Versions) []string {
	size := groupParts
	if j.sentSpare && len(j.parts) == groupParts-1 {
		size-- // the spare takes a part's place among a calm client's cookies
	}
	groups := uint64(len(j.parts) / size)
	if groups == 0 || j.takesNoParts() {
		return nil
	}
	lot := hash(string(news)) >> 32
	isBusy := len(j.parts) > groupParts && news != ""
	if isBusy && lot%mergeShare != 0 {
		return nil
	}
	group := j.parts[lot/mergeShare%groups*groupParts:][:size]
	merged := union(valuesOf(group)...)
	if j.partsBytes() > crowdedBytes && len(merged) > maxBytes/2 {
		merged = merged.folded()
	}
	name := j.nameOf(merged)
	headers := []string{j.set(name, merged)}
	var receipt string
	for _, p := range group {
		if p.name != name {
			headers = append(headers, p.name+"="+ended+ending)
			receipt += strings.TrimPrefix(p.name, CookiePrefix+j.network.mark)
		}
	}
	// The receipt comes last, so that a browser which takes the headers one by one never has it with its parts.
	switch {
	case j.isCurl && len(j.parts) >= receiptParts:
		headers = append(headers, j.set(j.receiptName(), Versions(receipt))+expendable)
	case j.receipt != "":
		headers = append(headers, j.endReceipt())
	}
	return headers
}

func (j *Jar) receiptName() string { return CookiePrefix + j.network.mark + receiptSuffix }

func (j *Jar) endReceipt() string { return j.receiptName() + "=" + ended + ending }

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

func (j *Jar) nameOf(value Versions) string {
	return CookiePrefix + j.network.mark + "-" + strconv.FormatUint(hash(string(value)), suffixBase)
}

// isPartSuffix matters because a part's name is sent back in a header.
func isPartSuffix(suffix string) bool {
	number, ok := strings.CutPrefix(suffix, "-")
	_, err := strconv.ParseUint(number, suffixBase, 64)
	return ok && err == nil
}

func (j *Jar) set(name string, value Versions) string {
	if j.network.HTTPS {
		return name + "=" + string(value) + lasting + "; Secure"
	}
	return name + "=" + string(value) + lasting
}
