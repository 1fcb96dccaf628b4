package orders

import (
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// This file is the publisher's and the holders' side. It implements publish.Orders.

// Mark gives a draft's id its series. While some box may know nothing of orders, no version has one.
func (o *Orders) Mark(draft object.Record) object.UploadID {
	if o.ledger.Format() < catalog.Format4 {
		return draft.Upload
	}
	newest, exists := o.ledger.Newest(draft.Name)
	return draft.Upload.InSeries(o.self.Box, exists && !newest.Deleted)
}

// Readers lists some of the sites that have ordered a draft, and gives the most that it may hold. There are none if nobody has.
func (o *Orders) Readers(draft object.Record) (_ []roster.Site, maxBytes int64) {
	draft.Size = 1 // it isn't known yet
	o.mu.Lock()
	defer o.mu.Unlock()
	r := o.orders[draft.Series()]
	if r == nil || !isOrderable(&draft) {
		return nil, 0
	}
	return append(r.sitesBelow(), o.self.Site), MaxBytes
}

// Dispatch sends an upload down its tree. It returns the label with which the holders pass their chunks to Held.
func (o *Orders) Dispatch(draft object.Record, intent []byte, hashes object.ChunkHashes, chunks [][]byte, holders []roster.Member) []byte {
	l := label{Intent: intent, Hashes: hashes, Key: object.LeadKey(draft.Series().Key())}
	for _, m := range holders {
		l.Saved = append(l.Saved, m.Site)
	}
	encoded := wire.Encode(l)
	go func() { // the floor's copies go first, since the commit waits for them
		for index, chunk := range chunks {
			o.take(o.self, part{Upload: draft.Upload, Label: encoded, Index: index, Data: chunk})
		}
	}()
	return encoded
}

// Held takes a chunk that has come to be saved on this box's floor, for the box that brings its series into the site.
func (o *Orders) Held(upload object.UploadID, encodedLabel []byte, index int, data []byte) {
	p := part{Upload: upload, Label: encodedLabel, Index: index, Data: data}
	l, err := wire.Decode[label](encodedLabel)
	if err != nil {
		return
	}
	if lead, _ := o.leadIn(o.self.Site, l.Key, nil); lead == o.self.Box {
		o.take(o.self, p)
	} else {
		o.send(p, lead)
	}
}
