//go:build linux

package main

import "fmt"

const (
	partsName = plainBucket + "/parts/0"
	// partBytes is the least that stock S3 tools ask for at a time.
	partBytes = 5 << 20
)

// A joiner downloads in ranges, slowly, changes box at each, and joins them. It sends If-Match, but for some S3 tools.
func (t *trial) joiner(d dice) {
	op := &Op{S3: d.chance(0.7)}
	op.Bare = op.S3 && d.chance(0.5)
	maybeSign(op, d)
	op.Kind = "join"
	op.Name = partsName
	b := t.readerBox(d)
	t.begin(op, b)
	defer func() {
		op.T1 = t.rec.now()
		t.rec.write(line{Op: op})
	}()
	head := &Op{Kind: "head", Name: op.Name, S3: op.S3, Signer: op.Signer}
	if _, ok := t.askForPart(op, head, b, extras{}); !ok {
		return
	}
	size := len(t.library.get(head.Got).data)
	var file []byte
	for from := 0; from < size; from += partBytes {
		sleep(d, 0, 6)
		ranged := &Op{Kind: "get", Name: op.Name, S3: op.S3, Signer: op.Signer, Range: fmt.Sprintf("bytes=%d-%d", from, min(from+partBytes, size)-1)}
		x := extras{}
		b = t.readerBox(d)
		if !op.Bare {
			ranged.Began = head.Version
			x.etag = head.etag
		}
		part, ok := t.askForPart(op, ranged, b, x)
		if !ok {
			return
		}
		file = append(file, part...)
	}
	op.Status = 200
	op.Whole = true
	op.Got = t.library.identify(op.Name, len(file), 0, file)
}

// askForPart records one of a download's requests as a read like any other. It reports whether the answer was good and whole.
func (t *trial) askForPart(download, op *Op, b *box, x extras) ([]byte, bool) {
	body := t.send(op, b, x)
	t.keep(op)
	if !op.hasBytes() || !op.Whole || op.Got <= 0 {
		download.Err = fmt.Sprint("read ", op.ID, " failed")
		return nil, false
	}
	download.Parts = append(download.Parts, op.Version)
	return body, true
}
