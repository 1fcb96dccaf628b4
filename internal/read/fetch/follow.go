package fetch

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
)

// Follow asks for the next part of a client's read, and doesn't wait. That read has been admitted
// already, and is not shed halfway.
func (f *Fetcher) Follow(ctx context.Context, want locate.Want, patience time.Duration) api.Body {
	s := f.newStream(ctx, want.Record, want.Span, true)
	s.from = f.describe(nil, want.Also, machine.Holder)
	s.patience = patience
	s.fill()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.goToClientLocked()
	return s
}
