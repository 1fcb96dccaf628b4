package catalog

import (
	"bytes"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func (s *site) setToken(g access.Grant) {
	s.order(Command{Op: OpSet, Key: object.TokenPrefix + g.ID, Value: wire.Encode(map[int]access.Grant{1: g})})
}

func TestFromFormat7NoRequestTakesEffectAfterItsTokensMakerIsRevoked(t *testing.T) {
	for f, want := range map[Format]object.Reason{Format6: 0, Format7: object.Unauthenticated} {
		s := newSiteOf(t, f)
		s.setToken(access.Grant{ID: "child", Maker: "maker"})
		s.setToken(access.Grant{ID: "grandchild", Maker: "child"})
		s.setToken(access.Grant{ID: "other"})
		write := Command{Op: OpPublish, Record: object.Record{Name: "app/page", Size: 1}, Tokens: []string{"grandchild"}}
		s.answers(s.order(write), 0)
		s.setToken(access.Grant{ID: "maker", Revoked: true, EndsMade: true})
		s.answers(s.order(write), want)
		s.store.View(func(v *tables.View) {
			if told := revokedTokens(v); !slices.Equal(told, []string{"child", "grandchild", "maker"}) {
				t.Errorf("a box that is behind is told that %v are revoked", told)
			}
		})
	}
}

func TestFromFormat7AStagedFileSaysWhoseItIs(t *testing.T) {
	for f, want := range map[Format]string{Format6: "", Format7: "shop"} {
		s := newSiteOf(t, f)
		staged := s.order(Command{Op: OpStage, Record: object.Record{Name: "app/page", Size: 1}, Tokens: []string{"shop"}})
		file, _ := s.Lookup(staged.Position)
		same(t, "its token", file.StagedBy, want)
	}
}

func TestFromFormat7ARenewalOpensNoStagingAndAnAbortIsAudited(t *testing.T) {
	for f, isNew := range map[Format]bool{Format6: false, Format7: true} {
		s := newSiteOf(t, f)
		renewal := Command{Op: OpOpenStaging, Staging: &object.Staging{ID: "up", Name: "app/film"}, Condition: object.Condition{Present: true}}
		s.openStaging("up")
		s.answers(s.order(renewal), 0)
		s.order(Command{Op: OpAbortStaging, Key: "app", Record: object.Record{Slot: object.Slot{Staging: "up"}}, Tokens: []string{"shop"}})
		s.order(renewal)
		_, isOpen := s.Staging("app", "up")
		same(t, "whether it stays given up", !isOpen, isNew)
		orders := s.Orders(0)
		same(t, "whether it is audited", len(orders) == 1 && orders[0].Token == "shop" && orders[0].Request.Record.Slot.Staging == "up", isNew)
	}
}

func TestFromFormat7TheAuditTrailHasNoPathOfAURLToFetchFrom(t *testing.T) {
	s := newSiteOf(t, Format6)
	allowAndWithdraw := func() {
		for _, url := range []string{"https://hooks.example/the-key/", ""} {
			s.order(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{AllowFetch: &[]string{url}}, Tokens: []string{"TWROOT"}})
		}
	}
	allowAndWithdraw()
	same(t, "the bucket whose path a backup would have", s.BucketWithAuditedPath(), "app")
	s.order(Command{Op: OpFormat, Format: Format7})
	allowAndWithdraw()
	var exported []byte
	_, err := s.Export(func(page []byte) error {
		exported = append(exported, page...)
		return nil
	})
	if err != nil || bytes.Contains(exported, []byte("the-key")) || bytes.Count(exported, []byte("https://hooks.example/...")) != 2 {
		t.Errorf("the catalogue is %q, and %v", exported, err)
	}
}

func TestATokenFromBeforeFormat7GetsItsMakerFromTheAuditTrail(t *testing.T) {
	s := newSiteOf(t, Format6)
	setBy := func(by string, g access.Grant) {
		g.Role = access.Admin
		s.order(Command{Op: OpSet, Key: object.TokenPrefix + g.ID, Value: wire.Encode(map[int]access.Grant{1: g}), Tokens: []string{by}})
	}
	setBy("TWROOT", access.Grant{ID: "successor"})
	setBy("successor", access.Grant{ID: "TWROOT", Revoked: true, EndsMade: true}) // while nothing said that it made the successor
	setBy("successor", access.Grant{ID: "leaked"})
	setBy("leaked", access.Grant{ID: "thiefs"})
	setBy("leaked", access.Grant{ID: "spared"})
	setBy("spared", access.Grant{ID: "spared"})
	s.order(Command{Op: OpFormat, Format: Format7})
	setBy("successor", access.Grant{ID: "leaked", Revoked: true, EndsMade: true})
	for id, want := range map[string]object.Reason{"successor": 0, "spared": 0, "thiefs": object.Unauthenticated} {
		same(t, id+"'s order", s.order(Command{Op: OpSet, Key: "colour", Tokens: []string{id}}).Refused, want)
	}
}
