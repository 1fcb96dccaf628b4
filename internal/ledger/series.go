package ledger

import "harborline.example/tidewater/internal/object"

// ExpediteSeries is Expedite for the records of one series. It lasts while it is called at least once a second.
func (f *Freshness) ExpediteSeries(s object.Series) { f.follower.ExpediteSeries(s) }

// ShortenBatches is for a read of a name that has just been rewritten, which a long batch would have made stale.
func (f *Freshness) ShortenBatches() { f.follower.ShortenBatches() }

// DeferUnless lets a box that gets short batches defer those with no name that is needed, until one is looked up. Call it before Run.
func (f *Freshness) DeferUnless(isNeeded func(object.Name) bool) { f.follower.DeferUnless(isNeeded) }
