package catalog

import (
	"cmp"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A tokenUse is what has become of a join token. An earlier build kept none, so only Vet goes by it.
type tokenUse struct {
	Admitted int  `cbor:"1,keyasint,omitempty"`
	Ended    bool `cbor:"2,keyasint,omitempty"`
	// EndedBeforeUnix, in the row of unknownToken, ends every token that was made earlier.
	EndedBeforeUnix int64 `cbor:"3,keyasint,omitempty"`
}

// unknownToken stands for the token of a box whose join a recovery gave up. The box may be stolen, so it can't be asked which that was.
const unknownToken = "?"

// enrol carries out any of the commands that change the roster.
func (s *step) enrol(c Command) object.Reason {
	was, known := get[enrolment](&s.View, boxes, string(c.Member.Box))
	now := was
	switch c.Op {
	case OpEnrol, OpAnnounce:
		returnsUninvited := was.Removed && c.Op == OpAnnounce
		if was.Revoked || returnsUninvited {
			return object.Forbidden
		}
		nameIsTaken := known && !was.Removed && was.Member.Key != c.Member.Key
		if nameIsTaken {
			return object.ConditionFailed
		}
		now.Member = c.Member
		now.Removed = false
		now.ClaimedBytes = c.Member.DiskBytes
		now.AllowedBytes = cmp.Or(was.AllowedBytes, was.Member.DiskBytes)
		if was.Removed && c.Admission.Token != was.Token { // it was invited anew, and may be another machine
			now.AllowedBytes = 0
		}
		if c.Op == OpAnnounce {
			now.Member.Draining = was.Member.Draining
			if !known && len(s.Gaps) > 0 {
				now.Token = unknownToken
			}
		} else {
			s.redeem(c.Admission, !known || was.Removed)
			now.Token = c.Admission.Token
			now.AllowedBytes = cmp.Or(c.Admission.DiskBytes, now.AllowedBytes)
		}
		now.AllowedBytes = cmp.Or(now.AllowedBytes, now.ClaimedBytes)
		now.Member.DiskBytes = now.believedBytes()
	case OpAllow:
		if !known || was.Removed {
			return object.NotFound
		}
		now.AllowedBytes = c.Member.DiskBytes
		now.ClaimedBytes = cmp.Or(was.ClaimedBytes, was.Member.DiskBytes)
		now.Member.DiskBytes = now.believedBytes()
	case OpDrain:
		if !known || was.Removed {
			return object.NotFound
		}
		now.Member.Draining = c.Member.Draining
	case OpRemove:
		if !known {
			return object.NotFound
		}
		now.Removed = true
	case OpRevoke: // also of a box that has a certificate and has never enrolled
		now.Member.Box = c.Member.Box
		now.Removed = true
		now.Revoked = true
		mayHaveBeenGivenUp := !known && len(s.Gaps) > 0 && s.Format >= Format5
		if was.Token != unknownToken && !mayHaveBeenGivenUp {
			s.endToken(was.Token) // which may well have been left on it
		} else if !was.Revoked {
			s.endTokensBefore(max(c.Record.PublishedUnixMs, s.Time.UnixMs))
		}
	}
	if now != was {
		s.Put(boxes, string(c.Member.Box), encodeRow(now))
		s.enrolled = append(s.enrolled, now)
	}
	return 0
}

// believedBytes is the disk that the roster gives a box. Its part of all new versions goes by that, so an ordinary box,
// which may have been stolen since it joined, can lower the figure and can't raise it past what it was allowed.
func (e enrolment) believedBytes() int64 {
	switch {
	case e.Member.Trusted:
		return e.ClaimedBytes
	case e.ClaimedBytes <= 0: // which would pass for room without end
		return e.AllowedBytes
	}
	return min(e.ClaimedBytes, e.AllowedBytes)
}

// isUninvited reports whether a box would join by a token that has been ended, or may have been used up.
func isUninvited(v *tables.View, c Command) bool {
	was, known := get[enrolment](v, boxes, string(c.Member.Box))
	if was.Revoked {
		return false // enrol has the better reason
	}
	use, _ := get[tokenUse](v, joinTokens, c.Admission.Token)
	isNewcomer := !known || was.Removed
	usedUp := c.Admission.Boxes > 0 && use.Admitted >= c.Admission.Boxes
	all, _ := get[tokenUse](v, joinTokens, unknownToken)
	return use.Ended || c.Admission.MadeUnix < all.EndedBeforeUnix || isNewcomer && (usedUp || mayHaveLostCount(v, c.Admission))
}

// mayHaveLostCount reports whether a recovery may have given up the joins that used a token up. Their boxes need not come back to say so.
func mayHaveLostCount(v *tables.View, a roster.Admission) bool {
	return a.CanBeUsedUp() && a.MadeUnix < time.UnixMilli(mirrorOf(v).summary.RecoveredUnixMs).Unix()
}

// redeem counts a newcomer against its join token. A box that asks again is not counted twice.
func (s *step) redeem(a roster.Admission, isNewcomer bool) {
	if isNewcomer && a.Token != "" {
		use, _ := get[tokenUse](&s.View, joinTokens, a.Token)
		use.Admitted++
		s.Put(joinTokens, a.Token, encodeRow(use))
	}
}

func (s *step) endToken(id string) {
	if id != "" {
		s.Put(joinTokens, id, encodeRow(tokenUse{Ended: true}))
	}
}

func (s *step) endTokensBefore(unixMs int64) {
	all, _ := get[tokenUse](&s.View, joinTokens, unknownToken)
	all.EndedBeforeUnix = max(all.EndedBeforeUnix, time.UnixMilli(unixMs).Unix())
	s.Put(joinTokens, unknownToken, encodeRow(all))
}
