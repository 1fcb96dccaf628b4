package session

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// groupNotes are sealed at a time, once there are twice as many. Groups are counted off from the oldest note,
	// so answers in flight together agree on them, and set the same few seals.
	groupNotes = 16
	// maxGroups are ended by an answer that has little news, maxNotes set for its news, and maxListed named in its whole. nginx takes 4 KB of an answer's headers.
	maxGroups = 2
	maxNotes  = 3
	maxListed = 24

	// ended is the value of a cookie that is taken away. A jar that ignores lifetimes may ignore an empty value too, and keep the old one.
	ended  = "ended"
	ending = "=" + ended + "; Path=/; Max-Age=0"
	// Before curl 7.88 writes its jar it reads the file again, which brings back every cookie that was ended, unless by the last header.
	// Once a jar has done that, the whole's canary is bringsBack, and its notes are emptied instead: overwritten to last a second.
	bringsBack = "!"
	emptied    = "emptied"
	emptying   = "=" + emptied + "; Path=/; Max-Age=1"
)

// SetCookies gives the values of the answer's Set-Cookie headers. A client that has settled gets none. It uses the Jar up.
func (j *Jar) SetCookies() (headers []string) {
	news := j.news()
	ends := j.notesToEnd(len(news))
	if len(news)+len(ends) == 0 && j.confirmed == 0 && j.lost.isEmpty() {
		return nil
	}
	j.network.MarkOwn(&j.Shown)
	j.addLost(j.Shown) // another box may have shown it, and follow another ledger
	j.lost.settleBy(&j.Shown)
	lost := j.lost.Text()
	if lost != "" && lost != j.lostAsSent {
		headers = append(headers, j.network.wholeName+lostSuffix+"="+lost+j.attributes())
	}
	if len(headers)+len(news)+len(ends) == 0 && j.confirmed == 0 {
		return nil
	}
	j.Seen.merge(j.Shown)
	j.Seen.marks = slices.DeleteFunc(j.Seen.marks, j.isRivals)
	canary := j.nextCanary(ends)
	whole := j.network.wholeName + "=" + j.Seen.Text() + j.afterWhole(lost, news, canary) + j.attributes()
	if j.confirmed != 0 {
		news = append(news, note{key: confirmedKey, version: j.confirmed})
	} else {
		for group := range slices.Chunk(ends, groupNotes) {
			news = append(news, sealOf(group))
		}
	}
	headers = withRoom(headers, len(news)+len(ends)+2)
	for _, n := range news {
		if !j.keepsEnded {
			headers = append(headers, j.setNote(n))
		}
	}

	how := ending
	if canary == bringsBack {
		how = emptying
	}
	for _, n := range ends {
		if n.key != confirmedKey || n.version != j.confirmed { // this answer has set that one
			headers = append(headers, n.name+how)
		}
	}
	// A simple client may keep only an answer's first cookie, or its last. And a browser must not have the canary before the ending.
	if len(j.notes) == 0 && len(headers) > 0 {
		headers = slices.Insert(headers, 0, whole)
	}
	headers = append(headers, whole)
	if j.emptied != "" {
		headers = append(headers, j.emptied+ending) // or a fast client would fill its jar with those
	}
	return headers
}

// news gives the notes for what is shown, unless it has one, or a pair in the whole, which came with one, or is being confirmed.
// Cells don't count: they may cover it by chance, and an answer in flight may overwrite them.
func (j *Jar) news() (news []note) {
	for _, p := range j.Shown.pairs {
		if p.version > max(j.Seen.pairAt(p.key), j.confirmed) {
			news = append(withRoom(news, maxNotes), note{key: string(p.key[:]), version: p.version})
		}
	}
	if len(news) <= maxNotes && j.Shown.cells == nil {
		return news
	}
	seal := note{key: sealSign + idOf(hash(j.Shown.Text())), version: j.Shown.Highest()}
	if slices.ContainsFunc(j.notes, func(n note) bool { return n.key == seal.key }) {
		return nil
	}
	return []note{seal}
}

// notesToEnd are whole groups of the oldest. A full jar stays so until it is confirmed, since that is the only sign of what it may have lost.
// The confirmation covers all its notes, so then answers in flight end different ones, and keep up with any number of them.
func (j *Jar) notesToEnd(news int) []note {
	count := min(len(j.notes)/groupNotes-1, maxGroups) * groupNotes
	if news > 1 {
		count = min(count, groupNotes)
	}
	switch {
	case j.keepsEnded || j.IsFull() || count <= 0:
		return nil
	case j.confirmed != 0:
		lot := hash(j.Shown.Text()+j.whole)>>32 + uint64(j.confirmed)
		first := int(lot%uint64(len(j.notes)/count+1)) * count
		return j.notes[min(first, len(j.notes)-count):][:count]
	}
	return j.notes[:count]
}

// nextCanary stands for a note that is ended, nonce and all. No late answer can bring that back, so only the jar itself can have.
func (j *Jar) nextCanary(ends []note) string {
	isCanary := func(n note) bool { return n.id() == j.canary }
	leavesWholeOut := j.confirmed != 0 && j.whole == ""
	if j.canary == bringsBack || leavesWholeOut || j.canary != "" && slices.ContainsFunc(j.notes, isCanary) {
		return bringsBack
	}
	if j.confirmed != 0 && j.canary != "" {
		return j.canary // it may be among those that were left out
	}
	// An earlier build's part has no nonce.
	if i := slices.IndexFunc(ends, func(n note) bool { return n.key != "" }); i >= 0 {
		return ends[i].id()
	}
	return ""
}

// afterWhole lists the seals that the new whole covers: its own, those that may come of the request's groups, and those that it inherits.
// For a client that has sent no note it has what was lost instead. A box that has yet to hear of the recovery passes that on.
func (j *Jar) afterWhole(lost string, news []note, canary string) string {
	if lost != "" && len(j.notes) == 0 {
		return separator + lost
	}
	seals := slices.Clip(news)
	for i := groupNotes; i <= min(len(j.notes), fullCookies); i += groupNotes {
		seals = append(seals, sealOf(j.notes[i-groupNotes:i]))
	}
	for _, n := range j.notes {
		if j.isListed(n) {
			seals = append(seals, n)
		}
	}
	var ids strings.Builder
	for _, n := range seals {
		if n.isSeal() && ids.Len() < maxListed*idDigits {
			ids.WriteString(n.key[len(sealSign):])
		}
	}
	if cmp.Or(ids.String(), canary) == "" {
		return ""
	}
	return separator + separator + ids.String() + separator + canary
}

// attributes keep a cookie for a year, on every path, and away from scripts.
// Max-Age overrides Expires, but without that Java sends each cookie back with its attributes, at twice the length.
func (j *Jar) attributes() string {
	const always = "; Path=/; Max-Age=31536000; Expires=Thu, 31 Dec 2099 00:00:00 GMT; HttpOnly"
	if j.network.HTTPS {
		return always + "; Secure"
	}
	return always
}
