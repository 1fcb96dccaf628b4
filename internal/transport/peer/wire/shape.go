package wire

import (
	"cmp"
	"reflect"
	"strings"
	"sync"
)

const (
	// A Go map has up to mapSlack places for each entry. However few it has, it takes mapHeadBytes and mapGroup places.
	mapSlack     = 3
	mapGroup     = 8
	mapHeadBytes = 64
)

// A shape says what the parts of a Go type take in memory, beyond the type's own size. The zero shape has no parts.
type shape struct {
	// bytes is what any value takes: what it points to, or an empty map.
	bytes int
	// itemBytes is for each item of a list, and entryBytes for each entry of a map.
	itemBytes, entryBytes int
	// item is the shape of a list's items, or of a map's values. It and key are nil where there are none.
	item, key *shape
	fields    []field
}

// A field of a struct is sent under its name, which may be a number, or by its place in a list.
type field struct {
	name  string
	shape *shape
}

var shapes sync.Map // of reflect.Type to *shape

func shapeOf(t reflect.Type) *shape {
	known, ok := shapes.Load(t)
	if !ok {
		known, _ = shapes.LoadOrStore(t, shaper{}.of(t))
	}
	return known.(*shape)
}

// A shaper remembers the types that it has begun, since a type may contain itself.
type shaper map[reflect.Type]*shape

func (begun shaper) of(t reflect.Type) *shape {
	if begun[t] == nil {
		begun[t] = new(shape)
		begun.fill(begun[t], t)
	}
	return begun[t]
}

func (begun shaper) fill(s *shape, t reflect.Type) {
	switch t.Kind() {
	case reflect.Pointer:
		s.bytes += int(t.Elem().Size())
		begun.fill(s, t.Elem())
	case reflect.Array:
		s.item = begun.of(t.Elem())
	case reflect.Slice:
		s.itemBytes = int(t.Elem().Size())
		s.item = begun.of(t.Elem())
	case reflect.Map:
		place := int(t.Key().Size() + t.Elem().Size())
		s.bytes += mapHeadBytes + mapGroup*place
		s.entryBytes = mapSlack * place
		s.key = begun.of(t.Key())
		s.item = begun.of(t.Elem())
	case reflect.Interface:
		begun.fill(s, reflect.TypeFor[[]any]())
		begun.fill(s, reflect.TypeFor[map[any]any]())
	case reflect.Struct:
		begun.addFields(s, t)
	}
}

// addFields names a struct's fields as the CBOR library does.
func (begun shaper) addFields(s *shape, t reflect.Type) {
	for f := range t.Fields() {
		tag := cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json"))
		name, _, _ := strings.Cut(tag, ",")
		inner := f.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		embedded := f.Anonymous && inner.Kind() == reflect.Struct
		switch {
		case tag == "-":
		case embedded && name == "": // its fields are sent as this struct's own
			begun.fill(s, f.Type)
		case embedded || f.IsExported():
			s.fields = append(s.fields, field{cmp.Or(name, f.Name), begun.of(f.Type)})
		}
	}
}

// at is the shape of the item at a place in a list. It is nil if the decoder would skip that.
func (s *shape) at(place int) *shape {
	if place < len(s.fields) {
		return s.fields[place].shape
	}
	return s.item
}

// under is the shape of the value under a key in a map. It is nil if the decoder would skip that.
func (s *shape) under(key []byte) *shape {
	for _, f := range s.fields {
		if strings.EqualFold(f.name, string(key)) {
			return f.shape
		}
	}
	return s.item
}
