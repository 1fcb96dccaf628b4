package consult

import (
	"bytes"
	"context"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// The records of a large version's parts can come to megabytes, and an excerpt is renewed every few seconds. So a box asks
// for them apart, a page at a time and only once, and keeps each page as it keeps any news.

const (
	// pageRetry is the pause before a page is asked for again, and syncPoll how often a read looks whether it has been synced.
	pageRetry = questionGap
	syncPoll  = 5 * time.Millisecond
)

func partsFact(rec *object.Record, page int) fact {
	return fact{Kind: ofParts, Text: strconv.Itoa(page), Version: rec.Version}
}

// isPageOf reports whether some parts are a record's. Voters that are put back from images give numbers again.
func isPageOf(x *object.Excerpt, rec *object.Record) bool {
	return x.Numbered.Root == rec.Root && bytes.Equal(x.Numbered.Manifest, rec.Manifest)
}

// ToldParts gives a page of a large version's parts, or nil unless the box has been sent that and has synced it. Do not modify them.
func (s *Service) ToldParts(rec *object.Record, page int) []object.Record {
	k := s.told.about(partsFact(rec, page), 0)
	if k == nil || k.serial > s.told.synced.Load() || !isPageOf(k.Excerpt, rec) {
		return nil
	}
	return k.Excerpt.Staged
}

// AskForParts returns when ToldParts has a page, or the box has its own record of the version, or no trusted box answers any more, or ctx ends.
func (s *Service) AskForParts(ctx context.Context, rec *object.Record, page int) {
	for s.ToldParts(rec, page) == nil && s.Catalog.Position() < rec.Version && s.IsAnswered() {
		pause := syncPoll
		if k := s.told.about(partsFact(rec, page), 0); (k == nil || !isPageOf(k.Excerpt, rec)) && !s.fetchParts(ctx, rec, page) {
			pause = pageRetry
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// fetchParts reports whether the page came, and is kept.
func (s *Service) fetchParts(ctx context.Context, rec *object.Record, page int) bool {
	summary := s.Catalog.Summary()
	topic := object.Topic{Name: rec.Name, Version: rec.Version, PartsPage: page}
	got, err := s.obtain(ctx, question{Topic: topic, HistoryID: summary.HistorySpan.ID}, s.own)
	if err != nil {
		return false
	}
	s.mu.Lock()
	s.noteAnsweredLocked(got.signed)
	s.mu.Unlock()
	return isInSameHistory(got.excerpt, summary.Here()) && isPageOf(got.excerpt, rec) && s.told.takeParts(partsFact(rec, page), got.excerpt, got.terms)
}

// takeParts keeps a page, and reports false if there is no room.
func (t *told) takeParts(f fact, page *object.Excerpt, terms *knownTerms) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if k := t.facts[f]; k != nil && k.Excerpt == page { // by another read that shared the answer
		return true
	}
	if t.bytes >= roomForNames {
		return false
	}
	t.keepLocked(&kept{Excerpt: page, TermsHash: terms.hash, Facts: []fact{f}, terms: terms})
	return true
}
