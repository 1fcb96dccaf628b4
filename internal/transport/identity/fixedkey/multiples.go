package fixedkey

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// A scalar is written in digits from 1-maxDigit to maxDigit. With six bits to a digit, a point's multiples take 220 KB.
const (
	digitBits = 6
	radix     = 1 << digitBits
	maxDigit  = radix / 2
	// digits has room for a scalar's 253 bits, and for a carry out of them.
	digits = 253/digitBits + 1
)

// multiples has a point times (d+1) times radix to the power p, at [p][d].
type multiples [digits][maxDigit]edwards25519.Point

func multiplesOf(point *edwards25519.Point) *multiples {
	m := new(multiples)
	unit := new(edwards25519.Point).Set(point)
	for place := range m {
		row := &m[place]
		row[0].Set(unit)
		for d := 1; d < maxDigit; d++ {
			row[d].Add(&row[d-1], unit)
		}
		unit.Add(&row[maxDigit-1], &row[maxDigit-1])
	}
	return m
}

// addTo adds the point times a scalar to sum.
func (m *multiples) addTo(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	signed := digitsOf(scalar)
	// The multiples are seldom in the processor's caches. Copying all that are needed first lets those reads overlap.
	var terms [digits]edwards25519.Point
	for place, digit := range signed {
		if digit != 0 {
			terms[place].Set(&m[place][max(digit, -digit)-1])
		}
	}
	for place, digit := range signed {
		switch {
		case digit > 0:
			sum.Add(sum, &terms[place])
		case digit < 0:
			sum.Subtract(sum, &terms[place])
		}
	}
}

// digitsOf gives a scalar's digits, lowest first.
func digitsOf(scalar *edwards25519.Scalar) (signed [digits]int) {
	var padded [pointBytes + 1]byte // each digit is read from two bytes
	copy(padded[:], scalar.Bytes())
	carry := 0
	for place := range signed {
		bit := place * digitBits
		signed[place] = carry + int(binary.LittleEndian.Uint16(padded[bit/8:])>>(bit%8)%radix)
		carry = 0
		if signed[place] > maxDigit {
			signed[place] -= radix
			carry = 1
		}
	}
	return signed
}
