package tools

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

const clientDir = "../../../client"

// Each program is given one box, kills it after the first read, and reads again.
const (
	goProgram = `package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"harborline.example/tidewater/client"
)

func main() {
	c, _ := client.New(client.Config{Boxes: os.Args[1:2]})
	pid, _ := strconv.Atoi(os.Args[2])
	for range 2 {
		body, _, err := c.Get(context.Background(), "menus/north.txt", client.ReadOptions{})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(string(body))
		time.Sleep(time.Second)
		syscall.Kill(pid, syscall.SIGKILL)
	}
}
`
	typeScriptProgram = `import { Refusal, Tidewater, type Result } from "tidewater-client";
declare const process: { argv: string[]; kill(pid: number, signal: string): void };

const tidewater = new Tidewater([process.argv[2]], { patienceMs: 1000, seen: new Map<string, number>() });
const menu: Result = await tidewater.get("menus/north.txt");
console.log(menu.text());
await new Promise((resolve) => setTimeout(resolve, 1000));
process.kill(Number(process.argv[3]), "SIGKILL");
console.log((await tidewater.get("menus/north.txt", { version: menu.version })).text());
await tidewater.get("menus/none").catch((error) => error instanceof Refusal && error.status === 404 || Promise.reject(error));
// @ts-expect-error: a version is a number.
const mistake: string = menu.version;
`
)

func failsOver(t *testing.T, program tool, args ...string) {
	n := harness.Start(t, 2, 2)
	n.Boxes[0].Publish("menus/north.txt", []byte("pies"))
	first := n.Boxes[3]
	catchUp(t, n.Boxes[0], first)
	if out := program.run(append(args, first.URL, fmt.Sprint(first.PID))...); out != "pies\npies\n" {
		t.Errorf("it printed %q", out)
	}
	first.AwaitExit()
}

func TestAnotherModuleGetsTheGoClientAndNothingElse(t *testing.T) {
	t.Parallel()
	const (
		module  = "harborline.example/tidewater/client"
		version = "v0.1.0"
	)
	source := readTree(t, clientDir)
	var archive bytes.Buffer
	zipped := zip.NewWriter(&archive)
	for name, content := range source {
		file, err := zipped.Create(module + "@" + version + "/" + name)
		harness.Must(t, err)
		file.Write(content)
	}
	harness.Must(t, zipped.Close())
	at := module + "/@v/" + version
	// The client is all that this proxy has, so a dependency would fail the build.
	proxy := tree{at + ".zip": archive.Bytes(), at + ".mod": source["go.mod"], at + ".info": []byte(`{"Version":"` + version + `"}`)}.write(t)
	goTool := need(t, "go", "GOPROXY=file://"+proxy, "GONOSUMDB="+module, "GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw", "GOWORK=off")

	app := tree{"main.go": []byte(goProgram)}.write(t)
	goTool.run("-C", app, "mod", "init", "stranger.example/app")
	goTool.run("-C", app, "get", module+"@"+version)
	failsOver(t, goTool, "-C", app, "run", ".")
}

func TestTheJavaScriptClientInstallsWithItsTypes(t *testing.T) {
	t.Parallel()
	npm := need(t, "npm", "npm_config_cache="+t.TempDir(), "npm_config_offline=true")
	tsc := need(t, "tsc")
	node := need(t, "node")
	source, err := filepath.Abs(clientDir + "/js")
	harness.Must(t, err)
	readTree(t, source) // so that go test knows to run this again when they change
	app := tree{"package.json": []byte(`{"type": "module"}`), "main.ts": []byte(typeScriptProgram)}.write(t)
	packed := strings.TrimSpace(npm.run("pack", source, "--pack-destination", app))
	npm.run("install", "--prefix", app, "--no-audit", filepath.Join(app, packed))
	harness.Must(t, os.Remove(filepath.Join(app, packed)))
	tsc.run("--strict", "--target", "es2022", "--module", "nodenext", filepath.Join(app, "main.ts"))
	failsOver(t, node, filepath.Join(app, "main.js"))
}

func TestTheJavaScriptExampleRuns(t *testing.T) {
	t.Parallel()
	node := need(t, "node")
	source, err := filepath.Abs(clientDir + "/js")
	harness.Must(t, err)
	readTree(t, source) // so that go test knows to run this again when they change
	box := harness.Start(t, 3, 1).Boxes[0]
	menu := box.Publish("menus/north.txt", []byte("pies"))
	printed := node.run(filepath.Join(source, "example.js"), box.URL, menu.Name)
	if want := fmt.Sprintf("version %d: pies\n", menu.Version); printed != want {
		t.Errorf("it printed %q, and not %q", printed, want)
	}
}
