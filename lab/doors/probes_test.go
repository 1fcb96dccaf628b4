package doors

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

const (
	address    = "10.0.0.1"
	pageOrigin = "https://page.example"
)

// A probe is one request, by one door.
type probe struct {
	door                string
	method, host, path  string
	bearer, accept      string
	isS3, needsATrusted bool
	// keys, if set, sign it for S3.
	keys *access.Keys
}

func (p probe) String() string {
	return fmt.Sprintf("%s: %s %s%.90s", p.door, p.method, p.host, p.path)
}

// An answer is all of a response that a position decides.
type answer struct {
	status                                     int
	version, rules, location, caching, origins string
	body                                       string
}

// An outcome is an answer, and its mark.
type outcome struct {
	answer
	isStale bool
	took    time.Duration
}

// standsInFor reports whether an outcome is an older version of another answer's name, as when
// that one's bytes are behind a cut.
func (o outcome) standsInFor(other answer) bool {
	own, _ := strconv.Atoi(o.version)
	others, _ := strconv.Atoi(other.version)
	name, _, _ := strings.Cut(o.body, "#")
	isSame := o.status == other.status && o.caching == other.caching && strings.HasPrefix(other.body, name)
	return o.isStale && isSame && 0 < own && own < others
}

// probes are the requests that change nothing, with the latest tokens.
func (s *story) probes() (all []probe) {
	c := s.tokens[len(s.tokens)-1]
	for _, host := range hosts {
		for _, path := range []string{"/", "/terms.txt", "/docs/terms.txt", "/help", "/help/", "/offer"} {
			all = append(all, probe{door: "plain", method: "GET", host: host, path: path, accept: "text/html"})
		}
		all = append(all,
			probe{door: "plain", method: "HEAD", host: host, path: "/docs/terms.txt"},
			probe{door: "plain", method: "GET", host: host, path: "/?" + c.links["green"]},
			probe{door: "routed call", method: "GET", host: host, path: "/api/x"},
			probe{door: "routed call", method: "POST", host: host, path: "/api/x"},
			probe{door: "preflight", method: "OPTIONS", host: host, path: "/docs/terms.txt"},
		)
	}
	for _, bucket := range buckets {
		file := "/" + bucket + "/terms.txt"
		module := bucket + "/app.wasm"
		all = append(all,
			probe{door: "plain", method: "GET", host: address, path: file},
			probe{door: "plain", method: "GET", host: address, path: file + "?" + c.links[bucket]},
			probe{door: "S3", method: "HEAD", host: address, path: file + "?" + c.links[bucket], isS3: true},
			probe{door: "publisher's read", method: "GET", host: address, path: file, bearer: c.publisher.Token, needsATrusted: true},
			probe{door: "publisher's S3 read", method: "GET", host: address, path: file, isS3: true, keys: &c.publisher, needsATrusted: true},
			probe{door: "S3 listing", method: "GET", host: address, path: "/" + bucket, isS3: true, keys: &c.publisher, needsATrusted: true},
			probe{door: "listing", method: "GET", host: address, path: "/-/versions" + file, bearer: c.observer.Token},
			probe{door: "signing", method: "POST", host: address, path: "/-/sign/" + bucket + "/?for=1h", bearer: c.publisher.Token, needsATrusted: true},
			probe{door: "log", method: "GET", host: address, path: "/-/stderr/" + module, bearer: c.publisher.Token, needsATrusted: true},
			probe{door: "call", method: "POST", host: address, path: "/-/run/" + module + "?" + c.links[bucket]},
		)
		for _, host := range []string{address, hosts[0]} {
			all = append(all,
				probe{door: "signed path", method: "GET", host: host, path: "/-/signed/" + c.links[bucket] + file},
				probe{door: "S3", method: "GET", host: host, path: file, isS3: true},
				probe{door: "listing", method: "GET", host: host, path: "/-/list/" + bucket + "/", bearer: c.observer.Token},
				probe{door: "call", method: "GET", host: host, path: "/-/run/" + module},
			)
		}
	}
	for _, rec := range s.numbered {
		all = append(all,
			probe{door: "numbered", method: "GET", host: address, path: fmt.Sprintf("/%s?version=%d", rec.Name, rec.Version)},
			probe{door: "numbered", method: "GET", host: address, path: fmt.Sprintf("/%s?version=%d&%s", rec.Name, rec.Version, c.links[rec.Name.Bucket()])},
			probe{door: "numbered", method: "GET", host: address, path: fmt.Sprintf("/%s?versionId=%d", rec.Name, rec.Version), isS3: true},
		)
	}
	return all
}

