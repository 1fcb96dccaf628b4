package tools

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// onFastPath reads on a connection of its own, since one that has carried a publish stays with net/http.
func onFastPath(t *testing.T, url string) {
	client := http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	answer, err := client.Get(url)
	harness.Must(t, err)
	answer.Body.Close()
}

func TestRequestsAreCountedByBucketAndStatusAndAScanAddsNoSeries(t *testing.T) {
	t.Parallel()
	box := harness.Start(t, 3, 1).Boxes[0]
	box.Publish("menus/north", []byte("pies"))
	onFastPath(t, box.URL+"/menus/north")
	onFastPath(t, box.URL+"/menus/south")
	box.Get("menus/north", "Connection", "close")
	harness.Do(http.MethodGet, box.S3URL+"/menus/north", nil)
	for i := range 20 {
		onFastPath(t, fmt.Sprint(box.URL, "/guess", i, "/x"))
		harness.Do(http.MethodOptions, fmt.Sprint(box.S3URL, "/guess", i, "/x"), nil)
	}
	harness.Within(t, 10*time.Second, "the answers are counted", func() error {
		page := string(harness.Do(http.MethodGet, box.AdminURL+"/metrics", nil).Body)
		for _, want := range []string{
			`requests_total{bucket="menus",frontend="web",status="201"} 1`,
			`requests_total{bucket="menus",frontend="web",status="200"} 2`,
			`requests_total{bucket="menus",frontend="web",status="404"} 1`,
			`requests_total{bucket="menus",frontend="s3",status="200"} 1`,
			`requests_total{bucket="_other",frontend="web",status="404"} 20`,
			`response_bytes_total{bucket="menus",frontend="s3"} 4`,
		} {
			if !strings.Contains(page, "\ntidewater_"+want+"\n") || strings.Contains(page, "guess") {
				return fmt.Errorf("want %s, and no made-up bucket, in:\n%s", want, page)
			}
		}
		return nil
	})
}

func TestTheAccessLogKeepsNoSecretAndFollowsARotation(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	box := n.Boxes[0]
	term := terminal{t, n.Dir}
	path := filepath.Join(t.TempDir(), "access.log")
	box.Publish("paid/film", []byte("reel"))
	term.says("", "bucket", "paid", "--private")
	link := strings.TrimSpace(term.says("", "sign", "paid/", "--for", "1h"))
	box.Stop()
	box.Argv = append(box.Argv, "--access-log", path)
	box.Start()
	box.AwaitReady()
	logs := func(request string) {
		t.Helper()
		line := regexp.MustCompile(`(?m)^127\.\S+ - - \[\d\d/\w{3}/\d{4}:\d\d:\d\d:\d\d \+0000\] ` + request + ` "\S+" "Go-http-client/1.1"$`)
		harness.Within(t, 10*time.Second, "the request is logged", func() error {
			text, _ := os.ReadFile(path)
			if _, signature, _ := strings.Cut(link, "="); strings.Contains(string(text), signature) || strings.Contains(string(text), n.Token) {
				t.Fatalf("a secret is in:\n%s", text)
			} else if !line.Match(text) {
				return fmt.Errorf("no %s in:\n%s", request, text)
			}
			return nil
		})
	}
	onFastPath(t, box.URL+"/paid/film?"+link)
	logs(`"GET /paid/film HTTP/1.1" 200 4`)
	box.Get("-/signed/"+link+"/paid/film", "Referer", box.URL+"/paid/page?"+link)
	logs(`"GET /-/signed/-/paid/film HTTP/1.1" 200 4`)
	box.Delete("paid/film")
	logs(`"DELETE /paid/film HTTP/1.1" \d+ \d+`)

	harness.Must(t, os.Rename(path, path+".1"))
	harness.Do(http.MethodHead, box.S3URL+"/paid/film", nil)
	logs(`"HEAD /paid/film HTTP/1.1" 40[13] 0`)
}
