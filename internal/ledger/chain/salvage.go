package chain

import (
	"iter"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// SoundRuns yields the runs that can still be read in a damaged log's folder, or only in the ends that have been cut off its segments.
func SoundRuns(dir string, onlyCutOff bool) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		files, _ := os.ReadDir(dir) // what can't be listed is not sound
		for _, file := range files {
			if onlyCutOff && !strings.Contains(file.Name(), ".cut-") {
				continue
			}
			for data := range frames.Salvage(filepath.Join(dir, file.Name())) {
				run, err := wire.DecodeOwn[Run](data)
				if err == nil && !yield(run) {
					return
				}
			}
		}
	}
}
