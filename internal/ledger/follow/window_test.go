package follow

import (
	"testing"
	"time"
)

func TestAWindowOpensAgainOnALinkThatIsOnlyLateButNotOnOneThatIsThin(t *testing.T) {
	for name, c := range map[string]struct {
		delay                 time.Duration
		bytesPerS             int
		leastBytes, mostBytes int
	}{
		"late": {delay: time.Second, bytesPerS: 10 << 20, leastBytes: maxAnswerBytes, mostBytes: maxAnswerBytes},
		"thin": {bytesPerS: 2500, leastBytes: minAnswerBytes, mostBytes: 2 * minAnswerBytes},
	} {
		var w window
		for range 5 {
			w.narrow()
		}
		for range 20 {
			w.noteFull(c.delay + time.Duration(w.bytes())*time.Second/time.Duration(c.bytesPerS))
		}
		if w.bytes() < c.leastBytes || w.bytes() > c.mostBytes {
			t.Errorf("on a %s link it asks for %d bytes", name, w.bytes())
		}
	}
}
