package session

import (
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// curl's jar differs from a browser's in two ways. Before it writes its file it reads it again, which brings back
// every cookie that was ended, unless by the last header that it had. So a part is first emptied: it is overwritten
// with a cookie that says nothing, and lasts a second. That is right for any jar, but would take room that a browser needs.
//
// And it sends no more than 150 cookies, or 8 KB. So a jar that is half full is given one short part that covers every
// name, which answers in flight can share. A request from which cookies have been left out all the same is refused.

const (
	curlAgent = "curl/"
	// curlSuffix names the cookie that says what a User-Agent did not: that the jar has been seen to leave cookies out.
	curlSuffix = ".curl"
	// emptied begins the value of a part that has been emptied. A number follows, which is higher for those emptied later.
	emptied        = "emptied"
	emptiedSeconds = "1"

	// curlSendsCookies is the most that it sends. Which it leaves out is then a matter of chance.
	curlSendsCookies = 150
	// A jar is crowded when it has only just room for the 50 answers that curl may have in flight.
	curlCrowdedCookies = 64
	curlCrowdedBytes   = 2560
	// curlEndsParts in one answer, since it ignores all Set-Cookie headers after the fiftieth.
	curlEndsParts = 40

	// everythingKey is that of a pair that covers every name. No name's key has a character that is no digit.
	everythingKey = "****"
)

// ErrCutShort refuses a request that may not show all that its client has seen. The answer's cookies make room for the next.
var ErrCutShort = object.Refuse(object.NotNow, "this client has more cookies than it sends, so what it has seen is not known; keep this answer's cookies, and try again")

// A curlJar is what matters about a jar only if it is curl's.
type curlJar struct {
	// isNamed is by the User-Agent, and isFoundOut by the cookie.
	isNamed, isFoundOut bool
	// cookies counts the site's own too.
	cookies int
	// emptied counts the emptied parts. latest is the name of one with the highest number.
	emptied      int
	latest       string
	latestNumber uint64
}

func (c *curlJar) takeEmptied(name, number string) {
	c.emptied++
	if n, _ := strconv.ParseUint(number, 10, 32); n >= c.latestNumber {
		c.latest = name
		c.latestNumber = n
	}
}

// SentBy takes the request's User-Agent. Any jar is safe to take for curl's. One that is curl's and does not say so is found out when it is cut short.
func (j *Jar) SentBy(userAgent string) {
	j.curl.isNamed = strings.HasPrefix(userAgent, curlAgent)
	j.agent = userAgent
	j.isBrowser = strings.HasPrefix(userAgent, browserAgent)
}

// IsCutShort reports whether cookies may have been left out of the request. When it is short of bytes curl
// begins with the shortest name, which is the whole's, and every answer that sets a part sets that too.
func (j *Jar) IsCutShort() bool {
	if j.keepsEnded || len(j.parts)+j.curl.emptied == 0 {
		return false
	}
	return !j.sentWhole || (j.curl.isNamed || j.curl.isFoundOut) && j.curl.cookies >= curlSendsCookies
}

func (j *Jar) isCurl() bool { return j.curl.isNamed || j.curl.isFoundOut || j.IsCutShort() }

func (j *Jar) isCurlCrowded() bool {
	isHalfFull := len(j.parts)+j.curl.emptied >= curlCrowdedCookies || j.partsBytes() >= curlCrowdedBytes
	return j.isCurl() && isHalfFull || j.IsCutShort()
}

// makeRoom replaces parts by one that holds every name to a position, at or above all that the client has seen. It is the
// roundest that this box has reached, so that answers in flight agree on it though the ledger moves, and few after it have any news.
func (j *Jar) makeRoom() (headers, ends []string) {
	position := j.Seen().Highest()
	if history := j.network.History; history != nil {
		position = roundUp(history, position)
	}
	group := j.parts[:min(len(j.parts), curlEndsParts)]
	header, ends := j.replace(group, j.everythingAt(position))
	if !j.curl.isNamed && !j.curl.isFoundOut {
		return []string{header, j.set(j.name(curlSuffix), "1")}, ends
	}
	return []string{header}, ends
}

// everythingAt is the value of a part that holds every name to a position.
func (j *Jar) everythingAt(position object.Version) Versions {
	everything := table{width: 1}.with(everythingKey, position).join()
	everything.NoteHost(j.Host())
	return everything.withMarks(j.marksFor(position, j.values()...))
}

// roundUp gives the roundest position from least on that a ledger has reached.
// The roundest of all come just before an epoch's first, and would be taken for versions that a recovery gave up.
func roundUp(history History, least object.Version) object.Version {
	reached := history.Position()
	round := roundest(least, reached)
	if history.GivenUp(round) {
		return history.Opening(reached)
	}
	return round
}

// roundest is the number from least to most that ends in the most zero bits, or least if there is none.
func roundest(least, most object.Version) object.Version {
	for most&(most-1) >= max(least, 1) {
		most &= most - 1
	}
	return max(least, most)
}

// spread is v with its pair for every name, if it has one, put in the cells.
func (v Versions) spread() Versions {
	t := v.split()
	i := t.find(everythingKey)
	if i < 0 {
		return v
	}
	everything := table{width: t.width, cells: strings.Repeat(t.versionAt(i), 2*rowCells)}
	return t.without(everythingKey).withCellsOf(everything).join()
}

// endForCurl empties parts. The last header ends one that was emptied before, so that a fast client does not fill
// its jar with those. It is the latest, since the others will be the first to go by themselves.
func (j *Jar) endForCurl(headers, ends []string) []string {
	for _, name := range ends {
		headers = append(headers, j.setFor(emptiedSeconds, name, emptied+strconv.FormatUint(j.curl.latestNumber+1, 10)))
	}
	setsLatest := func(header string) bool { return strings.HasPrefix(header, j.curl.latest+"=") }
	if j.curl.latest != "" && !slices.ContainsFunc(headers, setsLatest) {
		headers = append(headers, j.curl.latest+ending)
	}
	return headers
}
