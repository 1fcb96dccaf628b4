package exchange

import (
	"testing"

	"golang.org/x/net/http/httpguts"
)

func TestAnyTwoBytesAnywhereInAValueAreJudgedAsNetHTTPDoes(t *testing.T) {
	for place := range 9 {
		for pair := range 1 << 16 {
			value := []byte("~ abcdefgh")
			value[place] = byte(pair)
			value[place+1] = byte(pair >> 8)
			if IsValidValue(string(value)) != httpguts.ValidHeaderFieldValue(string(value)) {
				t.Fatalf("%q", value)
			}
		}
	}
}
