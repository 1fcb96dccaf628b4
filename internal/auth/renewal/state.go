package renewal

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/roster"
)

// Every step that an authority counts is recorded before it is taken. So these bounds hold for the whole network, whichever
// boxes die and however often an operator asks. Let's Encrypt allows five failed validations an hour, and five
// certificates for the same names, with one more every 34 hours.
const (
	// triesPerHour bounds the tries that reach the authority and fail.
	triesPerHour = 4
	// spareCertificates may be issued beyond those that fall due, and one more after each spareEvery. They are lost on their way, or asked for early.
	spareCertificates = 3
	spareEvery        = 36 * time.Hour
	// lapseAfter is how long a try's box may be silent before another takes over.
	lapseAfter = 20 * time.Second
	// firstPause follows a first failure. It grows by pauseGrowth up to longestPause.
	firstPause   = 10 * time.Second
	pauseGrowth  = 6
	longestPause = 6 * time.Hour
	// longestMissPause is that for tries that place no order, which cost nothing. Their pauses only double.
	longestMissPause = 10 * time.Minute
)

// A state is the order, and all that has been done to fill it. It is one setting of the ledger, which only ever changes by compare-and-swap.
// Times are Unix milliseconds, by the voters' date.
type state struct {
	Order Order `cbor:"1,keyasint"`
	// Serial is on the certificates that fill the order. It is zero while the order is withdrawn.
	Serial uint64 `cbor:"2,keyasint,omitempty"`
	// SealedAccountKey can be opened only by a trusted box.
	SealedAccountKey []byte `cbor:"3,keyasint"`
	// Against is the fingerprint of the certificate that Effort is to replace.
	Against string `cbor:"4,keyasint,omitempty"`
	Effort  effort `cbor:"5,keyasint"`
	// Failed has the starts of the last triesPerHour that have not succeeded.
	Failed []int64 `cbor:"6,keyasint,omitempty"`
	// SparesBackAt is when all of the spareCertificates will have been earned back.
	SparesBackAt int64 `cbor:"7,keyasint,omitempty"`
	// RetryAfter is the authority's own word.
	RetryAfter int64 `cbor:"8,keyasint,omitempty"`
}

// An effort is the tries for one certificate.
type effort struct {
	// IsEarly is set if the operator has asked for it before it was due.
	IsEarly bool `cbor:"1,keyasint,omitempty"`
	// Failures counts the tries that may have placed an order, and Misses those that did not.
	Failures    int   `cbor:"2,keyasint,omitempty"`
	Misses      int   `cbor:"3,keyasint,omitempty"`
	PausedUntil int64 `cbor:"4,keyasint,omitempty"`
	// Fault is why the last one that ended failed, and LastBox is where the latest began.
	Fault   string     `cbor:"5,keyasint,omitempty"`
	LastBox roster.Box `cbor:"6,keyasint,omitempty"`
	// Try is under way, unless it has lapsed.
	Try *try `cbor:"7,keyasint,omitempty"`
}

// A try is one box's turn.
type try struct {
	ID    uint64 `cbor:"1,keyasint"`
	Alive int64  `cbor:"2,keyasint"`
	// HasSpent is set once it has taken one of the spareCertificates, which it gets back if its certificate was due and is installed.
	HasSpent   bool        `cbor:"3,keyasint,omitempty"`
	Challenges []Challenge `cbor:"4,keyasint,omitempty"`
}

// A Challenge is a TXT record that an authority is about to look for.
type Challenge struct {
	Host string `cbor:"1,keyasint"`
	Text string `cbor:"2,keyasint"`
}

// settle ends an effort whose certificate has been replaced. The entry that installs one is thus the only record of success.
func (s *state) settle(current certificate.Summary) {
	if s.Against == current.Fingerprint {
		return
	}
	if t := s.Effort.Try; t != nil && current.Source.Serial == s.Serial {
		s.uncount()
		if t.HasSpent && !s.Effort.IsEarly {
			s.refund()
		}
	}
	s.Against = current.Fingerprint
	s.Effort = effort{}
}

// due is when the certificate should be replaced: once two thirds of its life have passed.
func (s *state) due(current certificate.Summary) int64 {
	if current.Source.Serial != s.Serial || s.Effort.IsEarly {
		return 0
	}
	obtained := current.Source.ObtainedMs
	return obtained + (current.Expires.UnixMilli()-obtained)*2/3
}

