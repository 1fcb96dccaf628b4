package frames

import (
	"iter"
	"os"
)

const (
	// sectorBytes is as much as one bad sector spoils.
	sectorBytes = 4 << 10
	// maxSalvagedBytes is more than any frame has. It bounds the work that a false header causes.
	maxSalvagedBytes = 4 << 20
)

// Salvage yields the payload of every frame that is still intact in a file, before or after any damage. It changes nothing.
func Salvage(path string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := readAroundErrors(path); len(rest) > 0; {
			frame := firstFrame(rest)
			if len(frame) <= headerBytes || len(frame) > maxSalvagedBytes || !intact(frame) {
				rest = rest[1:]
				continue
			}
			if !yield(frame[headerBytes:]) {
				return
			}
			rest = rest[len(frame):]
		}
	}
}

// readAroundErrors gives a file's content, with zeros for what can't be read.
func readAroundErrors(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	for at := 0; at < len(data); at += sectorBytes {
		_, _ = file.ReadAt(data[at:min(at+sectorBytes, len(data))], int64(at)) // the checksums show what is missing
	}
	return data
}
