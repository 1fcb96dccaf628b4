package machine

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestATimetablePutsOffWhatABookingRunsInto(t *testing.T) {
	var link timetable
	link.book(50*ms, 10*ms, 0)
	link.book(10*ms, 5*ms, 0)
	link.book(45*ms, 10*ms, 0)
	if want := (timetable{{from: 10 * ms, to: 15 * ms}, {from: 45 * ms, to: 65 * ms}}); !slices.Equal(link, want) {
		t.Errorf("got %v, want %v", link, want)
	}
	if fits, overlaps := link.queue(20*ms, 10*ms), link.queue(40*ms, 10*ms); fits != 0 || overlaps != 25*ms {
		t.Errorf("bytes that fit in the gap would wait %v, and those that don't %v", fits, overlaps)
	}
}

// sharePipe has several boxes fetch at once through one link, and tell each other of their bookings.
// It returns the share of the link that they used, and the median queue.
func sharePipe(t *testing.T, from Source, chunks int, who string, priority Priority, afterStarts time.Duration) (used float64, queue time.Duration) {
	const (
		speed = 80 * mbit
		boxes = 4
		step  = ms / 2
	)
	var site []*pipe
	for range boxes {
		p := newPipe(t, speed, none, from)
		p.mates = boxes - 1
		for range 30 {
			p.fetch(Start, object.PieceChunks)
		}
		p.now += afterStarts
		site = append(site, p)
	}
	began := site[0].now
	var free time.Duration
	var queues []time.Duration
	for now := began; len(queues) < boxes*chunks; now += step {
		for _, p := range site {
			p.now = now
			for chunk := 0; chunk < chunks && now == began; chunk++ {
				p.want(who, priority, chunk)
			}
			for ; len(p.coming) > 0 && p.coming[0].at <= now; p.coming = p.coming[1:] {
				p.send(from.Box, p.coming[0].Chunk, bytesOf(p.coming[0].Chunk))
			}
			e := p.Flush(now)
			for _, a := range e.Asks {
				queues = append(queues, max(0, free-now-from.RTT))
				free = max(free, now+from.RTT) + seconds(object.ChunkBytes/speed)
				p.coming = append(p.coming, answer{Ask: a, at: free})
			}
			for _, b := range e.Bookings {
				for _, mate := range site {
					if mate != p {
						mate.Booked(b, now)
					}
				}
			}
		}
	}
	slices.Sort(queues)
	return float64(boxes*chunks) * object.ChunkBytes / speed / (free - began - from.RTT).Seconds(), queues[len(queues)/2]
}

func TestSiteMatesDownloadsTogetherFillTheLinkAndNotItsQueue(t *testing.T) {
	if used, queue := sharePipe(t, far, 30, "ann", Deep, 0); used < 0.9 || queue > 2*ownQueue {
		t.Errorf("they used %.0f%% of the link, and the median queue was %v", 100*used, queue)
	}
}

func TestSiteMatesPrefetchesTogetherLeaveHalfOfTheLinkOnlyWhileStartsAreLikely(t *testing.T) {
	if used, queue := sharePipe(t, far, 2, "ann", Soon, 0); used > 0.6 || queue > 0 {
		t.Errorf("just after starts they used %.0f%% of the link, and the median queue was %v", 100*used, queue)
	}
	if used, _ := sharePipe(t, far, 2, "ann", Soon, time.Minute/2); used < 0.75 {
		t.Errorf("long after any start they used %.0f%% of the link", 100*used)
	}
}

func TestGuessesLeaveHalfOfTheLinkOnlyWhileStartsAreLikely(t *testing.T) {
	// They begin in step, so at worst one finds a chunk of each of the other three ahead of it.
	worst := seconds(3 * object.ChunkBytes / (80 * mbit))
	if used, queue := sharePipe(t, near, 20, guesser, Background, 0); used > 0.6 || queue > worst {
		t.Errorf("just after starts they used %.0f%% of the link, and the median queue was %v", 100*used, queue)
	}
	if used, _ := sharePipe(t, near, 20, guesser, Background, time.Minute/2); used < 0.75 {
		t.Errorf("long after any start they used %.0f%% of the link", 100*used)
	}
}

func TestWhatIsWantedSoonLeavesHalfOfTheLinkOnlyWhileStartsAreLikely(t *testing.T) {
	for pause, isHalved := range map[time.Duration]bool{0: true, time.Minute / 2: false} {
		p := newPipe(t, 80*mbit, none, near)
		for range 30 {
			p.fetch(Start, object.PieceChunks)
		}
		p.now += pause
		used := 7 * object.ChunkBytes / p.speed / (p.fetch(Soon, 7) - near.RTT).Seconds()
		if isHalved && used > 0.6 || !isHalved && used < 0.75 {
			t.Errorf("%v after a start it used %.0f%% of the link", pause, 100*used)
		}
	}
}

func TestAPrefetchThatWaitsForItsShareOfTheLinkHoldsUpNoRead(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(20*ms).send("near", 0, bytesOf(0)).then("give ann 0")
	s.want(guesser, Soon, 10, 11).then("ask near for 10")
	s.after(4*ms).send("near", 10, bytesOf(10))
	s.want("ann", Rest, 1).then("ask near for 1", "give guesser 10")
}

