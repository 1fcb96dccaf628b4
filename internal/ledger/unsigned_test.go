package ledger

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestAnOrdinaryBoxsWordIsTakenInAnUpgradedNetworkForAQuarterOfItsDisk(t *testing.T) {
	s := newUnformattedShelf(t)
	holder := roster.Member{Box: "pier-1", DiskBytes: 400}
	s.do(catalog.Command{Op: catalog.OpEnrol, Member: holder})
	s.do(catalog.BeginFormat(catalog.Format4, 1))
	l := &desk{catalog: s.Catalog, view: &View{catalog: s.Catalog}}
	name := lostFoundName(unsignedFolder(holder), "", Provenance{}, "")
	adopted := s.do(catalog.Command{Op: catalog.OpAdopt, Until: 1, Record: object.Record{Name: name, Upload: object.UploadID{1}, Size: 60}})

	mayTake := l.allowUnsigned(holder)
	if mayTake(41) || mayTake(-1) || !mayTake(30) || mayTake(11) {
		t.Error("with 60 bytes adopted, it was not allowed just 40 more")
	}
	s.do(catalog.Command{Op: catalog.OpErase, Record: object.Record{Name: name, Version: adopted}})
	if !l.allowUnsigned(holder)(100) {
		t.Error("a release made no room")
	}
}
