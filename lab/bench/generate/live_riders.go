package generate

import "slices"

const (
	// onTrainShare of the sessions are on a train. The rest stay on a platform, in a seat or in a shop.
	onTrainShare = 0.35
	// Trains run about three times faster than life, so that a session of a minute sees a few stations.
	shortestStopSeconds    = 9.0
	longestStopSeconds     = 16.0
	shortestTunnelSeconds  = 15.0
	longestTunnelSeconds   = 35.0
	shortestHeadwaySeconds = 20.0
	longestHeadwaySeconds  = 40.0
	// joinSeconds is the longest that a phone takes to join a station's network.
	joinSeconds = 2.0
)

// A stay is a time within reach of one site.
type stay struct {
	site     int
	from, to float64
}

// A rider is one session with one app. Between its stays it is out of reach, and asks for nothing.
type rider struct {
	number int
	stays  []stay
}

// runTrains makes the timetable: trains in both directions on every line, some of which are under way at the start.
func (d *liveDraft) runTrains() {
	for _, line := range d.town.lines {
		back := slices.Clone(line)
		slices.Reverse(back)
		earliest := -leadSeconds - float64(len(line))*(longestStopSeconds+longestTunnelSeconds)
		for _, stops := range [][]int{line, back} {
			for leaves := earliest; leaves < d.end; leaves += between(d.rng, shortestHeadwaySeconds, longestHeadwaySeconds) {
				d.trains = append(d.trains, d.runTrain(stops, leaves))
			}
		}
	}
}

func (d *liveDraft) runTrain(stops []int, t float64) (stays []stay) {
	for _, site := range stops {
		leaves := t + between(d.rng, shortestStopSeconds, longestStopSeconds)
		stays = append(stays, stay{site: site, from: t, to: leaves})
		t = leaves + between(d.rng, shortestTunnelSeconds, longestTunnelSeconds)
	}
	return stays
}

// newRider begins a session. One that begins and ends in a tunnel has no stays.
func (d *liveDraft) newRider(from, to float64) rider {
	d.riders++
	r := rider{number: d.riders}
	way := []stay{{site: d.presence.draw(d.rng), from: from - joinSeconds, to: to}}
	if d.rng.Float64() < onTrainShare {
		way = d.trainAt(from)
	}
	for _, s := range way {
		s.from = max(from, s.from+between(d.rng, 0, joinSeconds))
		s.to = min(to, s.to, d.end)
		if s.from < s.to {
			r.stays = append(r.stays, s)
		}
	}
	return r
}

// trainAt picks one of the trains that are under way. There always is one, as a journey is longer than a headway.
func (d *liveDraft) trainAt(t float64) []stay {
	for {
		train := oneOf(d.rng, d.trains...)
		if train[0].from <= t && t < train[len(train)-1].to {
			return train
		}
	}
}

// sessions plays an app's sessions until they have made a share of all the reads. They last meanSeconds on average,
// and begin in proportion to interest, which is at most 1.
func (d *liveDraft) sessions(share, meanSeconds float64, interest func(t float64) float64, app func(rider)) {
	d.repeatForReads(share*d.Rate*d.end, func() {
		from := between(d.rng, -leadSeconds, d.end)
		if d.rng.Float64() < interest(from) {
			app(d.newRider(from, from+meanSeconds*d.rng.ExpFloat64()))
		}
	})
}

// repeatForReads repeats something until it has made so many reads.
func (d *liveDraft) repeatForReads(reads float64, repeat func()) {
	for enough := len(d.reads) + int(reads); len(d.reads) <= enough; {
		repeat()
	}
}

// fetch reads a whole object, if the rider is still in reach.
func (d *liveDraft) fetch(t float64, r rider, s stay, it *item) {
	d.fetchSpan(t, r, s, it, span{0, it.bytes})
}

func (d *liveDraft) fetchSpan(t float64, r rider, s stay, it *item, part span) {
	if t >= 0 && t < s.to {
		d.reads = append(d.reads, read{at: t, rider: int32(r.number), site: int32(s.site), item: it, span: part})
	}
}

// nextRequest is when an app asks for something that an answer to its request at t told it of. The load is an open
// loop, so this allows for a usual answer over Wi-Fi, and can't wait for a slow one.
func (d *liveDraft) nextRequest(t float64) float64 { return t + between(d.rng, 0.02, 0.08) }
