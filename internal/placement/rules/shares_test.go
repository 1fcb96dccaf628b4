package rules

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestASiteIsWholeOnlyIfAllWhoShareItOutAgreeAndHaveTheirParts(t *testing.T) {
	share := func(edit func(*Share, *Amounts)) *Share {
		s := &Share{Position: 9, Division: 7, Boxes: 2}
		amounts := Amounts{Needed: 100, Held: 50}
		edit(s, &amounts)
		if s.Prefixes == nil {
			s.Prefixes = map[uint64]Amounts{AllPrefixes: amounts}
		}
		return s
	}
	sound := share(func(*Share, *Amounts) {})
	outdated := share(func(s *Share, _ *Amounts) { s.IsOutdated = true })
	for name, c := range map[string]struct {
		shares []*Share
		asOf   object.Version
		want   FillState
	}{
		"both have theirs":             {shares: []*Share{sound, sound}, want: Whole},
		"nobody answers":               {want: Silent},
		"one is silent":                {shares: []*Share{sound}, want: Counting},
		"one has made no survey":       {shares: []*Share{nil, sound}, want: Counting},
		"they divide it differently":   {shares: []*Share{sound, share(func(s *Share, _ *Amounts) { s.Division++ })}, want: Counting},
		"one has not heard of it":      {shares: []*Share{sound, share(func(s *Share, _ *Amounts) { s.Prefixes = map[uint64]Amounts{} })}, want: Counting},
		"one's figures are impossible": {shares: []*Share{sound, share(func(_ *Share, a *Amounts) { a.Lacking = -1 })}, want: Counting},
		"it has changed since":         {shares: []*Share{sound, outdated}, want: Counting},
		"it changed after the asking":  {shares: []*Share{sound, outdated}, asOf: 9, want: Whole},
		"they surveyed too early":      {shares: []*Share{sound, sound}, asOf: 10, want: Counting},
		"one lacks some":               {shares: []*Share{sound, share(func(_ *Share, a *Amounts) { a.Lacking = 1 })}, want: Filling},
		"one lacks only later names":   {shares: []*Share{sound, share(func(_ *Share, a *Amounts) { a.Add(Amounts{Lacking: 1, LackingSince: 10}) })}, asOf: 9, want: Whole},
		"one lacks an earlier name too": {shares: []*Share{
			share(func(_ *Share, a *Amounts) { a.Add(Amounts{Lacking: 1, LackingSince: 9}) }),
			share(func(_ *Share, a *Amounts) { a.Add(Amounts{Lacking: 1, LackingSince: 10}) }),
		}, asOf: 9, want: Filling},
		"one has yet to hash its part": {shares: []*Share{share(func(_ *Share, a *Amounts) { a.IsUnverified = true }), sound}, want: Counting},
		"one has no room":              {shares: []*Share{sound, share(func(_ *Share, a *Amounts) { a.NoRoom = 1 })}, want: NoRoom},
	} {
		if got := FillOf(c.shares, AllPrefixes, c.asOf); got.State != c.want {
			t.Errorf("%s: the site is %+v, want %s", name, got, c.want)
		}
	}
}
