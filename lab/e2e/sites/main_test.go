// Package sites tests sites, releases and compression on real processes.
package sites

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	brotli "github.com/molecule-man/go-brrr"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const host = "app.harborline.test"

type network struct {
	*harness.Network
	t *testing.T
}

func start(t *testing.T, sites, boxes int, flags ...string) network {
	n := network{harness.Start(t, sites, boxes, flags...), t}
	harness.MustRun(t, n.command("bucket", "app", "--host", host, "--fallback", "index.html")...)
	return n
}

func (n network) command(args ...string) []string { return append(args, "--dir", n.Dir) }

type outcome struct {
	Release  uint64
	Uploaded int
}

// release runs deploy or rollback.
func (n network) release(args ...string) (o outcome) {
	n.t.Helper()
	harness.Must(n.t, json.Unmarshal([]byte(harness.MustRun(n.t, n.command(append(args, "--json")...)...)), &o))
	return o
}

func (n network) deploy(f folder) outcome {
	n.t.Helper()
	return n.release("deploy", f.write(n.t), "app", "--immutable", "assets/")
}

func (n network) refuses(reason string, args ...string) {
	n.t.Helper()
	if output, err := harness.Run(n.t, n.command(args...)...); err == nil || !strings.Contains(output, reason) {
		n.t.Errorf("tidewater %s: %v, and no word of %q:\n%s", strings.Join(args, " "), err, reason, output)
	}
}

// settle returns once every box has heard of all that the first one has.
func (n network) settle() {
	n.t.Helper()
	harness.AwaitVisible(n.t, n.Live(), n.Boxes[0].Publish("marks/latest", nil), time.Now())
}

// A folder is files by their keys.
type folder map[string][]byte

func (f folder) write(t *testing.T) string { return harness.WriteFolder(t, f) }

// An app is what a bundler makes: a page that names a hashed script, which loads a hashed chunk when a route needs it.
// The page and config.json change with every build, and keep their names. The vendor's script never changes.
type app struct {
	folder
	build               int
	main, chunk, vendor string
}

func buildApp(build int) app {
	a := app{build: build, main: fmt.Sprintf("assets/main-Bx9f%04d.js", build), chunk: fmt.Sprintf("assets/trains-Ck2e%04d.js", build), vendor: "assets/vendor-Zz81mQ4p.js"}
	a.folder = folder{
		"index.html":  fmt.Appendf(nil, `<!doctype html><html data-build="%d"><link rel="icon" href="data:,"><script type="module" src="/%s"></script><a href="/trains/42">Trains</a><main></main>`, build, a.main),
		"config.json": fmt.Appendf(nil, `{"build": %d}`, build),
		a.vendor:      fmt.Appendf(nil, "export const show = text => document.querySelector('main').textContent = text\n/* %s */", prose(0, 150_000)),
		a.chunk:       fmt.Appendf(nil, "export default %d\n/* %s */", build, prose(2*build, 40_000)),
		a.main: fmt.Appendf(nil, `import {show} from '/%s'
const page = document.documentElement.dataset.build
const route = async () => show(location.pathname == '/' ? 'home ' + page + ' %d' : 'trains ' + page + ' %[2]d ' + (await import('/%s')).default)
document.querySelector('a').onclick = e => { e.preventDefault(); history.pushState(0, '', e.target.href); route() }
route()
/* %s */`, a.vendor, build, a.chunk, prose(2*build+1, 300_000)),
	}
	return a
}

// prose compresses about as well as minified code does.
func prose(seed, size int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	text := []byte{}
	for len(text) < size {
		text = fmt.Appendf(text, "train %d leaves platform %d; ", random.IntN(1e5), random.IntN(99))
	}
	return text[:size]
}

// decoded is an answer's plain bytes.
func decoded(a harness.Answer) (plain []byte, err error) {
	var r io.Reader = bytes.NewReader(a.Body)
	switch a.Header.Get("Content-Encoding") {
	case "br":
		r = brotli.NewReader(r)
	case "gzip":
		r, err = gzip.NewReader(r)
		if err != nil {
			return nil, err
		}
	}
	return io.ReadAll(r)
}

// is checks for a 200 with some bytes, in an encoding.
func is(a harness.Answer, encoding string, want []byte) error {
	if err := a.Has(200); err != nil {
		return err
	}
	if got, err := decoded(a); err != nil || !bytes.Equal(got, want) || a.Header.Get("Content-Encoding") != encoding {
		return fmt.Errorf("%s: %d bytes (%v) with %v, want %d in %q", a.Request, len(got), err, a.Header, len(want), encoding)
	}
	return nil
}

func cookieOf(a harness.Answer) string {
	cookie, _, _ := strings.Cut(a.Header.Get("Set-Cookie"), ";")
	return cookie
}

// files counts the files in one of the boxes' folders.
func (n network) files(dir string) (count int) {
	for _, b := range n.Boxes {
		entries, _ := os.ReadDir(filepath.Join(b.DataDir, dir))
		count += len(entries)
	}
	return count
}

func (n network) awaitFiles(dir string, want int) {
	n.t.Helper()
	harness.Within(n.t, harness.RepairedIn, "the files in "+dir, func() error {
		if got := n.files(dir); got != want {
			return fmt.Errorf("there are %d, want %d", got, want)
		}
		return nil
	})
}
