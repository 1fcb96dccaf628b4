package locate

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// siteWait is how long site-mates get to say what they hold.
	siteWait = 200 * time.Millisecond
	// maxAllowance keeps one long pause from making the next questions wait as long.
	maxAllowance = 8 * time.Second
)

// allowance is how much longer a question gets because this box is starved, and may not read the answer in time.
func (f *Locator) allowance() time.Duration {
	if !f.Strain.Starved() {
		return 0
	}
	return min(f.Strain.Excuse(), maxAllowance)
}

// hearOut gives other sites some time to answer a question, and on top of that whatever may be this box's
// or its uplink's doing. Both are looked at when the time is up, since either may fall behind after the question has gone.
func (f *Locator) hearOut(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	due, allowed := time.Now().Add(wait), f.allowance()
	timer := time.AfterFunc(wait+allowed, func() {
		defer cancel()
		for time.Since(due) < max(allowed, min(f.Strain.Excuse(), maxAllowance))+f.Choke() && sleep.For(ctx, recheck) {
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// OnBox reports whether this box has all of a span.
func (f *Locator) OnBox(rec object.Record, span object.Span) bool {
	first, end := span.Chunks()
	return f.hasAll(rec, first, end)
}

func (f *Locator) hasAll(rec object.Record, first, end int) bool {
	for chunk := first; chunk < end; chunk++ {
		if !f.Has(rec, chunk) {
			return false
		}
	}
	return true
}

// InSite reports whether all of a span can be had without the uplink. It moves no bytes.
func (f *Locator) InSite(ctx context.Context, rec object.Record, span object.Span) bool {
	ctx, cancel := context.WithTimeout(ctx, siteWait+f.allowance())
	defer cancel()
	first, end := span.Chunks()
	answers := make(chan bool, end-first)
	asked := 0
	for first < end {
		// One question for each run of chunks that has the same lead.
		from, key := first, rec.Name.LeadKey(first/object.PieceChunks)
		for first < end && rec.Name.LeadKey(first/object.PieceChunks) == key {
			first++
		}
		if to := first; !f.hasAll(rec, from, to) {
			boxes := f.mates(rec, from)
			asked++
			go func() { answers <- f.anyHas(ctx, boxes, rec, from, to) }()
		}
	}
	for range asked {
		if !<-answers {
			return false
		}
	}
	return true
}

// Reachable reports whether some box that has all of a span answers now. It moves no bytes.
func (f *Locator) Reachable(ctx context.Context, rec object.Record, span object.Span) bool {
	_, err := f.Find(ctx, rec, span)
	return err == nil
}

func (f *Locator) mates(rec object.Record, chunk int) (boxes []roster.Box) {
	for _, box := range f.Holders(rec) {
		if m, ok := f.Catalog.Roster().Lookup(box); ok && m.Site == f.self.Site && !f.Net.Link(box).Suspect {
			boxes = append(boxes, box)
		}
	}
	for _, m := range f.Leads(rec.Name, rec.PieceOf(chunk).Index) {
		boxes = append(boxes, m.Box)
	}
	return slices.DeleteFunc(boxes, func(box roster.Box) bool { return box == f.self.Box })
}

func (f *Locator) knownHas(ctx context.Context, rec object.Record, span object.Span) roster.Box {
	ctx, cancel := f.hearOut(ctx, silenceUrgent)
	defer cancel()
	first, end := span.Chunks()
	known := append(f.Nearby(rec, first), f.Holders(rec)...)
	answers := make(chan roster.Box, 2)
	go func() { answers <- f.whoHas(ctx, known, rec, first, end) }()
	select {
	case box := <-answers:
		if box != "" {
			return box
		}
		return f.whoHas(ctx, f.Registered(ctx, rec), rec, first, end)
	case <-time.After(2 * farthest):
		go func() { answers <- f.whoHas(ctx, f.Registered(ctx, rec), rec, first, end) }()
		if box := <-answers; box != "" {
			return box
		}
		return <-answers
	}
}

// Doubtful reports whether every floor holder that this box knows of is a suspect.
func (f *Locator) Doubtful(rec object.Record) bool {
	return !slices.ContainsFunc(f.Holders(rec), func(box roster.Box) bool { return !f.Net.Link(box).Suspect })
}

func (f *Locator) anyHas(ctx context.Context, boxes []roster.Box, rec object.Record, first, end int) bool {
	return f.whoHas(ctx, boxes, rec, first, end) != ""
}

// whoHas asks the boxes at once, and returns the first to say yes, or "".
func (f *Locator) whoHas(ctx context.Context, boxes []roster.Box, rec object.Record, first, end int) roster.Box {
	body := wire.Encode(question{Version: rec.Version, First: first, End: end})
	answers := make(chan roster.Box, len(boxes))
	for _, box := range boxes {
		go func() {
			if !f.askHave(ctx, box, body, time.Now()).Has {
				box = ""
			}
			answers <- box
		}()
	}
	for range boxes {
		if box := <-answers; box != "" {
			return box
		}
	}
	return ""
}

// Registered asks the registrars where a version's floor copies are. The record's own hint
// comes last, because a holder that was once found empty may have been repaired since.
func (f *Locator) Registered(ctx context.Context, rec object.Record) []roster.Box {
	if at, ok := f.located.Get(rec.Version); !ok || time.Since(at) > locateMemory {
		asking, cancel := f.hearOut(peer.Guessing(ctx), locateWait)
		defer cancel()
		boxes := f.Custody.Locate(asking, rec)
		if len(boxes) > 0 {
			f.noteHolders(rec, slices.Concat(boxes, f.Holders(rec))) // registrars don't list first holders
		} else if ctx.Err() == nil {
			f.located.Add(rec.Version, time.Now())
		}
	}
	return slices.Concat(f.Holders(rec), rec.Holders)
}

// locateMemory is how long it is remembered that the registrars had nothing to say.
const locateMemory = 2 * time.Second

// noteHolders replaces this box's guess at a version's floor holders.
func (f *Locator) noteHolders(rec object.Record, boxes []roster.Box) {
	var distinct []roster.Box
	for _, box := range boxes {
		if !slices.Contains(distinct, box) && len(distinct) < maxPointers {
			distinct = append(distinct, box)
		}
	}
	f.moved.Add(rec.Version, distinct)
}
