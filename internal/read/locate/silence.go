package locate

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Silence is the only evidence of a cut, and so the only ground for a refusal or an older version. It is remembered, or every
// read behind a cut would wait for it again. But it speaks only of the moment when the question was put, since cuts heal.

// evidenceLife is half of the 10 s for which a holder must have been in reach. The other half is for links to recover.
const evidenceLife = 5 * time.Second

// GivenUp reports whether a box has been given up on: it has had its full time to answer a question put
// at since, and has not been heard again.
func (f *Locator) GivenUp(box roster.Box) (since time.Time, givenUp bool) {
	at, ok := f.silent.Load(box)
	if !ok {
		return since, false
	}
	link, since := f.Net.Link(box), at.(time.Time)
	return since, link.Suspect && !link.Heard.After(since)
}

// GiveUp notes that a box has sent nothing since a question was put.
func (f *Locator) GiveUp(box roster.Box, since time.Time) { f.silent.Store(box, since) }

// SilentSince is since when all of a version's known floor holders have left a question unanswered, or now if one has not been given up on.
func (f *Locator) SilentSince(rec object.Record) (since time.Time) {
	for _, box := range f.Holders(rec) {
		if at, ok := f.GivenUp(box); !ok {
			return time.Now()
		} else if at.After(since) {
			since = at
		}
	}
	return since
}

// askHave is a question for a read that began at asOf. It gives a status of zero if the box
// doesn't answer, or had lately failed to. A guess is not worth asking again.
func (f *Locator) askHave(ctx context.Context, box roster.Box, request []byte, asOf time.Time) answer {
	if since, givenUp := f.GivenUp(box); givenUp && (peer.IsGuess(ctx) || f.stillSilent(box, since, asOf)) {
		return answer{}
	}
	return f.callHave(ctx, box, request)
}

// stillSilent reports whether a box's silence is recent enough to be believed. Halfway to not being so, it asks again, so that steady readers never wait.
func (f *Locator) stillSilent(box roster.Box, since, asOf time.Time) bool {
	// The mesh's own dials count as questions, unless this box or its uplink may be why they failed.
	if missed := f.Net.Link(box).Missed; missed.After(since) && f.Strain.Excuse()+f.Choke() == 0 {
		since = missed
	}
	age := asOf.Sub(since)
	if age >= evidenceLife/2 && age < evidenceLife {
		if _, busy := f.renewing.LoadOrStore(box, nil); !busy {
			go func() {
				defer f.renewing.Delete(box)
				ctx, cancel := f.hearOut(context.Background(), silenceUrgent)
				defer cancel()
				f.callHave(ctx, box, nil) // even a refusal is a sign of life
			}()
		}
	}
	return age < evidenceLife
}

func (f *Locator) callHave(ctx context.Context, box roster.Box, request []byte) answer {
	began, silence := time.Now(), silenceUrgent+f.allowance()
	reply, err := f.Net.Call(ctx, box, peer.Message{Kind: peer.KindHave, Body: request})
	if errors.Is(err, peer.ErrNotTried) {
		f.untried.Store(box, began)
		f.lastUntried.Store(&began)
	} else if err != nil && time.Since(began) > (silence+f.Choke())*9/10 {
		f.Net.Doubt(box)
		f.silent.Store(box, began)
	}
	a, _ := wire.Decode[answer](reply.Body)
	return a
}
