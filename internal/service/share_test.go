package service

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestOneBucketsCallersCannotKeepAnotherBucketsServiceOffABox(t *testing.T) {
	s := loneBox(t, &library{}, nil)
	begin := func(name object.Name) *hosted { return s.admit(s.Net.Self(), call{Name: name, Start: true}) }
	for n := range maxHosted {
		begin(nameInLibrary(n))
	}
	menus := begin("menus/today.wasm")
	if menus == nil {
		t.Fatal("there was no room for it, while each of the other's had a call in hand")
	}
	s.leave(menus)
	for n := range 2 * maxHosted {
		begin(nameInLibrary(n))
	}
	begin("maps/route.wasm")
	if s.hosted[menus.name] != menus || len(s.hosted) != maxHosted {
		t.Errorf("between its calls it was evicted, or the box has %d services", len(s.hosted))
	}
}

func TestOneBucketsCallersLeaveRoomForAnothers(t *testing.T) {
	var slots callSlots
	taken := 0
	for slots.take("kiosk") {
		taken++
	}
	if !slots.take("menus") || taken != maxCalls/2 {
		t.Errorf("one bucket took %d of %d, or another got none", taken, maxCalls)
	}
	slots.free("menus")
	slots.free("kiosk")
	if !slots.take("kiosk") || len(slots.byBucket) != 1 {
		t.Errorf("once freed, the slots are %v", slots.byBucket)
	}
}
