package delivery

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// An ordersHost implements orders.Host.
type ordersHost struct{ *Delivery }

// Deliver keeps a chunk before it wakes its readers, so that nobody finds it neither here nor on its way.
func (h ordersHost) Deliver(from roster.Box, rec object.Record, chunk int, data []byte, hashes object.ChunkHashes) {
	h.Engine.KeepOrdered(rec, chunk, data, hashes)
	h.Fetcher.Ordered(from, rec.Version, chunk, data, hashes)
}

func (h ordersHost) Fetch(v object.Version) {
	if rec, ok := h.Fetcher.Catalog.Lookup(v); ok {
		h.Engine.ExpectOrdered(rec)
		h.Fetcher.FetchUnsent(rec)
	}
}

func (h ordersHost) Speed() float64 {
	speed, _ := h.Fetcher.Uplink()
	return speed
}

func (h ordersHost) Affords(chance float64, bytes int64) bool { return h.Engine.Affords(chance, bytes) }

func (h ordersHost) IsShortOfCPU() bool { return h.Reader.Gate.IsShortOfCPU() }

func (h ordersHost) Note(d placement.Decision) { h.Engine.Note(d) }
