package ledger

import "harborline.example/tidewater/internal/object"

// ExpediteSeries is Expedite for the records of one series. It lasts while it is called at least once a second.
func (f *Freshness) ExpediteSeries(s object.Series) { f.follower.ExpediteSeries(s) }
