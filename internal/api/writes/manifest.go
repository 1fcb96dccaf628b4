package writes

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// listerOf reads a playlist, and gives a test of whether it may list a name. A playlist that it
// doesn't understand may list any, as may one that spells names with HLS's variables.
func listerOf(playlist []byte) func(name string) bool {
	var manifest dashElement
	var series []dashSeries
	switch {
	case bytes.HasPrefix(playlist, []byte("#EXTM3U")) && !variableInPath.Match(playlist):
		playlist = hints.ReplaceAll(playlist, nil)
	case xml.Unmarshal(playlist, &manifest) == nil && manifest.Type == "dynamic":
		series = manifest.series(dashTemplate{})
	default:
		return func(string) bool { return true }
	}
	text := escapes.ReplaceAllStringFunc(strings.ReplaceAll(string(playlist), "&amp;", "&"), unescape)
	return func(name string) bool {
		for _, s := range series {
			if s.lists(name) {
				return true
			}
		}
		return strings.Contains(text, path.Base(name)) || bytes.Contains(playlist, []byte(path.Base(name)))
	}
}

var (
	// hints are the lines of an HLS playlist that name a segment which is yet to be finished.
	hints   = regexp.MustCompile(`(?m)^#EXT-X-(PREFETCH|PRELOAD-HINT):.*$`)
	escapes = regexp.MustCompile(`%[0-9A-Fa-f]{2}`)
	// variableInPath leaves out a variable in a query, which is where a token goes.
	variableInPath = regexp.MustCompile(`(?m)(^|URI=")[^?"#\n]*\{\$`)
	// identifiers are those of a DASH template, such as $Number%05d$.
	identifiers = regexp.MustCompile(`\$([A-Za-z]*)[^$]*\$`)
)

func unescape(escaped string) string {
	text, err := url.PathUnescape(escaped)
	if err != nil {
		return escaped
	}
	return text
}

// A dashElement is an MPD, a Period, an AdaptationSet or a Representation.
type dashElement struct {
	Type            string        `xml:"type,attr"`
	ID              string        `xml:"id,attr"`
	Template        dashTemplate  `xml:"SegmentTemplate"`
	Periods         []dashElement `xml:"Period"`
	Sets            []dashElement `xml:"AdaptationSet"`
	Representations []dashElement `xml:"Representation"`
}

type dashTemplate struct {
	Media          string `xml:"media,attr"`
	Initialization string `xml:"initialization,attr"`
	StartNumber    *int64 `xml:"startNumber,attr"`
	Timeline       []struct {
		Time     *int64 `xml:"t,attr"`
		Duration int64  `xml:"d,attr"`
		Repeats  int64  `xml:"r,attr"`
	} `xml:"SegmentTimeline>S"`
}

// A dashSeries is the names that one template gives for one representation.
type dashSeries struct {
	// names has a group for each $Number$ or $Time$, and ends has the first value that is not listed.
	names *regexp.Regexp
	ends  map[string]int64
}

// series gives those of an element and all that is in it. An inner template overrides an outer.
func (e *dashElement) series(outer dashTemplate) (all []dashSeries) {
	t := e.Template
	t.Media = cmp.Or(t.Media, outer.Media)
	t.Initialization = cmp.Or(t.Initialization, outer.Initialization)
	t.StartNumber = cmp.Or(t.StartNumber, outer.StartNumber, new(int64(1)))
	if t.Timeline == nil {
		t.Timeline = outer.Timeline
	}
	inner := append(append(e.Periods, e.Sets...), e.Representations...)
	for i := range inner {
		all = append(all, inner[i].series(t)...)
	}
	if len(inner) > 0 {
		return all
	}
	// With no timeline, players go by the clock, and the manifest lists no segment.
	ends := map[string]int64{"Number": *t.StartNumber, "Time": 0}
	for _, s := range t.Timeline {
		count := max(s.Repeats, 0) + 1
		ends["Number"] += count
		ends["Time"] = *cmp.Or(s.Time, new(ends["Time"])) + count*s.Duration
	}
	for _, template := range [...]string{t.Media, t.Initialization} {
		names, err := regexp.Compile(patternOf(template, e.ID))
		if template != "" && err == nil {
			all = append(all, dashSeries{names: names, ends: ends})
		}
	}
	return all
}

// patternOf turns a template into an expression for the end of a name.
func patternOf(template, representation string) string {
	template, _, _ = strings.Cut(template, "?")
	if _, afterHost, isURL := strings.Cut(template, "://"); isURL {
		template = path.Base(afterHost)
	}
	literals := identifiers.Split(strings.TrimLeft(template, "./"), -1)
	var pattern strings.Builder
	for i, identifier := range identifiers.FindAllStringSubmatch(template, -1) {
		pattern.WriteString(regexp.QuoteMeta(unescape(literals[i])))
		switch identifier[1] {
		case "RepresentationID":
			pattern.WriteString(regexp.QuoteMeta(representation))
		case "Number", "Time":
			pattern.WriteString(`(?P<` + identifier[1] + `>\d+)`)
		default:
			pattern.WriteString(`.+?`)
		}
	}
	return pattern.String() + regexp.QuoteMeta(unescape(literals[len(literals)-1])) + "$"
}

func (s dashSeries) lists(name string) bool {
	groups := s.names.FindStringSubmatch(name)
	for i := 1; i < len(groups); i++ {
		value, _ := strconv.ParseInt(groups[i], 10, 64)
		if value >= s.ends[s.names.SubexpNames()[i]] {
			return false
		}
	}
	return groups != nil
}
