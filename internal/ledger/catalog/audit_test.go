package catalog

import (
	"bytes"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAPublishersOrdersAreBoundedAndPushOutNoAdmins(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.order(Command{Op: OpSet, Key: object.TokenPrefix + "shop", Value: wire.Encode(map[int]access.Grant{1: {Role: access.Publisher}}), Tokens: []string{"TWROOT"}})
	s.order(Command{Op: OpSet, Key: object.TagsPrefix + "7", Value: []byte("an object's"), Tokens: []string{"TWROOT"}})
	for range auditRows + 5 {
		s.order(Command{Op: OpSet, Key: "bucket-tags/app", Value: bytes.Repeat([]byte("a"), 2*maxAuditRowBytes), Tokens: []string{"shop"}})
	}
	orders := copyOf(t, s.Catalog).Orders(0)
	last := orders[len(orders)-1]
	if len(orders) != 1+auditRows || orders[0].Token != "TWROOT" || orders[0].Request.Value != nil || !last.IsCut || last.Position != s.Position() {
		t.Errorf("there are %d orders, from %+v to %+v", len(orders), orders[0], last)
	}
}

func TestBeforeFormat6NoTokenExpiresAndNothingIsAudited(t *testing.T) {
	for f, want := range map[Format]object.Reason{Format5: 0, Format6: object.Unauthenticated} {
		s := newSiteOf(t, f)
		s.order(Command{Op: OpSet, Key: object.TokenPrefix + "brief", Value: wire.Encode(map[int]access.Grant{1: {ExpiresUnixMs: 1000}})})
		got := s.order(Command{Op: OpSet, Key: "colour", UnixMs: 1000, Tokens: []string{"brief"}})
		if got.Refused != want || len(s.Orders(0)) > 0 {
			t.Errorf("in format %d it got %+v, and left %v", f, got, s.Orders(0))
		}
	}
}
