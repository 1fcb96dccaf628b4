package web

import (
	"context"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
)

// screen lets an overloaded box refuse a read before finding its version and its bytes, since most reads are then refused.
// It leaves alone whatever might be answered without passing the gate, or would give away that a private name exists.
func (fe *Frontend) screen(ctx context.Context, add adder, a *ask) error {
	if !a.namesBucket {
		a.site = fe.siteAt(a.host)
	}
	name := object.Name(a.site.Name(a.path))
	if a.site.Route(a.path).Status != 0 {
		return nil
	}
	if a.head || a.isWrite || a.minVersion != "" || a.rawQuery != "" || fe.cfg.Gate.IsPrivate(name) {
		return nil
	}
	rec, _ := fe.cfg.Catalog.Newest(name)
	compressed := a.encoding != object.Plain && rec.Variant(a.encoding) != 0
	if compressed {
		return nil
	}
	_, span := a.decide(&rec)
	read, isCostly := admission.ReadOf(&rec, span, fe.cfg.Ready.has)
	if !isCostly {
		return nil
	}
	err := fe.cfg.Admission.Screen(ctx, read)
	if err != nil {
		reply.CORS(add, fe.cfg.Catalog.Bucket(name.Bucket()).CORS, a.origin, a.method())
		fe.cfg.Tally.Read(nil, err, 0)
	}
	return err
}
