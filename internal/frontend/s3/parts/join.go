package parts

import (
	"crypto/md5"
	"hash"
	"io"
	"os"

	"harborline.example/tidewater/internal/frontend/s3/fault"
)

// Join reads parts end to end. It fails if one has changed on the disk since it was sent.
func Join(parts []Part) io.ReadCloser { return &joined{parts: parts, sum: md5.New()} }

type joined struct {
	parts []Part   // those not finished
	file  *os.File // of parts[0], once opened
	sum   hash.Hash
}

func (j *joined) Read(p []byte) (n int, err error) {
	for len(j.parts) > 0 {
		if j.file == nil {
			j.file, err = os.Open(j.parts[0].path)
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

func (j *joined) Close() error {
	if j.file == nil {
		return nil
	}
	return j.file.Close()
}
