//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

const (
	partsName = plainBucket + "/parts/0"
	// partBytes is the least that stock S3 tools ask for at a time.
	partBytes = 5 << 20
)

// A joiner downloads in ranges, slowly, and joins them. As an S3 tool it keeps to one box, and sends no condition.
// Otherwise it changes box at each range, and sends If-Match.
func (t *trial) joiner(d dice) {
	op := &Op{Kind: "join", Name: partsName, S3: d.chance(0.7)}
	b := t.readerBox(d)
	t.begin(op, b)
	defer func() {
		op.T1 = t.rec.now()
		t.rec.write(line{Op: op})
	}()
	head, _ := t.askForPart(op, b, "HEAD", http.Header{})
	if head == nil {
		return
	}
	size := int(head.ContentLength)
	var file []byte
	for from := 0; from < size; from += partBytes {
		sleep(d, 0, 6)
		header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", from, min(from+partBytes, size)-1)}}
		if !op.S3 {
			b = t.readerBox(d)
			header.Set("If-Match", head.Header.Get("Etag"))
		}
		answer, part := t.askForPart(op, b, "GET", header)
		if answer == nil {
			return
		}
		file = append(file, part...)
	}
	op.Status = 200
	op.Whole = true
	op.Got = t.library.identify(op.Name, len(file), 0, file)
}

// askForPart adds the answer's version to the download's. It gives nil unless the answer was good and whole.
func (t *trial) askForPart(op *Op, b *box, method string, header http.Header) (*http.Response, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	base := b.URL
	if op.S3 {
		base = b.S3URL
	}
	request, _ := http.NewRequestWithContext(ctx, method, base+"/"+op.Name, nil)
	request.Header = header
	response, err := readers.RoundTrip(request)
	if err != nil {
		op.Err = err.Error()
		return nil, nil
	}
	defer response.Body.Close()
	part, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode/100 != 2 {
		op.Err = fmt.Sprint(response.Status, " ", err)
		return nil, nil
	}
	number, _ := strconv.ParseUint(response.Header.Get("Tidewater-Version"), 10, 64)
	op.Parts = append(op.Parts, number)
	return response, part
}