func TestSiteMatesAreToldOfBulkAndNotOfStartsOrGuesses(t *testing.T) {
	for _, c := range []struct {
		who      string
		priority Priority
		bookings int
	}{
		{who: "ann", priority: Start},
		{who: guesser, priority: Background},
		{who: "ann", priority: Rest, bookings: 1},
		{who: guesser, priority: Soon, bookings: 1},
		{who: "repair", priority: Background, bookings: 1},
	} {
		s := play(t, near)
		if e := s.want(c.who, c.priority, 0).Flush(s.now); len(e.Asks) != 1 || len(e.Bookings) != c.bookings {
			t.Errorf("for %s at priority %d it made %d requests and %d bookings", c.who, c.priority, len(e.Asks), len(e.Bookings))
		}
	}
}

func TestASiteMateThatBooksTheWholeLinkDelaysNoStartAndBulkOnlyUntilItsTurn(t *testing.T) {
	s := play(t, near)
	s.Booked(Booking{Wire: time.Hour}, s.now)
	s.want("ann", Start, 0).then("ask near for 0")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.want("ann", Rest, 1).then()
	s.after(Rest.patience()).then("ask near for 1")
}

func TestAReaderHurriesWhatWasOnlyWantedSoon(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(20*ms).send("near", 0, bytesOf(0)).then("give ann 0")
	s.want(guesser, Soon, 10, 11).then("ask near for 10")
	s.after(4*ms).send("near", 10, bytesOf(10))
	s.want("ann", Rest, 11).then("ask near for 11", "give guesser 10")
}

func TestGuessesTakeTheirShareOfTheLinkOverALongRoundTrip(t *testing.T) {
	if used, _ := sharePipe(t, far, 100, guesser, Background, time.Minute/2); used < 0.75 {
		t.Errorf("with no readers, four boxes used %.0f%% of the link", 100*used)
	}
	p := newPipe(t, 80*mbit, none, far)
	p.who = guesser
	p.fetch(Background, 100)
	if used := 100 * object.ChunkBytes / p.speed / p.fetch(Background, 100).Seconds(); used < 0.75 {
		t.Errorf("a box that had fetched only guesses used %.0f%% of it", 100*used)
	}
}

func TestAFillBuildsLittleQueueOnALinkThatIsFarSlowerThanWasThought(t *testing.T) {
	p := newPipe(t, 10*mbit, none, far)
	p.who = guesser
	p.fetch(Background, 100)
	if worst, chunk := slices.Max(p.queues), seconds(object.ChunkBytes/p.speed); worst > 2*chunk {
		t.Errorf("a chunk met a queue of %v, and takes %v itself", worst, chunk)
	}
}

func TestAFillFindsTheRoomThatALoneChunksPaceHides(t *testing.T) {
	p := newPipe(t, 80*mbit, func() time.Duration { return 30 * ms }, far)
	for range 60 {
		p.fetch(Start, 1)
	}
	p.uplink.speed = 20 * mbit
	p.startsUntil.set(time.Hour)
	p.who = guesser
	p.fetch(Background, 100)
	p.queues = nil
	used := 100 * object.ChunkBytes / p.speed / p.fetch(Background, 100).Seconds()
	slices.Sort(p.queues)
	if queue := p.queues[len(p.queues)*3/4]; used < 0.4 || queue > ownQueue {
		t.Errorf("it used %.0f%% of the link, and a quarter of its chunks met a queue of %v", 100*used, queue)
	}
}

func TestAGuessThatASiteMateHasRefusedStillWaitsForItsShareOfTheLink(t *testing.T) {
	s := play(t, lead, far)
	s.site.paidAt[Background] = s.now + time.Second
	s.want(guesser, Background, 0).then("ask lead for 0")
	s.refuse("lead", 0, Absent).then()
	s.after(time.Second).then("ask far for 0")
}

// requestsFor counts the moments at which a box asks for any of a version's first chunks, once it knows its link.
func requestsFor(t *testing.T, speed float64, who string, priorities ...Priority) (requests int) {
	p := newPipe(t, speed, none, near)
	p.mates = 7
	for range 30 {
		p.fetch(Start, object.PieceChunks)
	}
	for chunk, priority := range priorities {
		p.want(who, priority, chunk)
	}
	for left := len(priorities); left > 0; p.after(ms) {
		asks := p.Flush(p.now).Asks
		asks = slices.DeleteFunc(asks, func(a Ask) bool { return a.Chunk < len(priorities)-left })
		left -= len(asks)
		requests += min(1, len(asks))
		for _, a := range asks {
			p.free = max(p.free, p.now+near.RTT) + seconds(object.ChunkBytes/speed)
			p.coming = append(p.coming, answer{Ask: a, at: p.free})
		}
		for ; len(p.coming) > 0 && p.coming[0].at <= p.now; p.coming = p.coming[1:] {
			p.send("near", p.coming[0].Chunk, bytesOf(p.coming[0].Chunk))
		}
	}
	return requests
}

func TestAShortReadOrGuessIsOneRequestUnlessTheLinkIsThin(t *testing.T) {
	for who, priorities := range map[string][]Priority{
		"ann":   {Start, Start, Start, Start, Rest, Rest, Rest},
		guesser: {Background, Background, Background, Background},
	} {
		if requests := requestsFor(t, 600*mbit, who, priorities...); requests != 1 {
			t.Errorf("on a wide link, %s took %d requests", who, requests)
		}
		if requests := requestsFor(t, 50*mbit, who, priorities...); requests < 3 {
			t.Errorf("on a thin link, %s took only %d requests", who, requests)
		}
	}
}
