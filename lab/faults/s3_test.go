//go:build faults

package faults

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Only the first box of each site is trusted, and S3 clients read and write the same names as the usual load.
func TestSoakWithOrdinaryBoxesAndS3(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{5, 2}, {5, 3}, {6, 2}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) {
			tr := begin(t, shape[0], shape[1], "--trusted", "1")
			// An S3 write makes no bucket. The load's publishes by HTTP would, but a fault may hold them up.
			if w := tr.write(tr.Boxes[0], judge.Write{Kind: judge.Put, Name: "live/first"}, leastBytes, ""); !w.Acknowledged() {
				t.Fatalf("with nothing broken, %v: %s", &w.Write, w.Note)
			}
			tr.load()
			tr.s3Load()
			for range *storms {
				tr.storm(100 * time.Second)
			}
			tr.finish()
			for _, how := range []string{"s3", "multipart"} {
				if !slices.ContainsFunc(tr.saved, func(w saved) bool { return w.Door == how }) {
					t.Errorf("no %s publish was acknowledged", how)
				}
			}
		})
	}
}

func (tr *trial) s3Load() {
	const (
		readersOfEachKind = 3
		writers           = 2
	)
	workers := tr.newWorkers()
	for i, memory := range slices.Repeat([]judge.Memory{judge.Nothing, judge.Header}, readersOfEachKind+1) {
		c := tr.newClient(memory)
		c.s3 = true
		c.signs = i < 2 // one more of each kind
		workers.every(readPause, func() {
			w := tr.anySaved(c.random)
			a := ask{name: pick(c.random, pick(c.random, [][]string{republished, fickle, {w.Name}})), head: c.random.IntN(8) == 0}
			if !a.head && c.random.IntN(8) == 0 {
				a.offset = c.random.IntN(w.size)
				a.length = leastBytes + c.random.IntN(150_000)
			}
			c.read(tr.somewhere(c.random), a)
		})
	}
	for range writers {
		workers.every(2*writePause, tr.newClient(judge.Nothing).writeByS3)
	}
}

func (c *client) writeByS3() {
	tr := c.tr
	random := c.random
	anywhere := tr.somewhere(random)
	w := judge.Write{Kind: judge.Put, Name: pick(random, republished), Door: "s3"}
	b := tr.trustedNear(anywhere)
	size := mixed(random)
	if random.IntN(3) == 0 {
		w.Name = pick(random, fickle)
		w.IfAbsent = random.IntN(2) == 0
	}
	switch n := random.IntN(20); {
	case n < 1: // large enough for the chain
		tr.writeBy(tr.multipart(1_000_000), b, w, 2_000_000+size)
	case n < 8:
		tr.writeBy(tr.multipart(leastBytes+size/3), b, w, size)
	case n < 10:
		tr.writeBy(tr.attemptS3, b, judge.Write{Kind: judge.Delete, Name: pick(random, fickle), Door: "s3"}, 0)
	case n < 11: // an ordinary box must refuse these, at either port
		tr.writeBy(tr.attemptS3, anywhere, w, leastBytes)
	case n < 12:
		tr.writeBy(tr.attemptHTTP(""), anywhere, judge.Write{Kind: judge.Put, Name: w.Name}, leastBytes)
	default:
		tr.writeBy(tr.attemptS3, b, w, size)
	}
}

// signed makes one S3 request, on a connection of its own.
func (tr *trial) signed(method, url string, body []byte, ifAbsent bool) harness.Answer {
	request, _ := http.NewRequest(method, url, bytes.NewReader(body))
	request.Close = true
	if ifAbsent {
		request.Header.Set("If-None-Match", "*")
	}
	if err := tr.signS3(request, body); err != nil {
		return harness.Answer{Err: err}
	}
	return send(&http.Client{Timeout: writePatience}, request)
}

func (tr *trial) attemptS3(b *harness.Box, w *judge.Write, content []byte) harness.Answer {
	if w.Kind == judge.Delete {
		return concludeS3(w, tr.signed(http.MethodDelete, b.S3URL+"/"+w.Name, nil, false), true)
	}
	answer := tr.signed(http.MethodPut, b.S3URL+"/"+w.Name, content, w.IfAbsent)
	return concludeS3(w, answer, answer.Header.Get("ETag") == fmt.Sprintf(`"%x"`, md5.Sum(content)))
}

func concludeS3(w *judge.Write, answer harness.Answer, rightTag bool) harness.Answer {
	w.Unsent = w.Unsent || errors.Is(answer.Err, syscall.ECONNREFUSED)
	switch {
	case answer.Status == 0:
	case answer.Status/100 != 2:
		w.Flaw = flawOfS3(answer)
	case answer.Version() == 0 || !rightTag && answer.Err == nil:
		w.Flaw = fmt.Sprintf("the version or the ETag is wrong: %v %s", answer.Header, answer.Body)
	}
	return answer
}

// multipart sends parts with pauses between them, for faults to fall into. An upload that is never completed must never be seen.
func (tr *trial) multipart(partBytes int) writeFunc {
	const partPause = 200 * time.Millisecond
	return func(b *harness.Box, w *judge.Write, content []byte) harness.Answer {
		w.Door = "multipart"
		w.Unsent = true
		url := b.S3URL + "/" + w.Name
		var upload struct{ UploadId string }
		answer := tr.signed(http.MethodPost, url+"?uploads", nil, false)
		ok := answer.Status == http.StatusOK && xml.Unmarshal(answer.Body, &upload) == nil
		url += "?uploadId=" + upload.UploadId
		order := ""
		sums := md5.New()
		parts := slices.Collect(slices.Chunk(content, partBytes))
		for i := 0; ok && i < len(parts); i++ {
			answer = tr.signed(http.MethodPut, fmt.Sprint(url, "&partNumber=", i+1), parts[i], false)
			ok = answer.Status == http.StatusOK
			order += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, answer.Header.Get("ETag"))
			sum := md5.Sum(parts[i])
			sums.Write(sum[:])
			time.Sleep(partPause)
		}
		if ok {
			w.Unsent = false
			answer = tr.signed(http.MethodPost, url, []byte("<CompleteMultipartUpload>"+order+"</CompleteMultipartUpload>"), w.IfAbsent)
		} else if answer.Status == http.StatusOK {
			answer.Status = 0 // it was broken off
		}
		if answer.Status == http.StatusNotFound && tr.killedSince(b, w.From) { // a box forgets its uploads when it restarts
			answer.Status = 0
			w.Unsent = true
		}
		return concludeS3(w, answer, bytes.Contains(answer.Body, fmt.Appendf(nil, "%x-%d", sums.Sum(nil), len(parts))))
	}
}

func (tr *trial) killedSince(b *harness.Box, since time.Duration) bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.ContainsFunc(tr.record.Outages, func(o judge.Outage) bool { return o.What == "kill" && o.Box == b.Name && o.To >= since })
}
