package generate

import (
	"fmt"
	"math"
	"sort"
)

const (
	// An encoder sends a playlist once the segment in it has been saved. The load is an open loop, so it allows this long.
	segmentUploadSeconds = 0.25
	// playlistUploadSeconds is allowed before any player hears of the playlist.
	playlistUploadSeconds = 0.05
	// edgeShare of the players are told of each segment, by a held request or a message, and so ask in step. The others
	// reload the playlist once a segment, each by a clock of its own.
	edgeShare = 0.6
	// startSegments fill a player's buffer when it joins, or comes back in reach.
	startSegments = 3
	// A player changes its rendition, and a viewer the stream, about so often.
	renditionSeconds = 25.0
	zapSeconds       = 90.0
)

// A stream is one live broadcast in HLS.
type stream struct {
	site int
	// audience is its pull, beside the other streams that are on the air.
	audience       float64
	segmentSeconds float64
	from, until    float64

	master     *item
	renditions []rendition
	// listed has, for each segment, when the playlists that name it are on their way to players.
	listed []float64
}

// A rendition is a stream at one bit rate.
type rendition struct {
	playlist *item
	segments []*item
}

// encode publishes a stream. Its renditions are cut at the same instants, and each segment has a name that can't be guessed.
func (d *liveDraft) encode(s stream, ladderKbit ...float64) *stream {
	folder := "live/" + d.token()
	s.master = &item{name: folder + "/master.m3u8", bytes: 1000}
	d.put(s.from, s.site, 0, s.master)
	for _, kbit := range ladderKbit {
		s.renditions = append(s.renditions, rendition{playlist: &item{name: fmt.Sprintf("%s/%.0fk/index.m3u8", folder, kbit), bytes: 1200}})
	}
	for cut := s.from + between(d.rng, 0.5, 1)*s.segmentSeconds; cut+2*segmentUploadSeconds < min(s.until, d.end); cut += s.segmentSeconds {
		// A busy picture makes every rendition larger.
		action := between(d.rng, 0.7, 1.3)
		for i, kbit := range ladderKbit {
			r := &s.renditions[i]
			segment := &item{name: fmt.Sprintf("%s/%.0fk/%s.ts", folder, kbit, d.token()), bytes: d.sizeAround(action*kbit*1000/8*s.segmentSeconds, 0.05)}
			r.segments = append(r.segments, segment)
			encoding := between(d.rng, 0, 0.03)
			d.put(cut+encoding, s.site, 0, segment)
			d.put(cut+encoding+segmentUploadSeconds, s.site, 0, r.playlist)
		}
		s.listed = append(s.listed, cut+segmentUploadSeconds+playlistUploadSeconds)
	}
	return &s
}

// listedBy counts the segments that a player can know of.
func (s *stream) listedBy(t float64) int {
	return sort.Search(len(s.listed), func(i int) bool { return s.listed[i] > t })
}

// tuneIn picks one of the streams that have not ended, or nil.
func (d *liveDraft) tuneIn(t float64, streams []*stream) *stream {
	var choices []*stream
	for _, s := range streams {
		if s.from <= max(0, t) && s.listedBy(t) < len(s.listed) {
			choices = append(choices, s)
		}
	}
	if len(choices) == 0 {
		return nil
	}
	return choices[weigh(len(choices), func(i int) float64 { return choices[i].audience }).draw(d.rng)]
}

// A player is what a viewer's app remembers.
type player struct {
	// lag is how long after a segment is listed the player asks, if it is at the edge.
	lag    float64
	atEdge bool

	stream    *stream
	rendition int
	// next is the first segment that it hasn't asked for.
	next int
}

// watch plays live streams for as long as the rider stays. After a tunnel it skips to the live edge.
func (d *liveDraft) watch(r rider, streams []*stream) {
	p := player{atEdge: d.rng.Float64() < edgeShare, lag: 0.15 * math.Exp(0.6*d.rng.NormFloat64())}
	for _, s := range r.stays {
		for t := s.from; t < s.to; t = d.nextReload(t, p) {
			if p.stream == nil || p.next == len(p.stream.listed) || d.rng.Float64() < p.stream.segmentSeconds/zapSeconds {
				p.stream = d.tuneIn(t, streams)
				if p.stream == nil || p.stream.listed[0] >= s.to {
					return
				}
				t = max(t, p.stream.listed[0]+p.lag)
				p.next = 0
				p.rendition = d.rng.IntN(len(p.stream.renditions))
				d.fetch(t, r, s, p.stream.master)
				t = d.nextRequest(t)
			}
			d.reload(t, r, s, &p)
		}
	}
}

// reload reads the playlist, and then what is new in it.
func (d *liveDraft) reload(t float64, r rider, s stay, p *player) {
	if d.rng.Float64() < p.stream.segmentSeconds/renditionSeconds {
		p.rendition = min(len(p.stream.renditions)-1, max(0, p.rendition+oneOf(d.rng, -1, 1)))
	}
	rendition := p.stream.renditions[p.rendition]
	listed := p.stream.listedBy(t)
	d.fetch(t, r, s, rendition.playlist)
	for _, segment := range rendition.segments[max(p.next, listed-startSegments):listed] {
		t = d.nextRequest(t)
		d.fetch(t, r, s, segment)
	}
	p.next = listed
}

func (d *liveDraft) nextReload(t float64, p player) float64 {
	jitter := between(d.rng, 0, 0.03)
	if p.atEdge && p.next < len(p.stream.listed) {
		return p.stream.listed[p.next] + p.lag + jitter
	}
	return t + p.stream.segmentSeconds + jitter
}
