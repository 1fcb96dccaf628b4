package session

import (
	"fmt"
	"math"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestWhatWasSeenDuringAnUpgradeStillBoundsReadsAfterIt(t *testing.T) {
	upgradedAt := object.Version(math.MaxUint64)
	network := NetworkOf("network").UpgradedAt(func() object.Version { return upgradedAt })
	var during, after Versions
	during.Note("boards/north", 5000)
	old := network.Cookie(during)

	upgradedAt = 6000
	for i := range 300 { // enough to fill it
		after.Note(object.Name(fmt.Sprint("maps/", i)), object.Version(1+i))
	}
	after.Note("boards/south", 7000)
	both := network.ParseCookie(old, network.Cookie(after))
	if north, south := both.Position("boards/north"), both.Position("boards/south"); north < 5000 || south < 7000 || len(both) > maxBytes {
		t.Errorf("the positions are %d and %d, in %d bytes", north, south, len(both))
	}
	if !network.Owns("", 5999) || network.Owns("", 6000) || NetworkOf("network").Owns("", 1) {
		t.Error("an ETag with no mark is the network's only if an old build can have made it")
	}
}
