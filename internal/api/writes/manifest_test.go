package writes

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const liveDASH = `<?xml version="1.0"?><MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic"><Period>
<AdaptationSet><Representation id="0">
  <SegmentTemplate initialization="init-$RepresentationID$.m4s" media="chunk-$RepresentationID$-$Number%05d$.m4s" startNumber="4">
  <SegmentTimeline><S t="0" d="2" r="1"/><S d="3"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>
<AdaptationSet><SegmentTemplate media="$RepresentationID$/t$Time$.m4s"><SegmentTimeline><S t="10" d="5" r="1"/></SegmentTimeline>
  </SegmentTemplate><Representation id="audio"/></AdaptationSet>
<AdaptationSet><Representation id="c"><SegmentTemplate media="clock-$Number$.m4s" duration="2"/></Representation></AdaptationSet>
<AdaptationSet><Representation id="l"><SegmentList><SegmentURL media="one.m4s"/></SegmentList></Representation></AdaptationSet>
</Period></MPD>`

func TestWhichNamesAPlaylistMayList(t *testing.T) {
	for _, c := range []struct{ playlist, listed, unlisted string }{
		{
			playlist: liveDASH,
			listed:   "init-0.m4s chunk-0-00004.m4s chunk-0-00006.m4s audio/t15.m4s one.m4s",
			unlisted: "chunk-0-00007.m4s chunk-1-00004.m4s audio/t20.m4s clock-1.m4s two.m4s",
		},
		{playlist: "#EXTM3U\n#EXTINF:2,\nv/caf%C3%A9-1.ts?a=b\n#EXT-X-PREFETCH:2.ts\n", listed: "v/café-1.ts", unlisted: "2.ts 3.ts"},
		{playlist: strings.Replace(liveDASH, "dynamic", "static", 1), listed: "clock-9.m4s"},
		{playlist: "\x1f\x8b compressed", listed: "1.ts"},
		{playlist: "#EXTM3U\n{$prefix}1.ts\n", listed: "s1.ts"},
		{playlist: "#EXTM3U\n#EXT-X-MAP:URI=\"{$init}\"\n", listed: "init.mp4"},
		{playlist: "#EXTM3U\n1.ts?{$token}\n", listed: "1.ts", unlisted: "2.ts"},
		{playlist: "", listed: "1.ts"},
	} {
		lists := listerOf([]byte(c.playlist))
		for want, names := range map[bool]string{true: c.listed, false: c.unlisted} {
			for name := range strings.FieldsSeq(names) {
				if lists("live/final/"+name) != want {
					t.Errorf("%.20q lists %s: %v", c.playlist, name, !want)
				}
			}
		}
	}
}

func TestAManifestWaitsOnlyForAnUploadThatItListsAndForThatOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(farOn{})
		waitOfManifest := func() time.Duration {
			time.Sleep(time.Millisecond)
			began := time.Now()
			manifest := q.Join(t.Context(), "live/final/live.mpd")
			defer manifest.Done()
			io.Copy(io.Discard, manifest.Watch(strings.NewReader(liveDASH)))
			if err := manifest.Await(); err != nil {
				t.Error(err)
			}
			return time.Since(began)
		}
		defer q.Join(t.Context(), "live/final/chunk-0-00007.m4s").Done()
		if waited := waitOfManifest(); waited != 0 {
			t.Errorf("it waited %v for a segment that is being encoded", waited)
		}
		defer q.Join(t.Context(), "live/final/chunk-0-00006.m4s").Done()
		if first, next := waitOfManifest(), waitOfManifest(); first != segmentPatience || next != 0 {
			t.Errorf("for a segment that is stuck, one waited %v and the next %v", first, next)
		}
	})
}
