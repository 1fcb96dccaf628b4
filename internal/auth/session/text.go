package session

import (
	"math/bits"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// As text, a Versions is fields of fixed width: the width of its numbers, whether it has cells, those, and then pairs of a key and a version.
// A mark is a run of pairs whose keys no name has. The first two have its positions, and the head of the history span's id in their keys.
// The others have its tail, in their keys and their numbers. An earlier build takes every number for a position, so those stay below the mark's own.
const (
	// maxBytes keeps the whole, which goes with every request, within one packet.
	maxBytes   = 900
	headDigits = 2
	// maxWidth holds any number.
	maxWidth = 11
	// A digit holds digitBits, and so has base values.
	digitBits = 6
	base      = 1 << digitBits
	digits    = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

	fromSign    = '!'
	throughSign = '~'
	// An id's head is as much as a key holds after its sign.
	keyBits  = (keyDigits - 1) * digitBits
	tailBits = 64 - keyBits
)

// Parse undoes Text. Any text is safe to use. That of the wrong shape has seen nothing, and other damage harms only its sender.
func Parse(text string) (v Versions) {
	v.parse(text)
	return v
}

// parse is Parse into v's memory.
func (v *Versions) parse(text string) {
	const usualMarkPairs = 8 * maxMarks // so many can stay on the stack
	*v = v.emptied()
	if len(text) > compactHeadDigits && text[0] == compactSign {
		v.parseCompact(text)
		return
	}
	if len(text) <= headDigits || len(text) > maxBytes {
		return
	}
	width := digit(text[0])
	pairsAt := headDigits + min(digit(text[1]), 1)*2*rowCells*width
	if width < 1 || width > maxWidth || len(text) < pairsAt || (len(text)-pairsAt)%(keyDigits+width) != 0 {
		return
	}
	for i := range (pairsAt - headDigits) / width {
		v.raiseCell(i, number(text[headDigits+i*width:][:width]))
	}
	v.pairs = slices.Grow(v.pairs, (len(text)-pairsAt)/(keyDigits+width))
	marks := make([]pair, 0, usualMarkPairs)
	for rest := text[pairsAt:]; rest != ""; rest = rest[keyDigits+width:] {
		p := pair{key: key([]byte(rest[:keyDigits])), version: number(rest[keyDigits:][:width])}
		if p.key[0] == fromSign || p.key[0] == throughSign {
			marks = append(marks, p)
		} else {
			v.pairs = append(v.pairs, p)
		}
	}
	for i := 1; i < len(marks); i++ {
		if marks[i].key[0] == throughSign {
			v.addMark(markOf(marks[i-1:]))
		}
	}
}

// markOf reads the mark with which some pairs begin.
func markOf(run []pair) (m mark) {
	piece := func(i int) uint64 { return uint64(number(string(run[i].key[1:]))) }
	m.ID = piece(1) << tailBits
	m.Through = run[1].version
	m.From = min(run[0].version, m.Through)
	var tail uint64
	for i, done := 2, 0; done < tailBits; i, done = i+1, done+keyBits+m.numberBits() {
		m.isShort = m.isShort || i >= len(run) || i+1 < len(run) && run[i+1].key[0] == throughSign
		if m.isShort {
			return m
		}
		tail |= (uint64(run[i].version)<<keyBits | piece(i)) << done
	}
	m.ID |= tail % (1 << tailBits)
	return m
}

// numberBits is how much of the tail a pair's number can have.
func (m mark) numberBits() int { return bits.Len64(uint64(m.Through) >> 1) }

func (m mark) appendTo(text []byte, width int) []byte {
	add := func(sign byte, piece uint64, n object.Version) {
		text = spell(spell(append(text, sign), piece, keyDigits-1), uint64(n), width)
	}
	add(fromSign, m.ID>>tailBits, m.From)
	add(throughSign, m.ID>>tailBits, m.Through)
	for done := 0; done < tailBits && !m.isShort; done += keyBits + m.numberBits() {
		piece := m.ID % (1 << tailBits) >> done
		add(fromSign, piece, object.Version(piece>>keyBits%(1<<m.numberBits())))
	}
	return text
}

// Text has the latest marks, and at most maxBytes. It folds what doesn't fit.
func (v *Versions) Text() string { return v.textWithin(maxBytes) }

// textWithin is longer than it is asked to be only if the cells, the marks and one pair are.
func (v *Versions) textWithin(bytes int) string {
	if v.isEmpty() {
		return ""
	}
	slices.SortFunc(v.marks, latestFirst)
	width := widthOf(v.Highest())
	marks := make([]byte, 0, maxBytes) // on the stack
	for _, m := range v.marks[:min(len(v.marks), maxMarks)] {
		width = max(width, widthOf(m.Through))
		marks = m.appendTo(marks, width)
	}
	room := bytes - headDigits - len(marks)
	if len(v.cells)*width+len(v.pairs)*(keyDigits+width) > room {
		v.fold(max((room-2*rowCells*width)/(keyDigits+width), 1))
	}
	text := append(make([]byte, 0, maxBytes), digits[width], digits[min(len(v.cells), 1)])
	for _, cell := range v.cells {
		text = spell(text, uint64(cell), width)
	}
	for _, p := range v.pairs {
		text = spell(append(text, p.key[:]...), uint64(p.version), width)
	}
	return string(append(text, marks...))
}

func widthOf(n object.Version) int { return (bits.Len64(uint64(n|1)) + digitBits - 1) / digitBits }

// spell appends a number's lowest digits.
func spell(text []byte, n uint64, width int) []byte {
	for i := width - 1; i >= 0; i-- {
		text = append(text, digits[n>>(digitBits*i)%base])
	}
	return text
}

func number(text string) (n object.Version) {
	for i := range len(text) {
		n = n<<digitBits | object.Version(digit(text[i]))
	}
	return n
}

// digitValues is zero for a byte that is no digit.
var digitValues = func() (values [256]uint8) {
	for i := range len(digits) {
		values[digits[i]] = uint8(i)
	}
	return values
}()

func digit(c byte) int { return int(digitValues[c]) }
