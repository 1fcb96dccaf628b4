package buckets

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func (n network) token(flags ...string) (keys access.Keys) {
	harness.Must(n.t, json.Unmarshal([]byte(n.command(append([]string{"token", "create", "--json"}, flags...)...)), &keys))
	return keys
}

func s3Client(b *harness.Box, keys access.Keys) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &b.S3URL, UsePathStyle: true, Region: keys.Region,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey}, nil
		}),
	})
}

func TestAPrivateBucket(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 2)
	trusted := n.Box("s0-0")
	ordinary := n.Box("s2-1")
	n.command("bucket", "paid", "--private", "--host", "paid.example", "--fallback", "final/index.html")
	trusted.Publish("paid/final/index.html", []byte("page"))
	library := trusted.Publish("paid/final/library.wasm", []byte("\x00asm\x01\x00\x00\x00"))
	old := trusted.Publish("paid/final/clip", []byte("old"))
	clip := trusted.Publish("paid/final/clip", []byte("new"))
	gone := trusted.Publish("paid/gone", []byte("deleted"))
	harness.Must(t, trusted.Delete(gone.Name).Has(http.StatusNoContent))
	module := servicetest.Probe(t)
	trusted.Publish("paid/final/probe.wasm", module)
	trusted.Publish("open/probe.wasm", module)
	seller := n.token("--bucket", "paid")
	stranger := n.token("--bucket", "open")
	observer := n.token("--role", "observer")
	link := n.command("sign", "paid/final/", "--for", "1h")
	n.settle()

	t.Run("gives nothing away without a right to it", func(t *testing.T) {
		elsewhere := n.command("sign", "paid/semi/", "--for", "1h")
		for _, b := range []*harness.Box{trusted, ordinary} {
			for _, query := range []string{"", elsewhere, link + "x"} {
				for _, name := range []string{clip.Name, gone.Name, "paid/final/never"} {
					denied(t, b.Get(name+"?"+query))
					denied(t, b.Get(fmt.Sprintf("%s?version=%d&%s", name, gone.Version, query), "If-None-Match", "*"))
					denied(t, harness.Do("HEAD", b.S3URL+"/"+name+"?"+query, nil))
					denied(t, harness.Do("GET", fmt.Sprintf("%s/%s?versionId=%d&%s", b.S3URL, name, old.Version, query), nil))
					denied(t, b.Get("-/run/"+name+"/probe.wasm?"+query))
				}
				denied(t, b.Get("-/run/paid/final/probe.wasm?"+query))
			}
			denied(t, b.Get("-/list/paid/final/?"+link))
			for _, token := range []string{stranger.Token, observer.Token, "guess"} {
				denied(t, harness.Do("GET", b.S3URL+"/"+clip.Name, nil, "Authorization", "Bearer "+token))
				for _, path := range []string{clip.Name, "-/versions/" + clip.Name, "-/list/paid/"} {
					denied(t, b.Get(path, "Authorization", "Bearer "+token))
				}
			}
		}
	})
	t.Run("has links signed by a token that can do nothing else", func(t *testing.T) {
		signer := n.token("--role", "signer", "--bucket", "paid")
		asSigner := func(method, path string) harness.Answer {
			return harness.Do(method, trusted.URL+"/"+path, nil, "Authorization", "Bearer "+signer.Token)
		}
		n.settle()
		signed := asSigner("POST", "-/sign/paid/final/?for=1h")
		harness.Must(t, signed.Has(http.StatusOK))
		var made struct{ Query string }
		harness.Must(t, json.Unmarshal(signed.Body, &made))
		harness.Must(t, ordinary.Get(clip.Name+"?"+made.Query).Is(clip))

		for _, request := range []string{
			"DELETE " + clip.Name, "PUT " + clip.Name, "GET " + clip.Name, "GET -/list/paid/", "GET -/list/open/", "PUT -/stage/paid/a",
			"POST -/rollback/paid", "POST -/sign/open/?for=1h", "GET -/stderr/paid/final/probe.wasm",
		} {
			method, path, _ := strings.Cut(request, " ")
			harness.Must(t, asSigner(method, path).Refuses(http.StatusForbidden))
		}
		_, err := s3Client(trusted, signer).DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("paid"), Key: new("final/clip")})
		if err == nil {
			t.Error("the signer's S3 key deleted an object")
		}
		harness.Must(t, harness.Do("GET", trusted.AdminURL+"/v1/buckets", nil, "Authorization", "Bearer "+signer.Token).Refuses(http.StatusForbidden))
	})
	t.Run("is read with a link anywhere, and kept from shared caches", func(t *testing.T) {
		harness.Must(t, trusted.Get(clip.Name, "Authorization", "Bearer "+seller.Token).Is(clip))
		harness.Must(t, harness.Do("GET", trusted.S3URL+"/"+clip.Name, nil, "Authorization", "Bearer "+seller.Token).Has(http.StatusOK))
		if got := n.command("get", clip.Name, "--signature", link, "--version", fmt.Sprint(old.Version)); got != "old" {
			t.Errorf("get printed %q", got)
		}
		harness.Must(t, ordinary.Get("paid/final/never?"+link).Refuses(http.StatusNotFound))
		for url, want := range map[string]string{
			ordinary.URL + "/paid/final/clip?" + link:                                        "new",
			ordinary.S3URL + "/paid/final/clip?" + link:                                      "new",
			ordinary.URL + "/-/signed/" + link + "/paid/final/clip":                          "new",
			fmt.Sprintf("%s/paid/final/clip?version=%d&%s", ordinary.URL, old.Version, link): "old",
			ordinary.URL + "/-/run/paid/final/probe.wasm/state?" + link:                      "call 1",
		} {
			var a harness.Answer
			harness.Within(t, time.Minute, "a read", func() error {
				a = harness.Do("GET", url, nil)
				return a.Has(http.StatusOK)
			})
			if string(a.Body) != want || strings.Join(a.Header.Values("Cache-Control"), ";") != "private, no-cache" {
				t.Errorf("%s: %q, with %v", url, a.Body, a.Header)
			}
		}
	})
	t.Run("is no more open at its host name, where a page passes its link on", func(t *testing.T) {
		browse := func(path, cookie string) harness.Answer {
			r, _ := http.NewRequest("GET", ordinary.URL+path, nil)
			r.Host = "paid.example"
			r.Header = http.Header{"Accept": {"text/html"}, "Cookie": {cookie}}
			response, err := http.DefaultClient.Do(r)
			harness.Must(t, err)
			response.Body.Close()
			return harness.Answer{Request: path, Status: response.StatusCode, Header: response.Header}
		}
		for _, path := range []string{"/final/clip", "/final/", "/final/route", "/outside?" + link} {
			denied(t, browse(path, ""))
		}
		page := browse("/final/route?"+link, "")
		harness.Must(t, page.Has(http.StatusOK))
		harness.Must(t, browse("/final/clip", strings.Join(page.Header["Set-Cookie"], ";")).Has(http.StatusOK))
	})
	t.Run("keeps its modules, and is closed to other buckets' services", func(t *testing.T) {
		harness.Must(t, ordinary.Get(library.Name+"?"+link).Is(library))
		denied(t, ordinary.Get("paid/final/probe.wasm?"+link))
		denied(t, harness.Do("GET", ordinary.S3URL+"/paid/final/probe.wasm?"+link, nil))
		for _, path := range []string{"/objects/../paid/final/clip", "/objects/paid/final/clip", "/paid/final/clip"} {
			harness.Within(t, time.Minute, "a call", func() error { return ordinary.Get("-/run/open/probe.wasm").Has(http.StatusOK) })
			if a := ordinary.Get("-/run/open/probe.wasm/cat?" + path); !strings.HasPrefix(string(a.Body), "error") {
				t.Errorf("%s: %q", a.Request, a.Body)
			}
		}
	})
	t.Run("shows an observer no names", func(t *testing.T) {
		look := func(path string) harness.Answer {
			return harness.Do("GET", ordinary.AdminURL+path, nil, "Authorization", "Bearer "+observer.Token)
		}
		denied(t, look("/copies/"+clip.Name))
		denied(t, look("/v1/where/"+clip.Name))
		for _, path := range []string{"/v1/decisions", "/console/names", "/console/picture?name=" + clip.Name, "/metrics"} {
			if a := look(path); a.Has(http.StatusOK) != nil || strings.Contains(string(a.Body), "paid/") {
				t.Errorf("%s: %d %.300s", a.Request, a.Status, a.Body)
			}
		}
	})
	t.Run("is neither made by an S3 ACL nor opened by one", func(t *testing.T) {
		put := func(keys access.Keys, bucket string, acl types.ObjectCannedACL) error {
			_, err := s3Client(trusted, keys).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("acl"), ACL: acl, Body: strings.NewReader("x")})
			return err
		}
		harness.Must(t, put(stranger, "open", "private"))
		harness.Must(t, trusted.Get("open/acl").Has(http.StatusOK))
		if put(seller, "paid", "public-read") == nil {
			t.Error("an ACL that would open the object was ignored")
		}
		harness.Must(t, trusted.Get("paid/acl", "Authorization", "Bearer "+seller.Token).Refuses(http.StatusNotFound))
		harness.Must(t, put(seller, "paid", "private"))
		for keys, allowed := range map[access.Keys]bool{seller: true, stranger: false} {
			to := map[bool]string{true: "paid", false: "open"}[allowed]
			_, err := s3Client(trusted, keys).CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &to, Key: new("copy"), CopySource: &clip.Name})
			if allowed != (err == nil) {
				t.Errorf("a copy into %s: %v", to, err)
			}
		}
	})
	t.Run("has links made only by its publishers, at trusted boxes, and they end", func(t *testing.T) {
		sign := func(b *harness.Box, token, lifetime string) harness.Answer {
			return harness.Do("POST", b.URL+"/-/sign/paid/?for="+lifetime, nil, "Authorization", "Bearer "+token)
		}
		denied(t, sign(ordinary, seller.Token, "1h"))
		denied(t, sign(ordinary, observer.Token, "1h"))
		denied(t, sign(trusted, stranger.Token, "1h"))
		var brief, sold struct{ Query string }
		harness.Must(t, json.Unmarshal(sign(trusted, n.Token, "1ms").Body, &brief))
		harness.Must(t, json.Unmarshal(sign(trusted, seller.Token, "1h").Body, &sold))
		harness.Must(t, ordinary.Get(clip.Name+"?"+sold.Query).Is(clip))
		n.command("token", "revoke", seller.AccessKey)
		n.settle()
		denied(t, ordinary.Get(clip.Name+"?"+brief.Query))
		denied(t, ordinary.Get(clip.Name+"?"+sold.Query))
	})
	t.Run("stays closed at a box that has lost its disk, and open to links in a cut", func(t *testing.T) {
		ordinary.Kill()
		ordinary.Wipe()
		ordinary.Start()
		harness.Within(t, time.Minute, "the box refuses for the right reason", func() error {
			a := ordinary.Get(clip.Name)
			if a.Err == nil && a.Status != http.StatusServiceUnavailable {
				denied(t, a)
			}
			return a.Has(http.StatusUnauthorized)
		})
		fresh := n.command("sign", "paid/", "--for", "1h")
		harness.Within(t, time.Minute, "a read", func() error { return ordinary.Get(clip.Name + "?" + link).Is(clip) })
		n.Cut(ordinary.Site)
		harness.Must(t, ordinary.Get(clip.Name+"?"+fresh).Is(clip))
		denied(t, ordinary.Get(clip.Name))
	})
}
