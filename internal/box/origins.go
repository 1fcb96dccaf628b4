package box

import (
	"harborline.example/tidewater/internal/api/compress"
	"harborline.example/tidewater/internal/read/origin"
)

func (b *box) wireOrigins() error {
	b.compressor = compress.Publisher(b.publisher, b.ledger)
	b.origins = origin.New(origin.Config{
		Net:       b.mesh,
		Ledger:    b.ledger,
		Next:      b.delivery.Reader,
		Publisher: b.compressor,
		Census:    b.versionCensus,
		Log:       b.log,
	})
	return nil
}
