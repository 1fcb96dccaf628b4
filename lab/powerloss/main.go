// Command powerloss is the client's side of a test in which boxes lose their power, and with it
// whatever they had not synced. It runs on a machine that stays up. journal/power-loss.md has the steps.
//
//	powerloss publish SECONDS URL... > acks         publishes without a break, and lists what was acknowledged
//	powerloss read URL... < acks                    reads each of those back
//	powerloss list SITE BOX DATA_DIR > listing      lists a stopped box's floor copies, those still in its log too
//	powerloss floor LISTING... < acks               looks for each in listings of "SITE BOX SHA256" lines
//	powerloss churn SECONDS HISTORY URL... > acks   replaces, deletes and deploys names while readers roam
//	powerloss judge URL... < HISTORY                holds that, and what the boxes serve now, against the promises
//
// The publisher's token is taken from TIDEWATER_TOKEN. To deploy, churn runs the tidewater on the PATH.
package main

import (
	"bufio"
	"bytes"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	atOnce = 48
	// One publish in largeOneIn is long enough to be streamed, and so is more likely to be caught half way.
	smallBytes     = 40_000
	largeBytes     = 2_000_000
	largeOneIn     = 100
	refusedPause   = 50 * time.Millisecond
	requestTimeout = 15 * time.Second
)

// An ack is a line of the publisher's list.
type ack struct {
	unixMs             int64
	name, version, sum string
}

func main() {
	client := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: atOnce}}
	err := errors.New("usage: powerloss publish SECONDS URL... | read URL... | list SITE BOX DATA_DIR | floor LISTING... | churn SECONDS HISTORY URL... | judge URL... (see the package comment)")
	switch args := os.Args[1:]; {
	case len(args) > 2 && args[0] == "publish":
		var seconds int
		seconds, err = strconv.Atoi(args[1])
		if err == nil {
			publish(client, time.Duration(seconds)*time.Second, args[2:])
		}
	case len(args) > 3 && args[0] == "churn":
		seconds, badSeconds := strconv.Atoi(args[1])
		history, badPath := os.Create(args[2])
		err = errors.Join(badSeconds, badPath)
		if err == nil {
			churn(client, time.Duration(seconds)*time.Second, history, args[3:])
			err = history.Close()
		}
	case len(args) > 1 && args[0] == "judge":
		err = judge(client, os.Stdin, args[1:])
	case len(args) > 1 && args[0] == "read":
		err = checkAll(func(a ack) error { return read(client, anyOf(args[1:]), a) })
	case len(args) == 4 && args[0] == "list":
		err = list(args[1], args[2], args[3])
	case len(args) > 1 && args[0] == "floor":
		err = checkFloor(args[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func anyOf(urls []string) string { return urls[rand.N(len(urls))] }

func publish(client *http.Client, span time.Duration, urls []string) {
	var publishers sync.WaitGroup
	for end, left := time.Now().Add(span), atOnce; left > 0; left-- {
		publishers.Go(func() {
			for time.Now().Before(end) {
				if a, ok := publishOne(client, anyOf(urls)); ok {
					fmt.Println(a.unixMs, a.name, a.version, a.sum)
				} else {
					time.Sleep(refusedPause)
				}
			}
		})
	}
	publishers.Wait()
}

func publishOne(client *http.Client, url string) (a ack, ok bool) {
	most := smallBytes
	if rand.N(largeOneIn) == 0 {
		most = largeBytes
	}
	body := make([]byte, sha256.Size+rand.N(most))
	cryptorand.Read(body)
	a.name = "power/" + cryptorand.Text()
	a.sum = fmt.Sprintf("%x", sha256.Sum256(body))
	request, err := http.NewRequest(http.MethodPut, url+"/"+a.name, bytes.NewReader(body))
	if err != nil {
		return a, false
	}
	request.Header.Set("Authorization", "Bearer "+os.Getenv("TIDEWATER_TOKEN"))
	answer, err := client.Do(request)
	if err != nil {
		return a, false
	}
	defer answer.Body.Close()
	_, _ = io.Copy(io.Discard, answer.Body) // only so that the connection can be used again
	a.unixMs = time.Now().UnixMilli()
	a.version = answer.Header.Get("Tidewater-Version")
	return a, answer.StatusCode/100 == 2
}

func read(client *http.Client, url string, a ack) error {
	answer, err := client.Get(url + "/" + a.name)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if version := answer.Header.Get("Tidewater-Version"); err != nil || version != a.version || fmt.Sprintf("%x", sha256.Sum256(body)) != a.sum {
		return fmt.Errorf("%s gave %s, version %q and %d bytes (%v)", url, answer.Status, version, len(body), err)
	}
	return nil
}

func checkFloor(listings []string) error {
	found := holders{}
	for _, path := range listings {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			var site, box, sum string
			if _, err := fmt.Sscan(line, &site, &box, &sum); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			found.add(site, box, sum)
		}
	}
	return checkAll(found.check)
}

// checkAll checks each ack on the standard input, and that no version was given twice but to a release's files.
func checkAll(check func(ack) error) error {
	var checks errgroup.Group
	checks.SetLimit(atOnce)
	var bad atomic.Int64
	given := map[string]string{} // by version, its name
	count := 0
	seen := map[[2]string]bool{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var a ack
		if _, err := fmt.Sscan(lines.Text(), &a.unixMs, &a.name, &a.version, &a.sum); err != nil {
			return err
		} else if other := given[a.version]; seen[[2]string{a.name, a.version}] || other != "" && !inOneRelease(other, a.name) {
			return fmt.Errorf("version %s was given twice", a.version)
		}
		given[a.version] = a.name
		seen[[2]string{a.name, a.version}] = true
		count++
		checks.Go(func() error {
			err := check(a)
			if err != nil {
				bad.Add(1)
				fmt.Printf("%s version %s: %v\n", a.name, a.version, err)
			}
			return err
		})
	}
	err := checks.Wait()
	fmt.Printf("%d acknowledged, %d failed the check\n", count, bad.Load())
	return err
}

// inOneRelease reports whether two names may share a version's number, as the files of a release do.
func inOneRelease(a, b string) bool {
	return strings.HasPrefix(a, releaseBucket) && strings.HasPrefix(b, releaseBucket)
}
