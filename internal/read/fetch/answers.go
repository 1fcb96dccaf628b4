package fetch

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func (f *Fetcher) arrived(from roster.Member, m peer.Message) {
	version, chunk, fetched := parseTag(m.Tag)
	c := machine.Chunk{From: from.Box, Chunk: chunk, Data: m.Body, Hash: object.Sum(m.Body), Fetched: fetched != 0}
	// ChunkHashes are kept and shared without counting, so their buffer is left to the collector.
	if chunk != machine.ChunkHashes {
		c.Ref = m.Ref
		defer m.Ref.Release()
	}
	f.step(version, func(step *machine.Step) { step.Arrived(c) })
}

func (f *Fetcher) refused(from roster.Member, m peer.Message) {
	version, chunk, code := parseTag(m.Tag)
	why := machine.Refusal(code)
	role := machine.Holder
	if why == machine.Crowded {
		role = machine.Referred
	}
	instead := f.describe(nil, parseBoxes(m.Body), role)
	wasAsked := false
	f.step(version, func(step *machine.Step) { wasAsked = step.Refused(from.Box, chunk, why, instead) })
	if wasAsked && why == machine.Absent && chunk != machine.ChunkHashes {
		f.Scent.Forget(object.Record{Version: version}.PieceOf(chunk), from.Box)
	}
}

// turnedBack takes a request that did not reach its box, because that or a relay is late. The box
// is asked again if no other will do.
func (f *Fetcher) turnedBack(from roster.Member, m peer.Message) {
	f.stepForEachChunk(m.Body, func(step *machine.Step, _ object.Version, chunk int) {
		step.Refused(from.Box, chunk, machine.Crowded, nil)
	})
}

// stepForEachChunk makes an event of each chunk in a request. One that is malformed has none.
func (f *Fetcher) stepForEachChunk(request []byte, event func(step *machine.Step, v object.Version, chunk int)) {
	runs, _ := parseRuns(request)
	b := f.newBatch()
	for _, r := range runs {
		b.on(r.version, func() {
			for chunk := r.first; chunk < r.first+r.count; chunk++ {
				event(b.begin(), r.version, chunk)
			}
		})
	}
	b.send()
}

func (f *Fetcher) reported(from roster.Member, m peer.Message) {
	if from.Site == f.self.Site {
		f.stepMachine(func(step *machine.Step) { step.Reported(parseReport(m.Tag), f.now()) })
	}
}

func (f *Fetcher) search(s machine.Search) {
	boxes, err := f.Locator.Find(f.life, locate.Want{Record: s.Record, Span: s.Record.ChunkSpan(s.Chunk), Also: s.Pointed, Failed: s.Failed})
	sources := f.describe(nil, boxes, machine.NoReferral)
	if err == nil && len(sources) == 0 {
		err = object.Refuse(object.NotNow, "the box that has it is not yet known here; try again")
	}
	f.step(s.Record.Version, func(step *machine.Step) { step.Found(s, sources, err) })
}
