package buffer

import (
	"bytes"
	"testing"
)

func filled(size int, with byte) Bytes {
	b := Get(size)
	for i := range b.Data {
		b.Data[i] = with
	}
	return b
}

func TestBytesLastUntilTheirLastHolderLetsGo(t *testing.T) {
	for _, size := range []int{0, 1, minBytes, stepBytes, stepBytes + 1, maxBytes, maxBytes + 1} {
		first := filled(size, 'a')
		second := first.Hold()
		first.Release()
		first.Release() // which must not take the second's reference
		for range 10 {
			other := filled(size, 'b')
			other.Release()
		}
		if !bytes.Equal(second.Data, bytes.Repeat([]byte{'a'}, size)) {
			t.Errorf("%d bytes were reused while they were held", size)
		}
		if cap(second.Data) != size {
			t.Errorf("%d bytes have room for %d, where an append would find another's", size, cap(second.Data))
		}
	}
}

func TestAReferenceThatOutlivesItsBufferPanics(t *testing.T) {
	uses := map[string]func(Ref){
		"Hold":    func(r Ref) { r.Hold() },
		"Release": func(r Ref) { r.Release() },
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			b := Get(maxBytes)
			stale := b.Ref
			b.Release()
			Get(maxBytes) // probably the same block, with a new holder
			defer func() {
				if recover() == nil {
					t.Error("it went unnoticed")
				}
			}()
			use(stale)
		})
	}
}
