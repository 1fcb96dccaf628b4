package expect

import "testing"

func TestPrefixesThatLieUnderAnotherTakeNoRoomOfTheirOwn(t *testing.T) {
	for want, sizes := range map[int64]map[string]int64{
		30: {"a/": 10, "b/": 20},
		10: {"a/": 10, "a/x": 4, "a/x/y": 3, "a/z": 5},
		9:  {"a/": 0, "a/x": 4, "a/x/y": 3, "a/z": 5}, // the outer was declared while it was empty
	} {
		if got := sizeOfUnion(sizes); got != want {
			t.Errorf("%v take %d, want %d", sizes, got, want)
		}
	}
}
