package ledger

import "harborline.example/tidewater/internal/object"

// ExpediteSeries is Expedite for the records of one series. It lasts while it is called at least once a second.
func (l *Ledger) ExpediteSeries(s object.Series) { l.follower.ExpediteSeries(s) }