// nextTry is the earliest that one may begin.
func (s *state) nextTry(current certificate.Summary) int64 {
	at := max(s.due(current), s.Effort.PausedUntil, s.RetryAfter, s.SparesBackAt-(spareCertificates-1)*spareEvery.Milliseconds())
	if len(s.Failed) >= triesPerHour {
		at = max(at, s.Failed[len(s.Failed)-triesPerHour]+time.Hour.Milliseconds())
	}
	if s.Effort.Try != nil {
		at = max(at, s.Effort.Try.Alive+lapseAfter.Milliseconds())
	}
	return at
}

func (s *state) isTrying(now int64) bool {
	return s.Effort.Try != nil && now < s.Effort.Try.Alive+lapseAfter.Milliseconds()
}

// fault says why the effort has not succeeded yet, if any try has failed.
func (s *state) fault(now int64) string {
	if s.Effort.Try != nil && !s.isTrying(now) {
		return cmp.Or(s.Effort.Fault, "it was broken off on "+string(s.Effort.LastBox))
	}
	return s.Effort.Fault
}

// begin counts a try as failed from the start, since its box may never be heard from again.
func (s *state) begin(id uint64, box roster.Box, now int64) {
	s.Effort.Fault = s.fault(now)
	s.Effort.Try = &try{ID: id, Alive: now}
	s.Effort.LastBox = box
	s.Effort.Failures++
	s.Effort.PausedUntil = now + pause(s.Effort.Failures, pauseGrowth, longestPause)
	s.Failed = append(slices.DeleteFunc(s.Failed, func(at int64) bool { return at <= now-time.Hour.Milliseconds() }), now)
}

// spend precedes the request that has a certificate issued.
func (s *state) spend(now int64) {
	if !s.Effort.Try.HasSpent {
		s.Effort.Try.HasSpent = true
		s.SparesBackAt = max(s.SparesBackAt, now) + spareEvery.Milliseconds()
	}
}

func (s *state) refund() { s.SparesBackAt -= spareEvery.Milliseconds() }

// uncount takes back what begin has added to Failed.
func (s *state) uncount() { s.Failed = s.Failed[:max(0, len(s.Failed)-1)] }

// A failure is how a try ended.
type failure struct {
	reason string
	// isMiss says that no order was placed, and isRefusal that the authority said that it would issue nothing.
	isMiss, isRefusal bool
	// retryAfter is zero unless the authority named a time.
	retryAfter int64
}

func (s *state) fail(f failure, now int64) {
	if f.isRefusal && s.Effort.Try.HasSpent {
		s.refund()
	}
	s.Effort.PausedUntil = now + pause(s.Effort.Failures, pauseGrowth, longestPause)
	if f.isMiss {
		s.uncount()
		s.Effort.Failures--
		s.Effort.Misses++
		s.Effort.PausedUntil = now + pause(s.Effort.Misses, 2, longestMissPause)
	}
	s.Effort.Try = nil
	s.Effort.Fault = f.reason
	s.RetryAfter = max(s.RetryAfter, f.retryAfter)
}

// pause is the milliseconds to wait after so many failures.
func pause(failures int, growth, longest time.Duration) int64 {
	p := firstPause
	for ; failures > 1 && p < longest; failures-- {
		p *= growth
	}
	return min(p, longest).Milliseconds()
}

// place takes an operator's order. It ends any pause, since something may have been mended, and keeps all that the authority counts.
// The new account key is used only if the order needs another account.
func (s *state) place(o Order, isEarly bool, serial uint64, sealedAccountKey []byte) {
	if o.Directory != s.Order.Directory {
		*s = state{Against: s.Against}
	}
	if o.Email != s.Order.Email {
		s.SealedAccountKey = sealedAccountKey
	}
	if !o.isForSameCertificate(s.Order) {
		s.SparesBackAt = 0
		s.Serial = 0
	}
	if s.Serial == 0 {
		s.Serial = serial
		s.Effort = effort{}
	}
	s.Order = o
	s.Effort.IsEarly = s.Effort.IsEarly || isEarly
	if s.Effort.Try == nil {
		s.Effort = effort{IsEarly: s.Effort.IsEarly}
	}
}
