package read

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// rumourWait outlasts a snapshot on a bad link, and a rumour that comes to nothing. A client that won't wait so long goes to another box.
	rumourWait = 40 * time.Second
	// The newest version is owed only by a box that has been running for 10 s. A read that begins within
	// justWoken, which leaves slack for the start itself, takes an old one after wokenWait.
	justWoken, wokenWait = 8 * time.Second, 5 * time.Second
	// rumourPause is short because catching up usually takes one round trip.
	rumourPause = 20 * time.Millisecond
)

// heedRumour waits until a box that is not fresh has what it has heard of. It is not cut off from those versions, only late.
func (r *Reader) heedRumour(ctx context.Context) error {
	heard, began := r.Catalog.Rumoured(), time.Now()
	owed := r.Catalog.Awake() > justWoken
	for heard > r.Catalog.Position() && (owed || time.Since(began) < wokenWait) {
		if time.Since(began) > rumourWait || !r.listen(ctx, rumourPause) {
			return tooFarBehind()
		}
		heard = min(heard, r.Catalog.Rumoured())
	}
	return nil
}

func tooFarBehind() error {
	return object.Refuse(object.NotNow, "this box is too far behind to know the newest version; try again, or try another box")
}
