package custody

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func isTrusted(b *harness.Box) bool  { return !b.Ordinary }
func isOrdinary(b *harness.Box) bool { return b.Ordinary }

func operate(t *testing.T, b *harness.Box, args ...string) (string, error) {
	return harness.Run(t, append(args, "--admin-url", b.AdminURL, "--token", b.Token)...)
}

// trustedHoldersOf lists the trusted boxes that have an object's bytes, of either kind.
func trustedHoldersOf(n *harness.Network, o harness.Object) []*harness.Box {
	return n.Where(func(b *harness.Box) bool {
		files, _ := filepath.Glob(filepath.Join(b.DataDir, "kept", fmt.Sprint("*.", len(o.Bytes))))
		isKept := slices.ContainsFunc(files, func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Equal(content, o.Bytes)
		})
		return isTrusted(b) && (isKept || b.FloorFile(o.Bytes) != "")
	})
}

func TestVersionsAreServedAndRebuiltThoughEveryOrdinaryDiskIsLost(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 3, "--trusted", "1")
	trusted := n.Where(isTrusted)
	var all []harness.Object
	const exposedWanted = 4
	var exposed []harness.Object
	for i := 0; len(exposed) < exposedWanted; i++ {
		name := fmt.Sprint("kept/", i)
		o := trusted[i%len(trusted)].Publish(name, harness.Noise(name, []int{3000, 1_500_000}[len(exposed)%2]))
		if len(trustedHoldersOf(n, o)) == 0 {
			t.Fatalf("%s was acknowledged, and is on no trusted box", name)
		}
		all = append(all, o)
		if len(harness.Holders(trusted, o)) == 0 {
			exposed = append(exposed, o)
		}
	}
	harness.Within(t, harness.VisibleIn, "the second copies", func() error {
		if i := slices.IndexFunc(all, func(o harness.Object) bool { return len(trustedHoldersOf(n, o)) < 2 }); i >= 0 {
			return fmt.Errorf("%s is on %v", all[i].Name, trustedHoldersOf(n, all[i]))
		}
		return nil
	})

	for _, b := range n.Where(isOrdinary) {
		b.Kill()
	}
	for _, b := range trusted {
		harness.Must(t, b.Get(exposed[0].Name).Is(exposed[0]))
		harness.Must(t, b.Get(exposed[1].Name).Is(exposed[1]))
	}
	for _, b := range n.Where(isOrdinary) {
		b.Wipe()
		b.Start()
	}
	for _, b := range n.Where(isOrdinary) {
		b.AwaitReady()
		harness.Must(t, b.Get(exposed[2].Name).Is(exposed[2]))
	}
	harness.Within(t, harness.RepairedIn, "the floors", func() error { return harness.OnFloor(n.Boxes, all...) })
}

func TestStatusCountsUnkeptVersionsAndWhatARuleErasedCanBePublishedAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 5, "--trusted", "1", "--disk-mb", "4")
	first := n.Where(isTrusted)[0]
	old := first.Publish("boards/central.json", harness.Noise("old", 5000))
	first.Publish(old.Name, harness.Noise("new", 5000))
	_, err := operate(t, first, "retain", "boards", "--versions", "1")
	harness.Must(t, err)
	var held string
	harness.Within(t, harness.RepairedIn, "the erased version", func() error {
		notes, _ := filepath.Glob(filepath.Join(filepath.Dir(filepath.Dir(first.DataDir)), "*", "data", "released", "*.txt"))
		for _, path := range notes {
			note, _ := os.ReadFile(path)
			if strings.HasPrefix(string(note), fmt.Sprintf("name: %s\nversion: %d\n", old.Name, old.Version)) {
				held = strings.TrimSuffix(path, ".txt")
				return nil
			}
		}
		return errors.New("no trusted box holds it")
	})
	harness.MustRun(t, "put", "boards/again.json", held, "--url", first.URL, "--token", first.Token)
	if got := first.Get("boards/again.json").Body; !bytes.Equal(got, old.Bytes) {
		t.Errorf("what was got back has %d bytes that are not the version's", len(got))
	}

	_, err = operate(t, first, "bucket", "more", "--allow-unkept")
	harness.Must(t, err)
	for i := range 26 {
		first.Publish(fmt.Sprint("more/", i), harness.Noise(fmt.Sprint("more", i), 300_000))
	}
	harness.Within(t, harness.RepairedIn, "the status", func() error {
		status, err := operate(t, first, "status")
		if err == nil && !strings.Contains(status, " unkept") {
			return errors.New(status)
		}
		return err
	})
}