// writes are the requests that may change a name, or a bucket.
func (s *story) writes() (all []probe) {
	c := s.tokens[len(s.tokens)-1]
	for _, method := range []string{"PUT", "DELETE"} {
		for _, host := range []string{address, hosts[0], hosts[1]} {
			all = append(all, probe{door: "write", method: method, host: host, path: "/docs/terms.txt", bearer: c.publisher.Token})
		}
		all = append(all, probe{door: "S3 write", method: method, host: hosts[0], path: "/docs/terms.txt", isS3: true, keys: &c.publisher})
	}
	return append(all,
		probe{door: "staging", method: "PUT", host: hosts[0], path: "/-/stage/docs/terms.txt", bearer: c.publisher.Token},
		probe{door: "deploy", method: "POST", host: hosts[0], path: "/-/deploy/none", bearer: c.publisher.Token},
		probe{door: "uploads", method: "POST", host: hosts[0], path: "/-/uploads/none", bearer: c.publisher.Token},
		probe{door: "rollback", method: "POST", host: hosts[0], path: "/-/rollback/none", bearer: c.publisher.Token},
		probe{door: "purge", method: "POST", host: hosts[0], path: "/-/purge/docs/", bearer: c.publisher.Token},
	)
}

func (b *box) ask(p probe) outcome {
	var body string
	if p.method == "PUT" {
		body = "written at a late box"
	}
	r := httptest.NewRequest(p.method, "http://"+p.host+p.path, strings.NewReader(body))
	r.Header.Set("Accept", p.accept)
	if p.door != "plain" || p.method == "HEAD" { // which would keep an answer from being ready
		r.Header.Set("Origin", pageOrigin)
	}
	if p.method == "OPTIONS" {
		r.Header.Set("Access-Control-Request-Method", "GET")
	}
	if p.bearer != "" {
		r.Header.Set("Authorization", "Bearer "+p.bearer)
	}
	if p.keys != nil {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		r.Header.Set("Content-Length", fmt.Sprint(len(body)))
		keys := aws.Credentials{AccessKeyID: p.keys.AccessKey, SecretAccessKey: p.keys.SecretKey}
		_ = v4.NewSigner().SignHTTP(context.Background(), keys, r, "UNSIGNED-PAYLOAD", "s3", p.keys.Region, time.Now())
	}
	began := time.Now()
	w := httptest.NewRecorder()
	if p.isS3 {
		b.s3.ServeHTTP(w, r)
	} else {
		b.web.ServeHTTP(w, r)
	}
	h := w.Header()
	got := answer{status: w.Code, version: h.Get("Tidewater-Version"), rules: h.Get("X-Rules"), location: h.Get("Location")}
	isProblem := h.Get("Content-Type") == "application/problem+json" || p.isS3 && w.Code >= http.StatusBadRequest
	if !isProblem {
		got.caching = h.Get("Cache-Control")
		got.origins = h.Get("Access-Control-Allow-Origin")
		got.body = w.Body.String()
	}
	if p.door == "signing" {
		got.body = "" // each link is new
	}
	if w.Code == http.StatusServiceUnavailable {
		got.body = w.Body.String() // to say why
	}
	return outcome{answer: got, isStale: h.Get("Tidewater-Stale") != "", took: time.Since(began)}
}

// askAll sends the probes together.
func (b *box) askAll(probes []probe) []outcome {
	got := make([]outcome, len(probes))
	var asking sync.WaitGroup
	for i, p := range probes {
		if b.Trusted || !p.needsATrusted {
			asking.Go(func() { got[i] = b.ask(p) })
		}
	}
	asking.Wait()
	return got
}

