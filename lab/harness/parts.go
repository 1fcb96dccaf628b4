package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// The sizes of SmallPartsBinary: the largest version that is one file, and the parts of any other.
const (
	SmallFileBytes = 192 << 10
	SmallPartBytes = 128 << 10
)

var smallParts struct {
	once sync.Once
	path string
	err  error
}

// SmallPartsBinary is Binary, built with an overlay that makes a large version cheap.
func SmallPartsBinary(t testing.TB) string {
	t.Helper()
	Binary(t)
	smallParts.once.Do(func() {
		smallParts.path = filepath.Join(built.dir, "small-parts", "tidewater")
		smallParts.err = buildAt(smallParts.path, shrinkParts)
	})
	Must(t, smallParts.err)
	return smallParts.path
}

func shrinkParts(_, module string) (map[string]string, error) {
	shrink := strings.NewReplacer("object.MaxBytes", fmt.Sprint("min(object.MaxBytes, ", SmallFileBytes, ")"),
		"object.PartBytes", fmt.Sprint("min(object.PartBytes, ", SmallPartBytes, ")"))
	texts := map[string]string{}
	for _, file := range []string{"custody/large/large.go", "httpd/intake/large.go"} {
		path := filepath.Join(module, "internal", file)
		source, err := os.ReadFile(path)
		texts[path] = shrink.Replace(string(source))
		if err != nil || texts[path] == string(source) {
			return nil, errors.Join(err, errors.New("the sizes of parts are set in a way that the overlay doesn't know"))
		}
	}
	return texts, nil
}
