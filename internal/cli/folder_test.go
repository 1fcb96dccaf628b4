package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// folderOf makes a folder with an index.html. A text that begins with "->" makes a link, in which TOP is the folder's path.
func folderOf(t *testing.T, files map[string]string) *os.Root {
	t.Helper()
	top := t.TempDir()
	files["index.html"] = "home"
	for key, text := range files {
		at := filepath.Join(top, key)
		err := os.MkdirAll(filepath.Dir(at), 0o755)
		if err != nil {
			t.Fatal(err)
		}
		target, isLink := strings.CutPrefix(text, "->")
		if isLink {
			err = os.Symlink(strings.Replace(target, "TOP", top, 1), at)
		} else {
			err = os.WriteFile(at, []byte(text), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	folder, err := os.OpenRoot(top)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	return folder
}

func TestADeployFollowsLinksThatStayInsideItsFolder(t *testing.T) {
	folder := folderOf(t, map[string]string{
		"200.html":   "->TOP/index.html",
		"v2/map.png": "north",
		"latest":     "->v2",
		"conf/rules": "/a /b",
		"_redirects": "->TOP/conf/rules",
	})
	listed, err := listFolder(folder, "app")
	if err != nil {
		t.Fatal(err)
	}
	files, err := readFolder(folder, listed, nil, (&invocation{}).newProgress(""))
	if err != nil {
		t.Fatal(err)
	}
	roots := map[string]string{}
	for _, file := range files {
		roots[file.Key] = file.Root
	}
	if len(roots) != 5 || roots["200.html"] != roots["index.html"] || roots["latest/map.png"] != roots["v2/map.png"] {
		t.Errorf("the release has %v", roots)
	}
	ruleFiles, err := readRules(folder, listed)
	if ruleFiles.Redirects != "/a /b" {
		t.Errorf("its rules are %q (%v)", ruleFiles, err)
	}
}

func TestADeployRefusesLinksThatLeaveItsFolderOrGoRound(t *testing.T) {
	for target, want := range map[string]string{t.TempDir(): "outside", "../..": "outside", "..": "loop", "gone": "nowhere"} {
		_, err := listFolder(folderOf(t, map[string]string{"a/link": "->" + target}), "app")
		if err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "a/link") {
			t.Errorf("a link to %s: %v", target, err)
		}
	}
}

func TestADeploySaysWhatItLeavesOutAndWhatHasNoEffect(t *testing.T) {
	folder := folderOf(t, map[string]string{"assets/a.js": "", "assets/.pnpm/b.ttf": "", "_headers.txt": "", ".well-known/c": ""})
	listed, err := listFolder(folder, "app")
	if err != nil {
		t.Fatal(err)
	}
	notes := listed.notes([]string{"/assets/*", "./assets", "static/"})
	wanted := []string{"assets/.pnpm", "static/ matches no file", "_headers.txt"}
	for i, want := range wanted {
		if len(notes) != len(wanted) || !strings.Contains(notes[i], want) {
			t.Fatalf("no note has %q alone: %q", want, notes)
		}
	}
}

func TestADeployRefusesAFolderThatAnotherHostWouldProtect(t *testing.T) {
	for _, c := range []struct {
		key, text string
		isRefused bool
	}{
		{key: "netlify.toml", text: "[headers.values]\nBasic-Auth = \"a:hunter2\"", isRefused: true},
		{key: "staff/_headers", text: "/*\n  Basic-Auth: a:hunter2", isRefused: true},
		{key: "_Headers.txt", text: "/*\n  Basic-Auth: a:hunter2", isRefused: true},
		{key: "staff/.htaccess", text: "Require valid-user", isRefused: true},
		{key: "data/.htaccess", text: "Require all denied", isRefused: true},
		{key: ".htaccess", text: "RewriteRule ^data/ - [NC,F,L]", isRefused: true},
		{key: "vercel.json", text: `{"name": "a #1", "routes": [{"src": "/data/.*", "status": 403}]}`, isRefused: true},
		{key: "data/_redirects", text: "/* /404.html 404!", isRefused: true},
		{key: "web.config", text: `<hiddenSegments><add segment="data" /></hiddenSegments>`, isRefused: true},
		{key: ".assetsignore", text: "*.html", isRefused: true},
		{key: "Staticfile.auth", text: "staff:hunter2", isRefused: true},
		{key: "nginx.conf", text: "location /staff { deny all; }", isRefused: true},
		{key: "Caddyfile", text: "basic_auth /staff/* {", isRefused: true},
		{key: "app.yaml", text: "- url: /staff\n  login: admin", isRefused: true},
		{key: "api/pay.js", text: "module.exports = async (req, res) => {}", isRefused: true},
		{key: "api/client.js", text: "module.exports = function (url) {}"},
		{key: "api/pay.py", text: "app = Flask(__name__)", isRefused: true},
		{key: "api/example.py", text: "import requests"},
		{key: "pay.aspx", text: `<%@ Page Language="C#" %>`, isRefused: true},
		{key: "saved.aspx", text: "<html><script type=text/template><%= name %></script>"},
		{key: "api/client.js", text: "export default function send(request) {}"},
		{key: "pay.jsp", text: "<html><% check(\"hunter2\") %>", isRefused: true},
		{key: "AUTH", text: "staff:hunter2", isRefused: true},
		{key: "middleware.js", text: "export default function middleware(request) {}", isRefused: true},
		{key: "firebase.json", text: `{"hosting": {"ignore": ["**/.*", "*.html"]}}`, isRefused: true},
		{key: "config.php", text: "<?php $password = 'hunter2';", isRefused: true},
		{key: "page.php", text: "<?xml version=\"1.0\"?><html>"},
		{key: "staff/Web.config", text: `<deny users="?" />`, isRefused: true},
		{key: "netlify/edge-functions/login.ts", isRefused: true},
		{key: "_worker.js/index.js", isRefused: true},
		{key: "functions/_middleware.ts", isRefused: true},
		{key: "functions/api/[id].js", text: "export async function onRequestGet({env}) { return 'hunter2' }", isRefused: true},
		{key: "functions/pay.ts", text: "const f = 'hunter2'\nexport { f as onRequest }", isRefused: true},
		{key: "functions/index.js", text: "exports.pay = functions.https.onRequest(() => 'hunter2')", isRefused: true},
		{key: "netlify/functions/pay.mts", isRefused: true},
		{key: "api/pay.js", text: "export default async function handler(req, res) {}", isRefused: true},
		{key: "functions/sort.js", text: "export function sort(list) { const handler = onRequest }"},
		{key: "api/client.js", text: "export default function get() { return fetch('/', {method: 'GET'}) }"},
		{key: "functions/onRequest.html", text: "export function onRequest"},
		{key: "_redirects", text: "/* /404.html 404!", isRefused: true},
		{key: "guide.html", text: "Basic-Auth: is a header"},
	} {
		folder := folderOf(t, map[string]string{c.key: c.text})
		listed, err := listFolder(folder, "app")
		if err != nil {
			t.Fatal(err)
		}
		_, err = readRules(folder, listed)
		if (err != nil) != c.isRefused || strings.Contains(fmt.Sprint(err), "hunter2") {
			t.Errorf("%s with %q: %v", c.key, c.text, err)
		}
	}
}

func TestADeployDoesNotPublishAnotherHostsSettings(t *testing.T) {
	settings := []string{"netlify.toml", "staticwebapp.config.json", "vercel.json", "firebase.json", "wrangler.toml", "api/web.config"}
	files := map[string]string{"examples/netlify.toml": ""}
	for _, key := range settings {
		files[key] = "KEY = hunter2"
	}
	listed, err := listFolder(folderOf(t, files), "app")
	if err != nil || len(listed.files) != 2 {
		t.Errorf("the release has %v (%v)", listed.files, err)
	}
	for _, key := range settings {
		if !strings.Contains(fmt.Sprint(listed.notes(nil)), key) {
			t.Errorf("no note names %s", key)
		}
	}
}

// examplesIn reads a file of examples, each of which begins with a line "-- KEY".
func examplesIn(t *testing.T, name string) (examples [][2]string) {
	t.Helper()
	all, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	for _, example := range strings.Split(string(all), "\n-- ")[1:] {
		key, text, _ := strings.Cut(example, "\n")
		examples = append(examples, [2]string{key, text})
	}
	return examples
}

// checkSiteWith checks a small site that has one more file.
func checkSiteWith(t *testing.T, key, text string, harmless ...string) error {
	t.Helper()
	folder := folderOf(t, map[string]string{key: text, "staff/pay.csv": "", "assets/app.js": "", "about.html": "", "404.html": ""})
	listed, err := listFolder(folder, "app")
	if err != nil {
		t.Fatal(err)
	}
	_, err = readRules(folder, listed, harmless...)
	return err
}

func TestADeployStopsAtAnotherServersSettingsOrCodeUnlessItIsCalledHarmless(t *testing.T) {
	for _, example := range examplesIn(t, "guards.txt") {
		key := example[0]
		said := fmt.Sprint(checkSiteWith(t, key, example[1], key[:len(key)-1], ""))
		if !strings.HasPrefix(said, key) || !strings.Contains(said, "--harmless") || strings.Contains(said, "hunter2") {
			t.Errorf("%q: %s", example, said)
		}
		err := checkSiteWith(t, key, example[1], "./"+key)
		if err != nil {
			t.Errorf("%q, called harmless: %v", example, err)
		}
	}
}

func TestADeployTakesAPagesOwnScriptsWhereAServersCouldLie(t *testing.T) {
	for _, example := range examplesIn(t, "harmless.txt") {
		err := checkSiteWith(t, example[0], example[1])
		if err != nil {
			t.Errorf("%q: %v", example, err)
		}
	}
}

func TestADeployTakesSettingsUnderAnUnknownNameForADownload(t *testing.T) {
	err := checkSiteWith(t, "examples/site.vhost", "location /staff { deny all; }")
	if err != nil {
		t.Error(err)
	}
}
