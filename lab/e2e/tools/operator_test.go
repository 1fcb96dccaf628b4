package tools

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestPrometheusAcceptsTheMetricsAndTheRules(t *testing.T) {
	t.Parallel()
	promtool := need(t, "promtool")
	promtool.run("check", "rules", "../../../deploy/alerts.yml")
	promtool.run("test", "rules", "../../../deploy/alerts_test.yml")

	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	box.Publish("menus/north", []byte("pies"))
	box.Get("menus/north")
	box.Get("northwest/any") // a bucket that doesn't exist must get no label either
	promtool.stdin = pageWithAFinding(t, n)
	promtool.run("check", "metrics")

	page := string(promtool.stdin)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	harness.Must(t, err)
	for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(page) {
			t.Errorf("a rule uses %s, which no box has", name)
		}
	}
	if strings.Contains(page, "north") || strings.Contains(page, "s1-0") {
		t.Error("a series names an object or a box, so their number has no bound")
	}
}

func TestTheJavaScriptClient(t *testing.T) {
	t.Parallel()
	node := need(t, "node")
	node.run("--test", "../../../client/js/tidewater.test.js")

	box := harness.Start(t, 3, 1).Boxes[0]
	o := box.Publish("menus/north stand.json", []byte(`{"pies": 3}`))
	module, err := filepath.Abs("../../../client/js/tidewater.js")
	harness.Must(t, err)
	got := node.run("--input-type=module", "-e", fmt.Sprintf(`import {Tidewater} from %q;
		const menu = await new Tidewater(["http://127.0.0.1:1", %q]).get(%q);
		console.log("%%d %%d", menu.version, menu.json().pies)`, module, box.URL, o.Name))
	if want := fmt.Sprintln(o.Version, 3); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// A terminal runs the tidewater command against one network.
type terminal struct {
	t   *testing.T
	dir string
}

func (term terminal) says(want string, args ...string) string {
	term.t.Helper()
	got := harness.MustRun(term.t, append(args, "--dir", term.dir)...)
	if !regexp.MustCompile(want).MatchString(got) {
		term.t.Fatalf("tidewater %s: want %q in:\n%s", strings.Join(args, " "), want, got)
	}
	return got
}

func (term terminal) fails(want string, args ...string) {
	term.t.Helper()
	if got, err := harness.Run(term.t, append(args, "--dir", term.dir)...); err == nil || !strings.Contains(got, want) {
		term.t.Fatalf("tidewater %s: %v; want a failure with %q in:\n%s", strings.Join(args, " "), err, want, got)
	}
}

func TestAPublishersDayAtTheCommandLine(t *testing.T) {
	t.Parallel()
	terminal{t, t.TempDir()}.fails("tidewater dev", "ls")
	n := harness.Start(t, 3, 1)
	term := terminal{t, n.Dir}
	files := tree{"today.txt": []byte("pies"), "tomorrow.txt": []byte("soup")}.write(t)
	const name = "menus/north stand?"

	var keys struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(term.says("", "token", "create", "--bucket", "menus", "--json")), &keys))
	var first struct{ Version json.Number }
	harness.Must(t, json.Unmarshal([]byte(term.says("", "put", name, files+"/today.txt", "--json", "--token", keys.Token)), &first))
	term.fails("does not cover bucket", "put", "maps/", files+"/today.txt", "--token", keys.Token)
	term.fails("only publishes", "status", "--token", keys.Token)
	term.says("revoked", "token", "revoke", keys.Token)
	term.fails("was revoked", "rm", name, "--token", keys.Token)

	term.says("^pies$", "get", name, "--box", "s2", "--min-version", first.Version.String())
	term.says(`(?s)(floor .*){3}`, "where", name)
	term.says("saved", "put", name, files+"/tomorrow.txt")
	term.says("^pies$", "get", name, "--version", first.Version.String())
	term.says(`menus +1`, "retain", "menus", "--versions", "1")
	term.says("4 B .* menus/north stand", "ls", "menus/")
	term.says("deleted", "rm", name)
	term.fails("was deleted", "get", name)
	term.says(`3 boxes in 3 sites(?s:.*)they will last`, "status")
}

// rotForFsckToFind spoils a holder's copy, sees fsck report it, and returns that holder.
// Every few seconds the box looks for rot itself. If that mends the copy first, fsck is right to pass, and the copy is spoilt again.
func rotForFsckToFind(t *testing.T, n *harness.Network, o harness.Object) *harness.Box {
	t.Helper()
	const tries = 3
	rot := make([]byte, len(o.Bytes))
	for range tries {
		holder := harness.Holders(n.Boxes[1:], o)[0]
		catchUp(t, n.Boxes[0], holder)
		harness.Must(t, os.WriteFile(holder.FloorFile(o.Bytes), rot, 0o600))
		said, err := harness.Run(t, "fsck", "--box", holder.Name, "--dir", n.Dir)
		if err != nil && strings.Contains(said, holder.Name+" needs repairs") {
			return holder
		}
		if err != nil || holder.FloorFile(rot) != "" {
			t.Fatalf("fsck did not report a corrupt copy: %v\n%s", err, said)
		}
	}
	t.Fatalf("fsck found no corrupt copy in %d tries", tries)
	return nil
}

func TestABoxIsCheckedAndThenDrained(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 2, 3)
	term := terminal{t, n.Dir}
	var objects []harness.Object
	for i := range 12 {
		objects = append(objects, n.Boxes[0].Publish(fmt.Sprint("maps/", i), harness.Noise(fmt.Sprint(i), 100_000)))
	}
	leaving := rotForFsckToFind(t, n, objects[0])

	term.says("has left", "drain", leaving.Name, "--box", n.Boxes[0].Name)
	n.Boxes[0].AwaitReady() // the box that was asked has stayed
	leaving.Stop()
	harness.Must(t, harness.OnFloor(n.Live(), objects[1:]...))
	harness.Within(t, repairedIn, "the corrupt copy is replaced", func() error { return harness.OnFloor(n.Live(), objects[0]) })
	term.says("5 boxes", "status")
}
