package session

import (
	"slices"
	"strings"
)

const (
	// groupNotes are sealed at a time. Groups are counted off from the oldest note,
	// so answers in flight together agree on them, and set the same few seals.
	groupNotes = 8
	// keptNotes of the newest are not, so an answer that fewer have overtaken still lists every seal.
	keptNotes = 24
	// maxGroups are ended by one answer, maxNotes set for its news, and maxListed named in its whole.
	maxGroups = 4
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

// SetCookies is SetCookiesBeside for an answer that has only the box's own headers.
func (j *Jar) SetCookies() []string { return j.SetCookiesBeside(usualOtherBytes) }

// SetCookiesBeside gives the values of the Set-Cookie headers of an answer whose other headers have so many bytes.
// A client that has settled gets none. It uses the Jar up.
func (j *Jar) SetCookiesBeside(otherBytes int) []string {
	news := j.news()
	groups := j.groupsToEnd()
	isSettled := len(news)+groups == 0 && j.confirmed == 0
	if isSettled && j.lost.isEmpty() {
		return nil
	}
	j.network.MarkOwn(&j.Shown)
	j.addLost(j.Shown) // another box may have shown it, and follow another ledger
	j.lost.settleBy(&j.Shown)
	lost := j.lost.Text()
	if isSettled && (lost == "" || lost == j.lostAsSent) {
		return nil
	}
	j.Seen.merge(j.Shown)
	j.Seen.marks = slices.DeleteFunc(j.Seen.marks, j.isRivals)
	anchors := j.Anchors()
	most := outlay{groups: groups, textBytes: min(maxBytes, bothTextsBytes-len(lost)-len(anchors))}
	return fit(most, otherBytes, func(o outlay) []string { return j.cookiesFor(o, news, lost, anchors) })
}

func (j *Jar) cookiesFor(o outlay, news []note, lost, anchors string) (headers []string) {
	if lost != "" { // even if it is unchanged, or it would be the oldest, and the first to be dropped
		headers = append(headers, j.network.wholeName+lostSuffix+"="+lost+j.attributes())
	}
	ends := j.notesToEnd(o.groups * groupNotes)
	canary := j.nextCanary(ends)
	whole := j.network.wholeName + "=" + j.network.textOf(&j.Seen, o.textBytes) + j.afterWhole(lost, anchors, news, ends, canary) + j.attributes()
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
		if !j.isSetAgain(n) {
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

// groupsToEnd is zero for a full jar until it is confirmed, since being full is the only sign of what it may have lost.
func (j *Jar) groupsToEnd() int {
	if j.keepsEnded || j.IsFull() {
		return 0
	}
	return max(min((len(j.notes)-keptNotes)/groupNotes, maxGroups), 0)
}

// notesToEnd are the oldest. A confirmation covers all a jar's notes, so then answers in flight end different ones, and keep up with any number of them.
func (j *Jar) notesToEnd(count int) []note {
	if j.confirmed != 0 && count > 0 {
		lot := hash(j.Shown.Text()+j.whole)>>32 + uint64(j.confirmed)
		old := j.notes[:len(j.notes)-keptNotes]
		first := int(lot%uint64(len(old)/count+1)) * count
		return old[min(first, len(old)-count):][:count]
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

// afterWhole says when the new whole was written, and lists the seals that it covers: its own, those that may come of the request's groups, and those that it inherits.
// For a client that has sent no note it has what was lost instead. A box that has yet to hear of the recovery passes that on.
func (j *Jar) afterWhole(lost, anchors string, news, ends []note, canary string) string {
	if lost != "" && len(j.notes) == 0 {
		return separator + lost
	}
	seals := slices.Clip(news)
	for i := groupNotes; i <= min(len(j.notes), fullRoomyCookies); i += groupNotes {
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
	if anchors != "" {
		ids.WriteString(stampSign + anchors)
	}
	return separator + separator + j.stamp(ends) + ids.String() + separator + canary
}

// stamp has a position at or above all that this box could have shown the client, and a witness that this answer leaves alone.
func (j *Jar) stamp(ends []note) string {
	at := max(j.writtenAt, j.Seen.Highest())
	if history := j.network.History; history != nil {
		at = max(at, history.Position())
	}
	var room [maxWidth]byte
	return string(spell(room[:0], uint64(at), widthOf(at))) + stampSign + j.nextWitness(ends) + stampSign
}

// nextWitness is the oldest note that stays. After a confirmation, which covers them all, the newest will do.
func (j *Jar) nextWitness(ends []note) string {
	for i, n := range j.notes {
		if j.confirmed != 0 {
			n = j.notes[len(j.notes)-1-i]
		}
		if !slices.Contains(ends, n) && !j.isSetAgain(n) {
			return n.id()
		}
	}
	return ""
}

// orderAsSet undoes the order in which curl sends notes, longest and then newest first, in which no two answers would agree on the groups.
// Its seals, whose names are the longest, wait at the end until they make a group.
func (j *Jar) orderAsSet() {
	slices.Reverse(j.notes)
	if first := slices.IndexFunc(j.notes, note.isSeal); first >= 0 {
		end := first + (len(j.notes)-first)/groupNotes*groupNotes
		copy(j.notes, slices.Concat(j.notes[first:end], j.notes[:first]))
	}
}

// isSetAgain reports whether a note is the seal of a confirmation at the same position as this one.
func (j *Jar) isSetAgain(n note) bool { return n.key == confirmedKey && n.version == j.confirmed }

// attributes keep a cookie for a year, on every path, and away from scripts.
// Max-Age overrides Expires, but without that Java sends each cookie back with its attributes, at twice the length.
func (j *Jar) attributes() string {
	const always = "; Path=/; Max-Age=31536000; Expires=Thu, 31 Dec 2099 00:00:00 GMT; HttpOnly"
	if j.network.HTTPS {
		return always + "; Secure"
	}
	return always
}
