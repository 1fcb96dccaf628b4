package session

import "strings"

// MostCookieBytes is the longest Cookie header that is worth thinning. It has the notes of several thousand answers in flight.
const MostCookieBytes = 256 << 10

// A Thinner leaves notes out of one request's Cookie headers, as curl does, so that a jar with no limit is not
// locked out by their length. What it leaves is still a full jar, which is confirmed, and so shrinks.
type Thinner struct {
	// kept counts each network's notes, by their prefix.
	kept map[string]int
}

// Thin gives a header without the surplus notes.
func (t *Thinner) Thin(header string) string {
	if t.kept == nil {
		t.kept = map[string]int{}
	}
	var rest strings.Builder
	isSurplus := false
	for cookie := range strings.SplitSeq(header, ";") {
		name, _, _ := strings.Cut(strings.TrimSpace(cookie), "=")
		if isNoteName(name) {
			prefix := name[:len(notePrefix)+noteMarkDigits]
			t.kept[prefix]++
			isSurplus = t.kept[prefix] > fullRoomyCookies
		} else if !isAttribute(name) {
			isSurplus = false
		}
		if !isSurplus {
			rest.WriteString(cookie)
			rest.WriteByte(';')
		}
	}
	return strings.TrimSuffix(rest.String(), ";")
}
