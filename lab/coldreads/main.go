// Command coldreads plays one site's part of the hard-links workload on real machines, against a box or any HTTP cache.
// docs/BENCHMARKS.md has the set-up.
//
//	coldreads publish SET DOWNLOAD_BYTES URL DIR   publishes a set's objects, and writes them to DIR for a cache's origin
//	coldreads read SET DOWNLOAD_BYTES URL          reads each once, and prints "USE SOURCE BYTES MS OUTCOME" for it
//
// A set's name decides its objects' names and bytes, and when each is read. The token is taken from TIDEWATER_TOKEN.
package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	smallBytes, busyPerS, besidePerS = 64_000, 10, 4
	// The warmup opens connections, and has 1/warmingShare of a download so that TCP knows the link's speed.
	warmup, warmingShare, warmingAtOnce = 5 * time.Second, 10, 8
	busyFor, besideFor                  = 20 * time.Second, 4 * time.Second
	// The download begins this long after the last busy read was due, so that it delays none.
	downloadGap      = time.Second
	requestTimeout   = 30 * time.Second
	publishersAtOnce = 8
)

type object struct {
	use, name string
	bytes     int
	due       time.Duration
}

func main() {
	err := errors.New("usage: coldreads publish SET DOWNLOAD_BYTES URL DIR | read SET DOWNLOAD_BYTES URL")
	if args := os.Args[1:]; len(args) >= 4 {
		client := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}
		switch downloadBytes, _ := strconv.Atoi(args[2]); {
		case downloadBytes > 0 && args[0] == "publish" && len(args) == 5:
			err = publish(client, plan(args[1], downloadBytes), args[3], args[4])
		case downloadBytes > 0 && args[0] == "read":
			err = read(client, plan(args[1], downloadBytes), args[3])
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func seeded(text string) *rand.ChaCha8 { return rand.NewChaCha8(sha256.Sum256([]byte(text))) }

func (o object) content() []byte {
	body := make([]byte, o.bytes)
	_, _ = seeded(o.name).Read(body) // never fails
	return body
}

func plan(set string, downloadBytes int) (objects []object) {
	random := rand.New(seeded(set))
	add := func(use string, bytes int, due time.Duration) {
		objects = append(objects, object{use, fmt.Sprintf("hard/%016x", random.Uint64()), bytes, due})
	}
	addAtRandom := func(use string, from, span time.Duration, perSecond float64) {
		for due := from; ; {
			if due += time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)); due >= from+span {
				return
			}
			add(use, smallBytes, due)
		}
	}
	for range warmingAtOnce {
		add("warmup", smallBytes, 0)
	}
	add("warmup", downloadBytes/warmingShare, 0)
	addAtRandom("warmup", 0, warmup, busyPerS)
	addAtRandom("busy", warmup, busyFor, busyPerS)
	add("download", downloadBytes, warmup+busyFor+downloadGap)
	addAtRandom("beside", warmup+busyFor+downloadGap, besideFor, besidePerS)
	return objects
}

func publish(client *http.Client, objects []object, url, dir string) error {
	if err := os.MkdirAll(filepath.Join(dir, "hard"), 0o755); err != nil {
		return err
	}
	var publishers errgroup.Group
	publishers.SetLimit(publishersAtOnce)
	for _, o := range objects {
		publishers.Go(func() error {
			body := o.content()
			request, err := http.NewRequest(http.MethodPut, url+"/"+o.name, bytes.NewReader(body))
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+os.Getenv("TIDEWATER_TOKEN"))
			answer, err := client.Do(request)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			if answer.StatusCode != http.StatusCreated {
				return fmt.Errorf("%s: %s", o.name, answer.Status)
			}
			return os.WriteFile(filepath.Join(dir, o.name), body, 0o644)
		})
	}
	return publishers.Wait()
}

// read times each object from when it was due to its last byte. All that costs memory or time is done before the start.
func read(client *http.Client, objects []object, url string) error {
	var wanted, room [][]byte
	for _, o := range objects {
		wanted, room = append(wanted, o.content()), append(room, bytes.Repeat([]byte{1}, o.bytes))
	}
	var readers sync.WaitGroup
	start := time.Now()
	for i, o := range objects {
		readers.Go(func() {
			time.Sleep(time.Until(start.Add(o.due)))
			source, err := get(client, url+"/"+o.name, room[i])
			took, outcome := time.Since(start)-o.due, "ok"
			if err != nil {
				outcome = "failed: " + err.Error()
			} else if !bytes.Equal(room[i], wanted[i]) {
				outcome = "wrong"
			}
			fmt.Printf("%s %s %d %.1f %s\n", o.use, cmp.Or(source, "-"), o.bytes, took.Seconds()*1000, outcome)
		})
	}
	readers.Wait()
	return nil
}

func get(client *http.Client, url string, into []byte) (source string, err error) {
	answer, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || answer.ContentLength != int64(len(into)) {
		return "", fmt.Errorf("%s with %d bytes", answer.Status, answer.ContentLength)
	}
	_, err = io.ReadFull(answer.Body, into)
	return answer.Header.Get("Tidewater-Source"), err
}
