package hls

import (
	"compress/gzip"
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

const (
	// early has segment 7 whole, in two parts, and the first part of segment 8.
	head  = "#EXTM3U\r\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-PART:a\n#EXT-X-PART:b\n#EXTINF:2,\n7.ts\n#EXT-X-PART:c\n"
	early = head + "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"parts/8%20b.ts?k=v\"\n"
	later = head + "#EXT-X-PART:d\n"
)

// A store is a Catalog and an api.Reader.
type store struct {
	mu      sync.Mutex
	newest  map[object.Name]object.Record
	bodies  []string
	watcher func(ledger.Change)
}

func (s *store) WatchApart(watcher func(ledger.Change)) { s.watcher = watcher }
func (*store) Expedite() (done func())                  { return func() {} }

func (s *store) Newest(name object.Name) (object.Record, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rec, ok := s.newest[name]
	return rec, ok
}

func (s *store) publish(name object.Name, body string) {
	s.mu.Lock()
	s.bodies = append(s.bodies, body)
	rec := object.Record{Name: name, Version: object.Version(len(s.bodies)), Root: object.Sum([]byte(body))}
	if strings.HasPrefix(body, "\x1f\x8b") {
		rec.Meta = map[string]string{"content-encoding": "gzip"}
	}
	s.newest[name] = rec
	s.mu.Unlock()
	s.watcher(ledger.Change{Record: rec})
}

func (s *store) Open(_ context.Context, q api.Query) (api.Answer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rec, ok := s.newest[q.Name]
	if !ok {
		return api.Answer{}, object.Refuse(object.NotFound, "no such object")
	}
	return api.Answer{Record: rec, First: []byte(s.bodies[rec.Version-1])}, nil
}

func TestAReadIsHeldOnlyUntilItCanBeAnsweredOrItsTimeIsUp(t *testing.T) {
	const published = 300 * time.Millisecond
	for what, c := range map[string]struct {
		name        object.Name
		query, want string
		refusal     object.Reason
		held        time.Duration
	}{
		"no directive":                    {name: "tv/a.m3u8", query: "x=%", want: early},
		"a listed segment":                {name: "tv/a.m3u8", query: "_HLS_msn=7", want: early},
		"a listed part":                   {name: "tv/a.m3u8", query: "_HLS_msn=8&_HLS_part=0", want: early},
		"a part beyond its segment's end": {name: "tv/a.m3u8", query: "_HLS_msn=7&_HLS_part=5", want: early},
		"the next part":                   {name: "tv/a.m3u8", query: "_HLS_msn=8&_HLS_part=1", want: later, held: published},
		"a segment that never ends":       {name: "tv/a.m3u8", query: "_HLS_msn=8", refusal: object.NotNow, held: 6 * time.Second},
		"a segment far ahead":             {name: "tv/a.m3u8", query: "_HLS_msn=11", refusal: object.Malformed, held: catchUpTime},
		"a part of no segment":            {name: "tv/a.m3u8", query: "_HLS_part=1", refusal: object.Malformed},
		"no number":                       {name: "tv/a.m3u8", query: "_HLS_msn=-1", refusal: object.Malformed},
		"a stream that has ended":         {name: "tv/b.m3u8", query: "_HLS_msn=99", want: head + "#EXT-X-ENDLIST"},
		"the hinted part":                 {name: "tv/parts/8 b.ts", want: "bytes", held: published},
		"a hinted part that never comes":  {name: "tv/never.ts", refusal: object.NotFound, held: 6 * time.Second},
		"a hint for the host name":        {name: "tv/hosted.ts", refusal: object.NotFound, held: 6 * time.Second},
		"a playlist that came gzipped":    {name: "tv/e.m3u8", query: "_HLS_msn=8", refusal: object.NotNow, held: 6 * time.Second},
		"a name that is not hinted":       {name: "tv/parts/9.ts", refusal: object.NotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &store{newest: map[object.Name]object.Record{}}
			r := New(s, s)
			s.publish("tv/a.m3u8", early)
			s.publish("tv/b.m3u8", head+"#EXT-X-ENDLIST")
			s.publish("tv/c.m3u8", head+`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="/tv/never.ts"`)
			s.publish("tv/d.m3u8", head+`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="https://tv.example/hosted.ts"`)
			var packed strings.Builder
			packer := gzip.NewWriter(&packed)
			packer.Write([]byte(early))
			packer.Close()
			s.publish("tv/e.m3u8", packed.String())
			time.AfterFunc(published, func() {
				s.publish("tv/parts/8 b.ts", "bytes")
				s.publish("tv/a.m3u8", later)
			})
			began := time.Now()
			answer, err := r.Open(t.Context(), api.Query{Name: c.name, Proof: api.Proof{RawQuery: c.query}})
			var refusal object.Reason
			if err != nil {
				refusal = object.AsRefusal(err).Reason
			}
			if string(answer.First) != c.want || refusal != c.refusal || time.Since(began) != c.held || r.news.held != 0 {
				t.Errorf("%s: after %v, got %q and %v", what, time.Since(began), answer.First, err)
			}
		})
	}
}
