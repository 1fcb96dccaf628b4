package subject

import (
	"testing"
	"time"
)

func TestTheDefaultIsReadFromTheBuildsOwnHelp(t *testing.T) {
	help := "      --grace duration   a wait (default 5s)\n      --idle-after duration   the longest (in all) (default 72h0m0s)\n"
	if got, err := defaultIdleAfter([]byte(help)); err != nil || got != 72*time.Hour {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := defaultIdleAfter([]byte("      --idle-after duration   no default\n      --grace duration   a wait (default 5s)\n")); err == nil {
		t.Error("another flag's default was taken")
	}
}
