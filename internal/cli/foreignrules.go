package cli

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/cli/foreign"
)

const foreignAdvice = "A box obeys no other server's settings or code, so anyone could read every file of this folder.\n" +
	"Deploy what is not for everyone to a bucket of its own, after: tidewater bucket BUCKET --private\n" +
	"If all that is left is for everyone, take out what is named above, or add --harmless PATH for each file or folder"

// checkForeignRules refuses a folder that may be protected at the server that it was made for, and would be public here.
// harmless are the files and folders that the publisher answers for.
func checkForeignRules(folder *os.Root, listed listing, harmless []string) error {
	const mostNamed = 10
	var doubts []string
	for _, key := range mayGuard(slices.Collect(maps.Keys(listed.entries))) {
		covers := func(given string) bool { return strings.HasPrefix(key+"/", path.Clean(given)+"/") }
		if len(doubts) == mostNamed || slices.ContainsFunc(harmless, covers) {
			continue
		}
		err := foreign.Check(key, func() (string, error) {
			return readText(folder, listed.entries[key].path, foreign.MaxBytes)
		})
		if err != nil {
			doubts = append(doubts, err.Error())
		}
	}
	if len(doubts) == 0 {
		return nil
	}
	return fmt.Errorf("%s\n%s", strings.Join(doubts, "\n"), foreignAdvice)
}

// mayGuard picks, in order, the keys that may be another server's. That takes some microseconds for each, and there may be a million.
func mayGuard(keys []string) []string {
	picked := make([][]string, readersAtOnce)
	var pickers sync.WaitGroup
	for i := range picked {
		pickers.Go(func() {
			share := keys[i*len(keys)/len(picked) : (i+1)*len(keys)/len(picked)]
			picked[i] = slices.DeleteFunc(share, func(key string) bool { return !foreign.MayGuard(key) })
		})
	}
	pickers.Wait()
	return slices.Sorted(slices.Values(slices.Concat(picked...)))
}
