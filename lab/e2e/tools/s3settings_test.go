package tools

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// The AWS CLI sets a bucket up at one end of the network, and the other end serves it so.
func TestTheAWSCLISetsUpABucket(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	near := n.Boxes[0]
	far := n.Boxes[2]
	// Each scenario has a bucket of its own, since the CLI takes most of a second to start.
	scenario := func(bucket string, play func(t *testing.T, aws s3api)) {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			aws := s3api{tool: awsCLI(t, n), box: near, bucket: bucket}
			aws.do("create-bucket")
			play(t, aws)
		})
	}
	answers := func(t *testing.T, what string, ask func() harness.Answer, holds func(harness.Answer) bool) {
		t.Helper()
		harness.Within(t, harness.VisibleIn, what, func() error {
			if a := ask(); !holds(a) {
				return fmt.Errorf("got %d %v %q", a.Status, a.Header, a.Body)
			}
			return nil
		})
	}

	scenario("cors", func(t *testing.T, aws s3api) {
		const (
			page  = "https://app.example"
			other = "https://app.example.evil"
		)
		near.Publish("cors/k", []byte("x"))
		const rules = `{"CORSRules": [{"AllowedOrigins": ["https://*.example"], "AllowedMethods": ["GET"], "AllowedHeaders": ["range"], "MaxAgeSeconds": 0}]}`
		aws.do("put-bucket-cors", "--cors-configuration", rules)
		aws.gives(rules, "get-bucket-cors")
		for _, url := range []string{far.URL + "/cors/k", far.S3URL + "/cors/k"} {
			for origin, want := range map[string]string{page: page, other: ""} {
				answers(t, origin+" at "+url, func() harness.Answer { return harness.Do("GET", url, nil, "Origin", origin) }, func(a harness.Answer) bool {
					return a.Status == http.StatusOK && a.Header.Get("Access-Control-Allow-Origin") == want && strings.Contains(fmt.Sprint(a.Header["Vary"]), "Origin")
				})
			}
			for headers, status := range map[string]int{"Range": http.StatusNoContent, "Range, X-Other": http.StatusForbidden} {
				harness.Must(t, harness.Do("OPTIONS", url, nil, "Origin", page, "Access-Control-Request-Method", "GET", "Access-Control-Request-Headers", headers).Has(status))
			}
		}
		aws.do("delete-bucket-cors")
		aws.refuses("NoSuchCORSConfiguration", "get-bucket-cors")
		answers(t, "any origin", func() harness.Answer { return far.Get("cors/k", "Origin", other) },
			func(a harness.Answer) bool { return a.Header.Get("Access-Control-Allow-Origin") == "*" })
	})

	scenario("website", func(t *testing.T, aws s3api) {
		near.Publish("website/home.htm", []byte("home"))
		near.Publish("website/lost.html", []byte("lost"))
		const site = `{"IndexDocument": {"Suffix": "home.htm"}, "ErrorDocument": {"Key": "lost.html"}}`
		aws.do("put-bucket-website", "--website-configuration", site)
		aws.refuses("NotImplemented", "put-bucket-website", "--website-configuration", `{"RedirectAllRequestsTo": {"HostName": "a.example"}}`)
		aws.gives(site, "get-bucket-website")
		harness.MustRun(t, "bucket", "--dir", n.Dir, "website", "--host", "site.example")
		for path, want := range map[string]string{"": "home", "no/such/page": "lost"} {
			answers(t, "/"+path, func() harness.Answer { return far.Get(path, "Host", "site.example", "Accept", "text/html") },
				func(a harness.Answer) bool { return string(a.Body) == want })
		}
		aws.do("delete-bucket-website")
		aws.refuses("NoSuchWebsiteConfiguration", "get-bucket-website")
	})

	scenario("lifecycle", func(t *testing.T, aws s3api) {
		const rules = `{"Rules": [{"ID": "replays", "Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"Days": 2}}]}`
		aws.do("put-bucket-lifecycle-configuration", "--lifecycle-configuration", rules)
		aws.gives(rules, "get-bucket-lifecycle-configuration")
		if out := harness.MustRun(t, "bucket", "--dir", n.Dir, "lifecycle"); !strings.Contains(out, "48h") {
			t.Errorf("the settings are:\n%s", out)
		}
		aws.do("delete-bucket-lifecycle")
		aws.refuses("NoSuchLifecycleConfiguration", "get-bucket-lifecycle-configuration")
	})

	scenario("tags", func(t *testing.T, aws s3api) {
		const tags = `{"TagSet": [{"Key": "team", "Value": "north end"}]}`
		aws.do("put-bucket-tagging", "--tagging", tags)
		aws.gives(tags, "get-bucket-tagging")
		aws.do("put-object", "--key", "k", "--tagging", "team=north%20end")
		aws.gives(tags, "get-object-tagging", "--key", "k", "--query", "{TagSet: TagSet}")
		aws.box = far
		aws.do("delete-object-tagging", "--key", "k")
		aws.gives(`[]`, "get-object-tagging", "--key", "k", "--query", "TagSet")
	})

	scenario("writes", func(t *testing.T, aws s3api) {
		s3api{tool: aws.tool, box: near, bucket: "wirtes"}.refuses("NoSuchBucket", "put-object", "--key", "k")
		part := filepath.Join(tree{"part": []byte("goal")}.write(t), "part")
		id := aws.do("create-multipart-upload", "--key", "k", "--query", "UploadId", "--output", "text")
		etag := aws.do("upload-part", "--key", "k", "--upload-id", id, "--part-number", "1", "--body", part, "--query", "ETag")
		complete := []string{"complete-multipart-upload", "--key", "k", "--upload-id", id, "--multipart-upload", `{"Parts": [{"PartNumber": 1, "ETag": ` + etag + `}]}`}
		first := aws.do(complete...)
		aws.box = far // which never had the parts
		aws.gives(first, complete...)
	})
}

func awsCLI(t *testing.T, n *harness.Network) tool {
	return need(t, "aws", "AWS_CONFIG_FILE="+os.DevNull, "AWS_MAX_ATTEMPTS=1", "AWS_PAGER=", "LC_ALL=C.UTF-8",
		"AWS_ACCESS_KEY_ID="+n.S3.AccessKey, "AWS_SECRET_ACCESS_KEY="+n.S3.SecretKey, "AWS_DEFAULT_REGION="+n.S3.Region)
}

// An s3api is `aws s3api`, for one bucket at one box.
type s3api struct {
	tool
	box    *harness.Box
	bucket string
}

func (a s3api) argv(args []string) []string {
	return append([]string{"--endpoint-url", a.box.S3URL, "s3api", args[0], "--bucket", a.bucket}, args[1:]...)
}

func (a s3api) do(args ...string) string {
	a.t.Helper()
	return strings.TrimSpace(a.run(a.argv(args)...))
}

func (a s3api) gives(wantJSON string, args ...string) {
	a.t.Helper()
	var got, want any
	harness.Must(a.t, json.Unmarshal([]byte(wantJSON), &want))
	if out := a.do(args...); json.Unmarshal([]byte(out), &got) != nil || !reflect.DeepEqual(got, want) {
		a.t.Errorf("%s gave %s, want %s", args[0], out, wantJSON)
	}
}

func (a s3api) refuses(code string, args ...string) {
	a.t.Helper()
	if out, err := a.try(a.argv(args)...); err == nil || !strings.Contains(out, code) {
		a.t.Errorf("%s gave %s, want %s", args[0], out, code)
	}
}
