// Package top_test checks what real boxes say that they have served against what their clients got.
package top_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/observe/usage"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A load is riders who keep their own count, by "all", site, bucket and name.
type load struct {
	objects []harness.Object
	mu      sync.Mutex
	got     map[string]usage.Row
}

// run makes so many requests of each box: whole, ranged, conditional, by S3, and some that are no reads.
func (l *load) run(t *testing.T, boxes []*harness.Box, requests int) {
	var riders sync.WaitGroup
	for _, b := range boxes {
		riders.Go(func() {
			client := &http.Client{Transport: &http.Transport{}}
			defer client.CloseIdleConnections()
			for range requests {
				if err := l.request(client, b, l.objects[rand.IntN(1+rand.IntN(len(l.objects)))].Name); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	riders.Wait()
}

func (l *load) request(client *http.Client, b *harness.Box, name string) error {
	base := []string{b.URL, b.URL, b.URL, b.S3URL}[rand.IntN(4)]
	request, _ := http.NewRequest(http.MethodGet, base+"/"+name, nil)
	if b.Site == "s1" { // as the Go client does, whose waits count too
		request.Header.Set("Prefer", "wait=5")
	}
	switch rand.IntN(12) {
	case 0:
		request.Method = http.MethodHead
	case 1:
		request.Header.Set("Range", "bytes=10-99")
	case 2:
		request.Header.Set("Range", "bytes=999999999-")
	case 3:
		request.Header.Set("If-None-Match", "*")
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	bytes, err := io.Copy(io.Discard, answer.Body)
	if request.Method == http.MethodGet && answer.StatusCode < http.StatusBadRequest {
		l.count(b, name, answer.Header, int(bytes))
	}
	return err
}

func (l *load) count(b *harness.Box, name string, header http.Header, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	bucket, _, _ := strings.Cut(name, "/")
	for _, key := range []string{"all", b.Site, bucket, name} {
		row := l.got[key]
		row.Reads++
		row.Bytes += uint64(bytes)
		switch header.Get("Tidewater-Source") {
		case "box":
			row.Hits++
		case "site":
			row.SiteHits++
		}
		l.got[key] = row
	}
}

func (l *load) agreesWith(r usage.Report) (err error) {
	r.Total.Name = "all"
	rows := append(append(append(r.Sites, r.Buckets...), r.Names...), r.Total)
	for _, row := range rows {
		if counts := (usage.Row{Reads: row.Reads, Bytes: row.Bytes, Hits: row.Hits, SiteHits: row.SiteHits}); counts != l.got[row.Name] || row.P99Ms == 0 {
			err = errors.Join(err, fmt.Errorf("top has %+v, and the riders %+v", row, l.got[row.Name]))
		}
	}
	if len(rows) != len(l.got) {
		err = errors.Join(err, fmt.Errorf("top has %d rows, and the riders %d", len(rows), len(l.got)))
	}
	return err
}

func TestTopAgreesExactlyWithRidersAcrossACutKillsAndARestartOfEveryBox(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 2, "--trusted", "1", "--trusted-sites", "3")
	l := &load{got: map[string]usage.Row{}}
	for i := range 12 {
		name := fmt.Sprint([]string{"maps/", "menus/", "clips/"}[i%3], i)
		l.objects = append(l.objects, n.Boxes[0].Publish(name, harness.Noise(name, 1000+i*i*2000)))
	}
	for _, o := range l.objects { // so that the venue has them through the cut
		for _, b := range n.Site("s3") {
			answer := b.Get(o.Name, "Tidewater-Min-Version", fmt.Sprint(o.Version))
			harness.Must(t, answer.Is(o))
			l.count(b, o.Name, answer.Header, len(answer.Body))
		}
	}
	agrees := func(when, at string) {
		harness.Within(t, harness.RepairedIn, "top agrees "+when, func() error {
			var r usage.Report
			output, err := harness.Run(t, "top", "--json", "--last", "week", "--dir", n.Dir, "--box", at)
			return errors.Join(err, json.Unmarshal([]byte(output), &r), l.agreesWith(r))
		})
	}
	l.run(t, n.Boxes, 200)
	agrees("at first", "s0-0")

	n.Cut("s3")
	l.run(t, n.Boxes, 200)
	output, err := exec.Command(harness.Binary(t), "top", "--dir", n.Dir).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "did not answer") || !strings.Contains(string(output), "s3-0 s3-1") {
		t.Errorf("in the cut, top says:\n%s", output)
	}
	n.Box("s3-1").Stop()
	n.Box("s3-1").Start()
	n.Heal()
	agrees("after a cut", "s0-0")

	for _, b := range []*harness.Box{n.Box("s0-0"), n.Box("s3-0")} {
		b.Kill()
		b.Start()
		b.AwaitReady()
	}
	l.run(t, n.Boxes, 200)
	agrees("after kills", "s0-0")

	l.run(t, n.Site("s1"), 200)
	n.Stop()
	n.StartAgain()
	agrees("after a restart of all", "s2-0")
}

func TestAJSONAccessLogHasTheHostWaitAndSourceOfARealRead(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	o := n.Boxes[0].Publish("menus/north", []byte("pies"))
	b := n.Boxes[2]
	path := filepath.Join(t.TempDir(), "access.log")
	b.Stop()
	b.Argv = append(b.Argv, "--access-log", path, "--access-log-format", "json")
	b.Start()
	b.AwaitReady()
	const agent = `a "quoted" \ agent`
	began := time.Now()
	answer := b.Get(o.Name, "User-Agent", agent)
	tookMs := float64(time.Since(began)) / float64(time.Millisecond)
	harness.Must(t, answer.Is(o))
	b.Stop()

	var line struct {
		Host, Path, Source string
		Bytes              int
		WaitMs             float64 `json:"wait_ms"`
		UserAgent          string  `json:"user_agent"`
	}
	text, err := os.ReadFile(path)
	harness.Must(t, errors.Join(err, json.Unmarshal(text, &line)))
	isRequest := "http://"+line.Host+line.Path == b.URL+"/"+o.Name && line.UserAgent == agent
	isAnswer := line.Bytes == len(o.Bytes) && line.Source == answer.Header.Get("Tidewater-Source") && line.WaitMs > 0 && line.WaitMs < tookMs
	if !isRequest || !isAnswer {
		t.Errorf("the log has %s", text)
	}
}
