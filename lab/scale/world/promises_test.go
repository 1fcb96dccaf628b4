package world

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// A scene is one version, whose holders a test chooses from three boxes of one site and one of another.
type scene struct {
	*promises
	object *named
	record object.Record
	path   string
	near   []*box
	far    *box
}

func newScene() *scene {
	home := new(site)
	s := &scene{
		promises: newPromises(func() time.Duration { return 0 }),
		object:   &named{name: "town/map"},
		record:   object.Record{Version: 7, Upload: object.UploadID{1}},
		near:     []*box{{site: home}, {site: home}, {site: home}},
		far:      &box{site: new(site)},
	}
	s.path = floorFolder + store.Label{Upload: s.record.Upload, Version: s.record.Version}.String()
	return s
}

func (s *scene) publishOn(holders ...*box) {
	for _, b := range holders {
		s.copyMade(b, s.path)
	}
	s.acknowledged(s.object, s.record)
}

func (s *scene) expectBroken(t *testing.T, want map[promise]int) {
	t.Helper()
	if !maps.Equal(s.tally(), want) {
		t.Errorf("the violations are %v, not %v", s.tally(), want)
	}
}

func TestThreeCopiesInOneSiteAreNotSaved(t *testing.T) {
	s := newScene()
	s.publishOn(s.near...)
	s.expectBroken(t, map[promise]int{saved: 1})
}

func TestOnlyASurplusCopyMayGo(t *testing.T) {
	s := newScene()
	s.publishOn(s.near[0], s.near[1], s.near[2], s.far)
	s.copyRemoved(s.near[0], s.path)
	s.expectBroken(t, nil)
	s.copyRemoved(s.near[1], s.path)
	s.expectBroken(t, map[promise]int{kept: 1})
}

func TestAVersionFallsDueTenSecondsAfterAHeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene()
		reader := s.near[2]
		s.setInReach([]*box{s.far}, true)
		s.publishOn(s.near[0], s.near[1], s.far)
		time.Sleep(time.Minute)
		s.setInReach([]*box{reader}, true)
		time.Sleep(visibleIn - time.Millisecond)
		if s.due(reader, s.object) != 0 {
			t.Error("it was due before the box had been in reach for 10 s")
		}
		time.Sleep(time.Millisecond)
		if s.due(reader, s.object) != s.record.Version {
			t.Error("it was not due after 10 s")
		}
	})
}

func TestTheSmallSideOfACutOwesWhatItHeardOfAndHas(t *testing.T) {
	refusal := object.Refuse(object.NotNow, "no copy is in reach")
	for name, c := range map[string]struct {
		newsAge    time.Duration
		withHolder bool
		want       map[promise]int
	}{
		"it has the news and a copy": {newsAge: visibleIn, withHolder: true, want: map[promise]int{visible: 1}},
		"it has no copy":             {newsAge: visibleIn},
		"it may not have heard":      {newsAge: visibleIn - time.Millisecond, withHolder: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene()
				reader := &box{site: s.far.site}
				s.setInReach(append(s.near, s.far, reader), true)
				s.publishOn(s.near[0], s.near[1], s.far)
				time.Sleep(c.newsAge)
				s.setCutOff([]*box{reader})
				if c.withHolder {
					s.setCutOff([]*box{s.far})
				}
				time.Sleep(time.Minute)
				due := s.due(reader, s.object)
				s.answered(reader, s.object, due, s.record.Version, nil)
				s.expectBroken(t, nil)
				s.answered(reader, s.object, due, 0, refusal)
				s.expectBroken(t, c.want)
			})
		})
	}
}

func TestWrongOrMissingBytesDoNotMatch(t *testing.T) {
	for served, want := range map[string]bool{"timetable": true, "timetablE": false, "timetabl": false, "timetables": false} {
		right, _ := matches(api.Answer{First: []byte(served)}, []byte("timetable"))
		if right != want {
			t.Errorf("matches(%q) is %v", served, right)
		}
	}
}
