package s3_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
)

func TestAStrangerDoesNotEvictASignedDownload(t *testing.T) {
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
		t.Errorf("the download was broken off: %v", err)
	}
}