// unasked has the box's own paths, and the functions that look a name up, that no probe need reach.
var unasked = map[string]string{
	"-/boxes": "it confirms its host name with the leader", "web.confirmHost": "for /-/boxes",
	"web.restage": "a rollback has caught up first", "s3.repeat": "so has an undo", "s3.creationDates": "so has a list of buckets",
	"s3.newestOrOrigins": "the gate tests a write's condition",
	// A module that runs needs a worker process, and so real time.
	"service.read": "it runs", "service.list": "it runs", "service.newestRecord": "it runs",
}

// lookUps has each other function that looks a name or a host name up, and the door that reaches it.
var lookUps = map[string]string{
	"web.open": "plain", "web.openInPlace": "plain", "web.openMissing": "plain", "web.openStandIn": "plain",
	"web.openErrorPage": "plain", "web.peek": "routed call", "web.sendReady": "plain", "web.resolve": "plain",
	"web.resolveAs": "write", "web.write": "write", "web.listNames": "listing", "web.tellSite": "listing",
	"web.serveSign": "signing", "web.servePurge": "purge",
	"s3.open": "S3", "s3.resolve": "S3", "s3.openForClient": "S3", "s3.bucketExists": "S3",
	"s3.serve": "S3 listing", "s3.walk": "S3 listing",
	"service.serveCall": "call", "service.newest": "call", "service.versionFor": "call", "service.compileAfresh": "call",
	"service.serveStderr": "log", "service.holds": "call", "service.IsModule": "signed path",
}

func TestTheSeededTestAsksByEveryDoor(t *testing.T) {
	s := &story{tokens: []credentials{{}}, numbered: []object.Record{{}}}
	probes := slices.Concat(s.probes(), s.writes())
	ownPath := regexp.MustCompile(`^"/?(-/[a-z]+/?)"$`)
	isLookUp := regexp.MustCompile(`^(Keyring\.Bearer|Reader\.Open|hits\.Hit|Catalog\.(List|BucketAt)|r\.Resolve|api\.(BucketAtHost|ConfirmHost|CheckHost|RefuseForeign))$`)
	for _, folder := range []string{"frontend/web", "frontend/s3", "service"} {
		inspect(t, folder, func(function string, node ast.Node) {
			switch node := node.(type) {
			case *ast.BasicLit:
				path := ownPath.FindStringSubmatch(node.Value)
				isAsked := func(p probe) bool { return strings.HasPrefix(p.path, "/"+path[1]) }
				if path != nil && unasked[path[1]] == "" && !slices.ContainsFunc(probes, isAsked) {
					t.Errorf("no probe asks for %s", path[1])
				}
			case *ast.SelectorExpr:
				isAsked := func(p probe) bool { return p.door == lookUps[function] }
				if isLookUp.MatchString(lastTwo(node)) && unasked[function] == "" && !slices.ContainsFunc(probes, isAsked) {
					t.Errorf("%s uses %s. Give it a probe, and a row in lookUps", function, lastTwo(node))
				}
			}
		})
	}
}

// inspect visits a package's syntax, but for its tests.
func inspect(t *testing.T, folder string, visit func(function string, node ast.Node)) {
	paths, _ := filepath.Glob("../../internal/" + folder + "/*.go")
	if len(paths) == 0 {
		t.Fatalf("there is no package %s", folder)
	}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			var function string
			if f, isFunction := declaration.(*ast.FuncDecl); isFunction {
				function = file.Name.Name + "." + f.Name.Name
			}
			ast.Inspect(declaration, func(node ast.Node) bool {
				visit(function, node)
				return true
			})
		}
	}
}

// lastTwo gives "Reader.Open" for fe.cfg.Reader.Open.
func lastTwo(e *ast.SelectorExpr) string {
	switch x := e.X.(type) {
	case *ast.Ident:
		return x.Name + "." + e.Sel.Name
	case *ast.SelectorExpr:
		return x.Sel.Name + "." + e.Sel.Name
	}
	return e.Sel.Name
}
