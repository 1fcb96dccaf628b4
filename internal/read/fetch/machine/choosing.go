package machine

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// knownSources are a Transfer's last look-up, which the rest of a piece can use too, for choiceLife.
type knownSources struct {
	piece           int
	at              time.Duration
	near, far       []Source
	hasNear, hasFar bool
}

func (k *knownSources) forget() {
	k.hasNear = false
	k.hasFar = false
}

// knownFor is a job's knownSources, less any that are out of date.
func (s *Step) knownFor(j *job) *knownSources {
	k := &j.known
	if piece := j.near / object.PieceChunks; piece != k.piece || s.now-k.at >= choiceLife || !k.hasNear && !k.hasFar {
		k.forget()
		k.piece = piece
		k.at = s.now
	}
	return k
}

func (s *Step) nearSources(j *job) []Source {
	k := s.knownFor(j)
	if !k.hasNear {
		k.near = s.view.Near(k.near[:0], &j.rec, j.near)
		k.hasNear = true
	}
	return k.near
}

func (s *Step) farSources(j *job) []Source {
	k := s.knownFor(j)
	if !k.hasFar {
		k.far = s.view.Far(k.far[:0], &j.rec, j.near)
		k.hasFar = true
	}
	return k.far
}

// choose finds the source to try next: the first site-mate or Feeder that isn't slow, or else
// whichever box should answer soonest. A trusted holder is asked once the others are late.
func (s *Step) choose(j *job) (best Source, ok bool) {
	best, ok = s.firstNear(j)
	if !ok {
		best, ok = s.soonest(j, func(Source) bool { return true })
	}
	if !s.isFloorLate(j, best, ok) {
		return best, ok
	}
	if trusted, hasOne := s.chooseTrustedHolder(j); hasOne {
		return trusted, true
	}
	return best, ok
}

// firstNear finds the first source that needs no uplink, and is well.
func (s *Step) firstNear(j *job) (Source, bool) {
	for _, list := range [...][]Source{j.pointed, s.nearSources(j)} {
		for _, from := range list {
			if !from.usesUplink() && j.mayAsk(from) && s.isWell(from) {
				return from, true
			}
		}
	}
	return Source{}, false
}

func (s *Step) isWell(from Source) bool {
	contact := s.view.Contact(from.Box)
	return !contact.Suspect && !contact.Slow && !s.ignores(from.Box)
}

// soonest finds, of the sources that are allowed, the one that should answer soonest.
func (s *Step) soonest(j *job, isAllowed func(Source) bool) (best Source, ok bool) {
	var least time.Duration
	for _, list := range [...][]Source{j.pointed, s.nearSources(j), s.farSources(j)} {
		for _, from := range list {
			if !j.mayAsk(from) || !isAllowed(from) {
				continue
			}
			contact := s.view.Contact(from.Box)
			if contact.Suspect {
				continue
			}
			if wait := s.waitFor(j, from, contact); !ok || wait < least {
				best = from
				least = wait
				ok = true
			}
		}
	}
	return best, ok
}

// waitFor is how long a source should take over a job, with what counts for or against it.
func (s *Step) waitFor(j *job, from Source, contact Contact) time.Duration {
	wait := from.Setup + s.uplink.expect(from, j.bytes(), s.now)
	if s.ignores(from.Box) {
		wait += lostAfter
	} else if contact.Slow {
		wait += min(leadWait+contact.Service, lostAfter)
	}
	if from.Answered {
		wait -= stalledAfter // which is what it costs to find out that another doesn't
	}
	switch {
	case from.Role == NoReferral && j.priority == Start && len(j.attempts) >= maxStartDetours:
		wait -= referrerCost
	case from.Role == NoReferral:
		wait += referrerCost
	case from.Box != s.last:
		wait += switchCost
	}
	return wait
}

func (j *job) mayAsk(from Source) bool { return !j.tried(from) && !(from.Role == Lead && j.direct) }

// tried reports whether a source need not be asked again. One that referred this box elsewhere may
// be asked once more, with the role NoReferral, which forbids another referral. A Feeder in another
// site has not been asked at all.
func (j *job) tried(s Source) bool {
	return slices.ContainsFunc(j.attempts, func(a attempt) bool {
		mayRepeat := !a.open && a.Role != s.Role && (s.Role == NoReferral || a.Role == Feeder && !a.Mate)
		return a.Box == s.Box && !mayRepeat
	})
}

// point adds to the sources that others have named.
func (j *job) point(sources []Source) {
	for _, s := range sources {
		at := slices.IndexFunc(j.pointed, func(known Source) bool { return known.Box == s.Box && known.Role == s.Role })
		if at < 0 {
			j.pointed = append(j.pointed, s)
		} else if s.Answered {
			j.pointed[at].Answered = true
		}
	}
}
