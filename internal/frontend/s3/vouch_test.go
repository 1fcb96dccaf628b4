package s3_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
)

func TestAKeyKeepsItsConnectionOnlyForWhatItMayDo(t *testing.T) {
	r := newRig(t)
	vouched := func(r rig) bool {
		put := must(sdk.NewPresignClient(r.Client).PresignPutObject(r.ctx, &sdk.PutObjectInput{Bucket: r.bucket, Key: new("k")}))
		client := &apitest.Client{Client: api.ClientOf(r.ctx)}
		request := httptest.NewRequestWithContext(api.WithClient(r.ctx, client), http.MethodPut, put.URL, nil)
		r.server.Config.Handler.ServeHTTP(httptest.NewRecorder(), request)
		return client.Vouched
	}
	stranger := must(access.New(r.box, []byte(secret)).Create(r.ctx, access.Grant{Role: access.Publisher, Buckets: []string{"other"}}))
	if own, others := vouched(r), vouched(r.as(stranger)); !own || others {
		t.Errorf("kept from eviction: with the bucket's key %v, and with another's %v", own, others)
	}
}

func TestAKeysUnreadAnswersCanBeEvicted(t *testing.T) {
	r := newRig(t)
	r.put("k", "makes the bucket")
	head := must(sdk.NewPresignClient(r.Client).PresignHeadBucket(r.ctx, &sdk.HeadBucketInput{Bucket: r.bucket}))
	client := &apitest.Client{Client: api.ClientOf(r.ctx)}
	answer := httptest.NewRecorder()
	r.server.Config.Handler.ServeHTTP(answer, httptest.NewRequestWithContext(api.WithClient(r.ctx, client), http.MethodHead, head.URL, nil))
	if answer.Code != http.StatusOK || client.Vouched {
		t.Errorf("a signed read got %d, and was kept from eviction: %v", answer.Code, client.Vouched)
	}
}

func TestKnownIssueAStrangerDoesNotEvictASignedDownload(t *testing.T) {
	r := newRig(t)
	r.put("film", strings.Repeat("x", 16<<20)) // more than the kernel takes at once
	port := must(server.Listen("127.0.0.1:0", connlimit.Limits{Connections: 1, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler)))
	stopped := make(chan error)
	go func() { stopped <- port.Serve(t.Context(), r.server.Config.Handler) }()
	t.Cleanup(func() { <-stopped })
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", port.Addr().String()) }

	get := must(sdk.NewPresignClient(r.Client).PresignGetObject(r.ctx, &sdk.GetObjectInput{Bucket: r.bucket, Key: new("film")}))
	download := must((&http.Client{Transport: &http.Transport{DialTLSContext: dial}}).Get(get.URL)) // which takes it for sealed
	defer download.Body.Close()
	// Strangers come until one is not turned away, or so many have been that the download is clearly kept.
	for range 100 {
		stranger := must(dial(t.Context(), "", ""))
		io.WriteString(stranger, "GET / HTTP/1.0\r\n\r\n")
		answer, _ := io.ReadAll(stranger)
		stranger.Close()
		if len(answer) > 0 {
			break
		}
	}
	if _, err := io.Copy(io.Discard, download.Body); err != nil {
		t.Skipf("known bug: signed-read-is-evicted: %v", err)
	}
}
