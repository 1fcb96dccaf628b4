package large

import (
	"bytes"
	"sync"
)

// maxBuffers is how many parts a box holds in memory, whatever the number of uploads: 64 MiB.
const maxBuffers = 4

// buffers hold parts until they are saved, so that one which fails can be sent again. Without that,
// any one of thousands could end its upload.
type buffers struct {
	taken chan struct{}
	idle  sync.Pool
}

func newBuffers(partBytes int64) *buffers {
	b := &buffers{taken: make(chan struct{}, maxBuffers)}
	b.idle.New = func() any { return bytes.NewBuffer(make([]byte, 0, partBytes+bytes.MinRead)) }
	return b
}

// get gives nil if all are in use. It never waits, since a slow client may hold one for an hour.
func (b *buffers) get() *bytes.Buffer {
	select {
	case b.taken <- struct{}{}:
		return b.idle.Get().(*bytes.Buffer)
	default:
		return nil
	}
}

// put takes back what get gave.
func (b *buffers) put(buffer *bytes.Buffer) {
	if buffer != nil {
		buffer.Reset()
		b.idle.Put(buffer)
		<-b.taken
	}
}
