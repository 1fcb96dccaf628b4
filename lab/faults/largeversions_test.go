//go:build faults

package faults

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

const film = "films/match"

var errGivenUp = errors.New("given up")

// The boxes have small parts, so an eighth of the usual load's versions are large. Beside those, a
// film is published slowly in every way, given up, sought in and erased.
func TestSoakWithLargeVersions(t *testing.T) {
	tr := beginWithSmallParts(t, 4, 2, "--trusted", "1")
	f := &filmmaker{client: tr.newClient(judge.Nothing)}
	for range f.ways() {
		f.work()
	}
	if published := len(tr.saved); published != 4 {
		t.Fatalf("with nothing broken, %d films were acknowledged: %v", published, tr.record.Writes)
	}
	tr.load()
	tr.viewers()
	uploads := tr.newWorkers()
	uploads.every(writePause, f.work)
	for range *storms {
		tr.storm(100 * time.Second)
	}
	uploads.stop()
	harness.Within(t, judge.RepairedIn, "aborting the unfinished uploads", f.abortUploads)
	tr.finish()
}

// films lists those that were acknowledged, and that nobody has tried to erase. There is always one.
func (tr *trial) films() []saved {
	return slices.DeleteFunc(tr.live(), func(w saved) bool { return w.Name != film })
}

// viewers seek in the film, often to just before the end of a part, or read all of it.
func (tr *trial) viewers() {
	workers := tr.newWorkers()
	for _, memory := range []judge.Memory{judge.Nothing, judge.Header, judge.ETag, judge.Cookies} {
		c := tr.newClient(memory)
		workers.every(readPause, func() {
			a := ask{name: film, offset: c.random.IntN(leastFilmBytes / 2), length: leastBytes + c.random.IntN(300_000)}
			switch c.random.IntN(8) {
			case 0:
				a = ask{name: film}
			case 1, 2, 3:
				a.offset = (a.offset/harness.SmallPartBytes+1)*harness.SmallPartBytes - c.random.IntN(1000)
			}
			if c.random.IntN(4) == 0 {
				a.pinned = pick(c.random, tr.films()).Version
			}
			c.read(tr.somewhere(c.random), a)
		})
	}
}

const leastFilmBytes = 1_000_000

// A filmmaker sends one film at a time, in each way by turns.
type filmmaker struct {
	*client
	turn int
	// multiparts are the URLs of those that were not completed.
	multiparts []string
}

type way struct {
	door    string
	attempt writeFunc
}

func (f *filmmaker) ways() []way {
	return []way{
		{attempt: f.put(false)},
		{attempt: f.put(true)},
		{door: "unsized", attempt: f.put(false)},
		{door: "s3", attempt: f.tr.attemptS3},
		{door: "multipart", attempt: f.multipart(false)},
		{door: "multipart", attempt: f.multipart(true)},
	}
}

func (f *filmmaker) work() {
	const filmsKept = 3
	tr := f.tr
	b := tr.trustedNear(tr.somewhere(f.random))
	if films := tr.films(); len(films) > filmsKept+1 {
		tr.write(b, judge.Write{Kind: judge.Release, Name: film, Target: films[0].Version}, 0, "")
	}
	next := f.ways()[f.turn%len(f.ways())]
	f.turn++
	tr.writeBy(next.attempt, b, judge.Write{Kind: judge.Put, Name: film, Door: next.door}, leastFilmBytes+f.random.IntN(leastFilmBytes))
}

// A trickle pauses now and then, for faults to fall into.
type trickle struct{ io.Reader }

func (t trickle) Read(p []byte) (int, error) {
	const bytesPerS = 1_000_000
	n, err := t.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / bytesPerS)
	return n, err
}

func (f *filmmaker) put(givesUp bool) writeFunc {
	return func(b *harness.Box, w *judge.Write, content []byte) harness.Answer {
		var body io.Reader = bytes.NewReader(content)
		if givesUp {
			w.Unsent = true
			body = io.MultiReader(io.LimitReader(body, int64(f.random.IntN(len(content)))), iotest.ErrReader(errGivenUp))
		}
		request, _ := http.NewRequest(http.MethodPut, b.URL+"/"+w.Name, trickle{body})
		if w.Door != "unsized" {
			request.ContentLength = int64(len(content))
		}
		request.Close = true
		request.Header.Set("Authorization", "Bearer "+f.tr.Token)
		return send(&http.Client{Timeout: writePatience}, request)
	}
}

// insist repeats an S3 request as a patient tool does, until it gets an answer that is no 5xx.
func (f *filmmaker) insist(method, url string, body []byte) (answer harness.Answer) {
	for began := time.Now(); time.Since(began) < writePatience; time.Sleep(writePause) {
		answer = f.tr.signed(method, url, body, false)
		if answer.Status != 0 && answer.Status < 500 && answer.Err == nil {
			break
		}
	}
	return answer
}

// multipart goes on through its box's restarts. Only a lost disk excuses the box's forgetting the upload.
func (f *filmmaker) multipart(givesUp bool) writeFunc {
	return func(b *harness.Box, w *judge.Write, content []byte) harness.Answer {
		w.Unsent = true
		var upload struct{ UploadId string }
		answer := f.insist(http.MethodPost, b.S3URL+"/"+w.Name+"?uploads", nil)
		xml.Unmarshal(answer.Body, &upload)
		url := b.S3URL + "/" + w.Name + "?uploadId=" + upload.UploadId
		order := ""
		sums := md5.New()
		pieces := slices.Collect(slices.Chunk(content, pieceBytes))
		for i := 0; answer.Status == http.StatusOK && i < len(pieces); i++ {
			answer = f.insist(http.MethodPut, fmt.Sprint(url, "&partNumber=", i+1), pieces[i])
			order += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, answer.Header.Get("ETag"))
			sum := md5.Sum(pieces[i])
			sums.Write(sum[:])
			time.Sleep(writePause / 2)
		}
		if answer.Status == http.StatusOK && !givesUp {
			w.Unsent = false
			answer = f.insist(http.MethodPost, url, []byte("<CompleteMultipartUpload>"+order+"</CompleteMultipartUpload>"))
		} else if answer.Status == http.StatusOK {
			answer = harness.Answer{Err: errGivenUp}
		}
		if answer.Status != http.StatusOK && upload.UploadId != "" {
			f.multiparts = append(f.multiparts, url)
			f.insist(http.MethodDelete, url, nil)
		}
		if answer.Status == http.StatusNotFound && f.tr.lostDiskSince(b, w.From) {
			answer = harness.Answer{Err: errGivenUp}
		}
		return concludeS3(w, answer, bytes.Contains(answer.Body, fmt.Appendf(nil, "%x-%d", sums.Sum(nil), len(pieces))))
	}
}

func (tr *trial) lostDiskSince(b *harness.Box, since time.Duration) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.ContainsFunc(tr.record.Outages, func(o judge.Outage) bool { return o.LosesDisk && o.Box == b.Name && o.To >= since })
}

// abortUploads ends the multipart uploads that faults kept from being aborted, which would otherwise stay for an hour.
func (f *filmmaker) abortUploads() error {
	for _, url := range f.multiparts {
		answer := f.tr.signed(http.MethodDelete, url, nil, false)
		if answer.Status != http.StatusNoContent && answer.Status != http.StatusNotFound {
			return answer.Has(http.StatusNoContent)
		}
	}
	return nil
}
