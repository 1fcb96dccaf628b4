package object

import (
	"encoding/binary"
	"iter"
)

const (
	// NameSlots is how many slots names are hashed into. After 25,000 have changed, a tenth of the rest share a slot with one.
	NameSlots = 1 << 18
	// maxSlotListBytes is a second of a very thin link, and has a quarter of the slots.
	maxSlotListBytes = 64 << 10
)

// NameSlot is the same on every box.
func NameSlot(name Name) int {
	sum := Sum([]byte(name))
	return int(binary.BigEndian.Uint32(sum[:]) % NameSlots)
}

// A SlotList has some slots in order, each as its distance from the one before, and then NameSlots. So only one that says nothing is empty.
type SlotList []byte

// ListSlots gives nil if the list would be too long.
func ListSlots(isListed func(slot int) bool) (list SlotList) {
	last := 0
	for slot := 0; slot <= NameSlots; slot++ {
		if slot == NameSlots || isListed(slot) {
			list = binary.AppendUvarint(list, uint64(slot-last))
			last = slot
		}
	}
	if len(list) > maxSlotListBytes {
		return nil
	}
	return list
}

// All yields the slots.
func (l SlotList) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		var slot uint64
		for rest := l; ; {
			distance, size := binary.Uvarint(rest)
			slot += distance
			if size <= 0 || slot >= NameSlots || !yield(int(slot)) {
				return
			}
			rest = rest[size:]
		}
	}
}
