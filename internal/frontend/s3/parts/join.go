package parts

import (
	"crypto/md5"
	"hash"
	"io"
	"os"

	"harborline.example/tidewater/internal/frontend/s3/fault"
)

// Join reads parts end to end. It fails if one has changed on the disk since it was sent.
func Join(parts []Part) *Joined { return &Joined{parts: parts, sum: md5.New()} }

// Joined is some parts' bytes.
type Joined struct {
	parts []Part        // those not finished
	file  io.ReadCloser // of parts[0], once opened
	sum   hash.Hash
	err   error
}

func (j *Joined) Read(p []byte) (int, error) {
	n, err := j.read(p)
	if err != io.EOF {
		j.err = err
	}
	return n, err
}

// Err is why Read failed, or nil.
func (j *Joined) Err() error { return j.err }

func (p Part) open() (io.ReadCloser, error) {
	if p.isHere() {
		return os.Open(p.path)
	}
	return p.openSaved(), nil
}

func (j *Joined) read(p []byte) (n int, err error) {
	for len(j.parts) > 0 {
		if j.file == nil {
			j.file, err = j.parts[0].open()
			if err != nil {
				return 0, err
			}
		}
		n, err = j.file.Read(p)
		j.sum.Write(p[:n])
		if err != io.EOF {
			return n, err
		}
		if [md5.Size]byte(j.sum.Sum(nil)) != j.parts[0].MD5 {
			return 0, fault.Bad("InvalidPart", "part %d was damaged on the box's disk; send it again", j.parts[0].Number)
		}
		j.Close()
		j.sum.Reset()
		j.parts = j.parts[1:]
		j.file = nil
	}
	return 0, io.EOF
}

// Close ends the reading.
func (j *Joined) Close() error {
	if j.file == nil {
		return nil
	}
	return j.file.Close()
}
