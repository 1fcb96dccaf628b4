package wire

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"runtime"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A wide struct is one byte when it is empty.
type wide struct {
	A, B, C, D string `cbor:",omitempty"`
}

type nested struct {
	*Embedded
	Next *nested `cbor:",omitempty"`
}

type Embedded struct {
	Lists [][]wide `cbor:",omitempty"`
}

type numbered struct {
	Small []int  `cbor:"1,keyasint"`
	Wide  []wide `cbor:"30,keyasint"`
}

type listed struct {
	_     struct{} `cbor:",toarray"`
	Small []int
	Wide  []wide
}

func keyed[V any](entries int, value V) map[int]V {
	m := map[int]V{}
	for key := range entries {
		m[key] = value
	}
	return m
}

func repeated[T any](times int, value T) []T {
	list := make([]T, times)
	for i := range list {
		list[i] = value
	}
	return list
}

// allocated is the least of a few tries, since the runtime allocates too, and the first use of a type fills caches.
func allocated(work func()) int {
	least := ^uint64(0)
	for range 3 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		work()
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	return int(least)
}

func expectRefusedUnread[T any](t *testing.T, bomb T) {
	t.Helper()
	data := Encode(bomb)
	var err error
	took := allocated(func() { _, err = Decode[T](data) })
	if err == nil || took > len(data) {
		t.Errorf("%d bytes of a %T took %d, and gave %v", len(data), bomb, took, err)
	}
}

func TestAMessageThatWouldSwellIsRefusedBeforeItDoes(t *testing.T) {
	const many = 50_000
	expectRefusedUnread(t, make([]wide, many))
	expectRefusedUnread(t, make([]string, many))
	expectRefusedUnread(t, repeated(many, &wide{}))
	expectRefusedUnread(t, repeated(many/10, make([]wide, 10)))
	expectRefusedUnread(t, keyed(many, wide{}))
	expectRefusedUnread(t, repeated(many, map[string]string{"": ""}))
	expectRefusedUnread(t, repeated(many, struct{ M map[string]wide }{map[string]wide{"": {}}}))
	expectRefusedUnread(t, repeated[any](many, map[any]any{}))
	expectRefusedUnread(t, numbered{Wide: make([]wide, many)})
	expectRefusedUnread(t, listed{Wide: make([]wide, many)})
	expectRefusedUnread(t, nested{Next: &nested{Next: &nested{Embedded: &Embedded{Lists: [][]wide{make([]wide, many)}}}}})
}

func TestNoOtherSpellingOfAListEscapesItsPrice(t *testing.T) {
	empties := bytes.Repeat([]byte{0xa0}, 1<<16)
	for spelling, data := range map[string][]byte{
		"open-ended":      append(append([]byte{0x9f}, empties...), 0xff),
		"tagged":          append([]byte{0xd8, 0x64, 0x9a, 0, 1, 0, 0}, empties...),
		"a long length":   append([]byte{0x9b, 0, 0, 0, 0, 0, 1, 0, 0}, empties...),
		"a length untrue": append([]byte{0x9b, 0xff, 0, 0, 0, 0, 0, 0, 0}, empties...),
	} {
		if list, err := Decode[[]wide](data); err == nil {
			t.Errorf("%s: %d were decoded", spelling, len(list))
		}
	}
	for _, key := range []any{30, "30", "Wide", "wIDE", "Lists", "lIſtS"} {
		data := Encode(map[any]any{key: make([]wide, 1<<16)})
		if got, _ := Decode[numbered](data); len(got.Wide) > 0 {
			t.Errorf("they were decoded under the key %#v", key)
		}
		if got, _ := Decode[struct{ Wide, Lists []wide }](data); len(got.Wide)+len(got.Lists) > 0 {
			t.Errorf("they were decoded under the name %#v", key)
		}
	}
}

func expectDecoded[T any](t *testing.T, message T) {
	t.Helper()
	got, err := Decode[T](Encode(message))
	if err != nil || !reflect.DeepEqual(got, message) {
		t.Errorf("a %T gave %v", message, err)
	}
}

func TestWhatHonestBoxesSendInBulkIsDecoded(t *testing.T) {
	expectDecoded(t, repeated(100_000, object.Version(1)))
	expectDecoded(t, make([]byte, peer.MaxBodyBytes))
	expectDecoded(t, make([]wide, 1000))
	expectDecoded(t, struct {
		Files []object.Version // which must not be priced as their neighbours are
		Wide  []wide
	}{Files: repeated(60_000, object.Version(1))})
	expectDecoded(t, repeated(4000, roster.Member{Box: "quay-1", Site: "quay"}))
	expectDecoded(t, repeated(4000, object.Record{Name: "b/k", Version: 1, Root: [32]byte{1}, Holders: []roster.Box{"a-1", "b-1", "c-1"}}))
}

// room is an Account with so many bytes left.
type room int

func (r *room) Hold(bytes int) bool {
	*r -= room(bytes)
	return *r >= 0
}

// oneHandler is a network that keeps the last handler that it was given.
type oneHandler struct {
	peer.Network
	handle peer.Handler
}

func (n *oneHandler) Handle(_ peer.Kind, h peer.Handler) { n.handle = h }

func TestWhatAQuestionGrowsToCountsAgainstItsSender(t *testing.T) {
	var net oneHandler
	Handle(&net, peer.KindPing, func(context.Context, roster.Member, []wide) (bool, error) { return true, nil })
	left := room(100_000)
	question := peer.Message{Body: Encode(make([]wide, 1000)), Account: &left}
	if _, err := net.handle(t.Context(), roster.Member{}, question); err != nil {
		t.Fatal(err)
	}
	if _, err := net.handle(t.Context(), roster.Member{}, question); !errors.Is(err, peer.ErrBusy) {
		t.Errorf("with no room for it, the second gave %v", err)
	}
}

// Whatever is let through takes no more than its price, its strings, and the decoder's own garbage.
func FuzzDecodingTakesNoMoreThanItsPrice(f *testing.F) {
	type message struct {
		Nested  nested
		Records []object.Record
		Maps    map[int]map[string]*wide
	}
	f.Add(Encode(message{Records: repeated(100, object.Record{Meta: map[string]string{"a": "b"}})}))
	f.Add(Encode(message{Maps: keyed(100, map[string]*wide{"": {}})}))
	f.Add(Encode(message{Nested: nested{Embedded: &Embedded{Lists: repeated(100, make([]wide, 3))}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		price, _ := footprint(data, reflect.TypeFor[message]())
		if took := allocated(func() { _, _ = Decode[message](data) }); took > price+32*len(data)+uncountedBytes {
			t.Errorf("%d bytes were priced at %d, and took %d", len(data), price, took)
		}
	})
}
