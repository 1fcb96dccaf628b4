package object

import (
	"strings"
	"testing"
)

func TestAPurgeOfAPatternIsRefusedWithThePrefixThatCoversIt(t *testing.T) {
	for _, prefix := range []string{"maps/*", "maps/*.png", "maps/?v=2"} {
		if err := CheckPurge("assets", prefix); err == nil || !strings.HasSuffix(err.Error(), " assets/maps/") {
			t.Errorf("%s got %v", prefix, err)
		}
	}
}
