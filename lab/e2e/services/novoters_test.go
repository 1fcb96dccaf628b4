package services_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/lab/harness"
)

func TestWithEveryVoterDeadEveryKindOfReadGoesOn(t *testing.T) {
	t.Parallel()
	n := town{Network: harness.Start(t, 6, 1), t: t}
	n.command("bucket", "app", "--writable", "s/")
	module := n.Boxes[0].Publish("app/script.wasm", servicetest.Script(t))
	menu, jar := fillJar(t, n.Boxes[0])
	harness.AwaitVisible(t, n.Boxes, menu, time.Now())
	var status struct{ Voters []string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	survivor := n.Where(func(b *harness.Box) bool { return !slices.Contains(status.Voters, b.Name) })[0]
	harness.Must(t, survivor.Get(module.Name).Is(module)) // so that it has a copy

	reads := map[string]func() (status int){
		"an S3 listing":                    func() int { return n.listByS3(survivor, "menus") },
		"a read with a full cookie jar":    func() int { return survivor.Get(menu.Name, "Cookie", jar).Status },
		"a call that reads writable names": func() int { return post(survivor, script+"get,s/seat").Status },
	}
	for kind, read := range reads {
		harness.Within(t, firstCompile, kind+" works while the voters live", func() error { return unlessOK(read()) })
	}
	for _, b := range n.Where(func(b *harness.Box) bool { return b != survivor }) {
		b.Kill()
	}
	harness.Must(t, survivor.Get(menu.Name).Is(menu))
	harness.Within(t, firstCompile, "a call that reads no writable name works", func() error { return unlessOK(post(survivor, script).Status) })
	for kind, read := range reads {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			status := read()
			if status != http.StatusOK && status != http.StatusServiceUnavailable {
				t.Fatalf("it got %d", status)
			}
			knownbug.Expect(t, "some-reads-need-the-voters", unlessOK(status))
		})
	}
}

func unlessOK(status int) error {
	if status != http.StatusOK {
		return fmt.Errorf("it got %d", status)
	}
	return nil
}

// fillJar gives the cookies of a client that has seen fifty new names at once, and the last of those. It is empty, so every box can serve it.
func fillJar(t *testing.T, b *harness.Box) (last harness.Object, header string) {
	cookies := map[string]string{}
	for i := range 50 {
		last = b.Publish(fmt.Sprint("menus/", i), nil)
		for _, line := range b.Get(last.Name).Header.Values("Set-Cookie") {
			cookie, err := http.ParseSetCookie(line)
			harness.Must(t, err)
			cookies[cookie.Name] = cookie.Name + "=" + cookie.Value
		}
	}
	return last, strings.Join(slices.Sorted(maps.Values(cookies)), "; ")
}

func (n town) listByS3(b *harness.Box, bucket string) (status int) {
	client := s3.New(s3.Options{
		BaseEndpoint: &b.S3URL, UsePathStyle: true, Region: n.S3.Region, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: n.S3.AccessKey, SecretAccessKey: n.S3.SecretKey}, nil
		}),
	})
	_, err := client.ListObjectsV2(n.t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
	if err == nil {
		return http.StatusOK
	}
	refusal, isAnswered := errors.AsType[*awshttp.ResponseError](err)
	if !isAnswered {
		return 0
	}
	return refusal.HTTPStatusCode()
}
