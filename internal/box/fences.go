package box

import (
	"context"

	"harborline.example/tidewater/internal/httpd/server"
)

// fenceConnections tells the ports what each request may replace.
func (b *box) fenceConnections() {
	fences := server.NewFences(b.ledger, b.ports.web, b.ports.s3, b.ports.admin)
	fences.Contact = b.ledger.WatchContact()
	fences.AfterChange = b.wireHTTP3()
	b.add("connections' fences", fences.Run)
	b.add("contact with the ledger", func(ctx context.Context) error {
		fences.Contact.Run(ctx)
		return nil
	})
}
