package gate

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// A kind is one kind of request that changes something. Its name is its port and its route, as routes gives them, and any remark after a comma.
type kind struct {
	// prepare sets a bucket up, and gives the request. The bucket has the object "k" already.
	prepare func(*bucket) request
	// later is a change that the request would undo. It is nil if there can be none.
	later func(*bucket)
	// needsEmergency is set if a healthy network refuses it anyway, and removesBox if it is tried for real only at the end.
	needsEmergency, removesBox bool
}

func always(r request) func(*bucket) request { return func(*bucket) request { return r } }

func after(first, r request) func(*bucket) request {
	return func(b *bucket) request {
		b.must(first)
		return r
	}
}

func then(r request) func(*bucket) { return func(b *bucket) { b.must(r) } }

func tags(value string) string {
	return "<Tagging><TagSet><Tag><Key>age</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

func lifecycle(days string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>" + days + "</Days></Expiration></Rule></LifecycleConfiguration>"
}

func cors(host string) string {
	return "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>https://" + host + ".example</AllowedOrigin></CORSRule></CORSConfiguration>"
}

func website(index string) string {
	return "<WebsiteConfiguration><IndexDocument><Suffix>" + index + ".html</Suffix></IndexDocument></WebsiteConfiguration>"
}

var rewrite = then(web("PUT /{bucket}/k", "new"))

// allKinds has a row for each route, unless outsideTheLedger has.
func allKinds(certificate func() string) map[string]kind {
	kinds := map[string]kind{
		"web PUT":    {prepare: always(web("PUT /{bucket}/k", "old")), later: rewrite},
		"web DELETE": {prepare: always(web("DELETE /{bucket}/k", "")), later: rewrite},
		"web PUT, of a release's file": {later: func(b *bucket) { b.must(b.release("3")) }, prepare: func(b *bucket) request {
			b.must(b.release("1"))
			return web("PUT /{bucket}/same", "old")
		}},
		"web DELETE, of a version":   {prepare: func(b *bucket) request { return web("DELETE /{bucket}/k?version="+b.newVersion(), "") }},
		"web -/stage":                {prepare: always(web("PUT /-/stage/{bucket}/k", "old"))},
		"web -/deploy":               {prepare: func(b *bucket) request { return b.release("1") }, later: rewrite},
		"web -/deploy, of an upload": {prepare: (*bucket).releaseByUpload, later: rewrite},
		"web -/give-up":              {prepare: always(web("POST /-/give-up/{bucket}/k", ""))},
		"web -/uploads":              {prepare: always(web("POST /-/uploads/{bucket}", `{"root": "00"}`))},
		"web -/rollback": {later: rewrite, prepare: func(b *bucket) request {
			b.must(b.release("1"))
			b.must(b.release("2"))
			return web("POST /-/rollback/{bucket}", "")
		}},
		"web -/purge": {
			prepare: after(admin("PATCH /v1/buckets/{bucket}", `{"origin": "{origin}"}`), web("POST /-/purge/{bucket}/", "")),
			later:   then(web("DELETE /{bucket}/leak", "")),
		},
		"web -/run": {prepare: (*bucket).installService, later: then(web("PUT /{bucket}/s/seat", "new"))},

		"s3 atObject PUT":            {prepare: always(s3("PUT /{bucket}/k", "old")), later: rewrite},
		"s3 atObject PUT, of a copy": {prepare: after(web("PUT /{bucket}/j", "old"), s3("PUT /{bucket}/k?x-amz-copy-source={bucket}/j", "")), later: rewrite},
		"s3 atObject POST uploadId":  {prepare: (*bucket).uploadInParts, later: rewrite},
		"s3 atObject DELETE":         {prepare: always(s3("DELETE /{bucket}/k", "")), later: rewrite},
		"s3 atObject DELETE, of a version": {prepare: func(b *bucket) request {
			return s3("DELETE /{bucket}/k?versionId="+b.newVersion(), "")
		}},
		"s3 atBucket POST delete": {prepare: always(s3("POST /{bucket}?delete", "<Delete><Object><Key>k</Key></Object></Delete>")), later: rewrite},
		"s3 atBucket PUT":         {prepare: after(web("DELETE /{bucket}/k", ""), s3("PUT /{bucket}", "")), later: then(s3("DELETE /{bucket}", ""))},
		"s3 atBucket DELETE":      {prepare: after(web("DELETE /{bucket}/k", ""), s3("DELETE /{bucket}", "")), later: then(s3("PUT /{bucket}", ""))},

		"admin PUT /v1/certificate":    {prepare: always(admin("PUT /v1/certificate", certificate())), later: then(admin("PUT /v1/certificate", certificate()))},
		"admin DELETE /v1/certificate": {prepare: always(admin("DELETE /v1/certificate", "")), later: then(admin("PUT /v1/certificate", certificate()))},
		// Its authority is the test's own origin, which speaks no HTTPS.
		"admin PUT /v1/certificate/acme": {later: then(admin("PUT /v1/certificate", certificate())), prepare: func(b *bucket) request {
			directory := strings.Replace(b.origin, "http:", "https:", 1)
			return admin("PUT /v1/certificate/acme", `{"directory": "`+directory+`", "email": "ops@riders.example", "names": ["riders.example"]}`)
		}},
		"admin POST /v1/tokens": {prepare: always(admin("POST /v1/tokens", `{"role": "observer"}`))},
		"admin DELETE /v1/tokens/{id}": {prepare: func(b *bucket) request {
			return admin("DELETE /v1/tokens/"+b.newKeys("observer").AccessKey, "")
		}},
		"admin DELETE /v1/invitations/{id}": {prepare: always(admin("DELETE /v1/invitations/0123456789abcdef", ""))},
		"admin POST /v1/drain/{box}":        {prepare: always(admin("POST /v1/drain/{site}-1", "")), later: then(admin("DELETE /v1/drain/{site}-1", "")), removesBox: true},
		// A drain of an empty box would be over at once, so another order about that box stands in for it.
		"admin DELETE /v1/drain/{box}":    {prepare: always(admin("DELETE /v1/drain/{site}-1", "")), later: then(admin("DELETE /v1/drain/{site}-1", ""))},
		"admin DELETE /v1/boxes/{box}":    {prepare: always(admin("DELETE /v1/boxes/{site}-2?force=true", "")), removesBox: true},
		"admin POST /v1/recovery/confirm": {prepare: always(admin("POST /v1/recovery/confirm", "")), needsEmergency: true},
		"admin DELETE /v1/fork":           {prepare: always(admin("DELETE /v1/fork", "")), needsEmergency: true},
	}
	for parameter, body := range map[string]func(string) string{"tagging": tags, "lifecycle": lifecycle, "cors": cors, "website": website} {
		addS3Setting(kinds, "atBucket", "/{bucket}", parameter, body)
	}
	expect := func(hours int) request {
		return admin("PUT /v1/expectations", fmt.Sprintf(`{"prefix": "{bucket}/", "sites": "{site}", "for_ms": %d}`, hours*3_600_000))
	}
	upgrade := admin("PUT /v1/upgrade", `{"name": "{bucket}/k", "version": 1, "program": "`+strings.Repeat("0", 64)+`", "signature": "none", "wave_percent": 5}`)
	kinds["admin PUT /v1/upgrade"] = kind{prepare: always(upgrade), later: then(admin("DELETE /v1/upgrade", ""))}
	kinds["admin DELETE /v1/upgrade"] = kind{prepare: always(admin("DELETE /v1/upgrade", "")), later: then(admin("DELETE /v1/upgrade", ""))}
	kinds["admin PUT /v1/expectations"] = kind{prepare: always(expect(1)), later: then(expect(2))}
	kinds["admin DELETE /v1/expectations"] = kind{prepare: after(expect(1), admin("DELETE /v1/expectations?prefix={bucket}/", "")), later: then(expect(2))}
	kinds["admin POST /v1/expectations/check"] = kind{prepare: after(expect(1), admin("POST /v1/expectations/check?prefix={bucket}/", "")), later: then(expect(2))}
	addS3Setting(kinds, "atObject", "/{bucket}/k", "tagging", tags)
	for route, body := range map[string]string{
		"PUT /v1/retention/{bucket}":                `{"keep_versions": %d}`,
		"PATCH /v1/buckets/{bucket}":                `{"fallback": "%d"}`,
		"PUT /v1/buckets/{bucket}/secrets/{secret}": `{"value": "AAA%d"}`,
		"PATCH /v1/sites/{site}":                    `{"uplink_mbit": %d000}`,
		"PUT /v1/boxes/{box}/disk":                  `{"bytes": %d000000000}`,
	} {
		line := strings.NewReplacer("{secret}", "key", "{box}", "{site}-2").Replace(route)
		kinds["admin "+route] = kind{prepare: always(admin(line, fmt.Sprintf(body, 1))), later: then(admin(line, fmt.Sprintf(body, 2)))}
	}
	return kinds
}

func addS3Setting(kinds map[string]kind, level, path, parameter string, body func(string) string) {
	target := path + "?" + parameter
	later := then(s3("PUT "+target, body("2")))
	kinds["s3 "+level+" PUT "+parameter] = kind{prepare: always(s3("PUT "+target, body("1"))), later: later}
	kinds["s3 "+level+" DELETE "+parameter] = kind{prepare: after(s3("PUT "+target, body("1")), s3("DELETE "+target, "")), later: later}
}

// outsideTheLedger are the routes that put nothing in the ledger of a network with one build.
var outsideTheLedger = []string{
	"web -/boxes", "web -/sign", "web -/signed", "web -/stderr",
	"s3 atBucket PUT versioning", "s3 atObject PUT acl", // which only check
	"s3 atObject POST uploads", "s3 atObject PUT uploadId", "s3 atObject DELETE uploadId", // parts stay at their box
	"admin POST /v1/fsck", "admin POST /v1/vouch/{box}", "admin PUT /v1/restore/versions/{version}", "admin POST /v1/upgrade/finish",
}

// routes finds, in the frontends' source, every route that is not only for reading.
func routes(t *testing.T) []string {
	found := []string{"web PUT", "web DELETE"}
	for _, search := range []struct{ port, pattern, route string }{
		{port: "web", pattern: `"(-/[\w-]+)/?"`, route: "$1"},
		{port: "s3", pattern: `level: +(\w+),\s+method: +"(PUT|POST|PATCH|DELETE)",(?:\s+parameter: +"(\w+)")?`, route: "$1 $2 $3"},
		{port: "admin", pattern: `"((?:PUT|POST|PATCH|DELETE) /[^"]*)"`, route: "$1"},
		{port: "admin", pattern: `routeDrain\(http\.MethodPost`, route: "POST /v1/drain/{box}"},
		{port: "admin", pattern: `routeDrain\(http\.MethodDelete`, route: "DELETE /v1/drain/{box}"},
	} {
		paths, _ := filepath.Glob("../../../internal/frontend/" + search.port + "/*.go")
		pattern := regexp.MustCompile(search.pattern)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			source, err := os.ReadFile(path)
			harness.Must(t, err)
			for _, match := range pattern.FindAllString(string(source), -1) {
				found = append(found, search.port+" "+strings.TrimSpace(pattern.ReplaceAllString(match, search.route)))
			}
		}
	}
	return found
}

func TestEveryRouteThatChangesAnythingHasAKind(t *testing.T) {
	covered := slices.Clone(outsideTheLedger)
	for name := range allKinds(func() string { return "" }) {
		route, _, _ := strings.Cut(name, ",")
		covered = append(covered, route)
	}
	found := routes(t)
	for _, route := range slices.Concat(found, covered) {
		if !slices.Contains(covered, route) || !slices.Contains(found, route) {
			t.Errorf("%q must be both a frontend's route and one of this test's", route)
		}
	}
}
