package guest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
)

const (
	// MaxBoxMessageBytes is more than a module, or the longest listing.
	MaxBoxMessageBytes = 4 * MaxModuleBytes
	// MaxReportBytes is the longest answer, the most writes, and room for the other fields. The box takes no more, whatever a guest has made its worker say.
	MaxReportBytes = MaxOutputBytes + MaxWrittenBytes + (MaxWrittenFiles+1)*MaxPathBytes
)

// lengthBytes is the size of the length that precedes each message.
const lengthBytes = 4

// A Sender writes messages to a pipe, each after its length. Unlike a stream's encoder
// it keeps no buffer, which for every worker would grow to the size of the largest message.
type Sender struct{ To io.Writer }

// Send writes one message.
func (s Sender) Send(message any) error {
	body, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	frame := make([]byte, 0, lengthBytes+len(body))
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(body)))
	frame = append(frame, body...)
	_, err = s.To.Write(frame)
	return err
}

// A Receiver reads what a Sender writes.
type Receiver struct {
	from     io.Reader
	mode     cbor.DecMode
	maxBytes uint32
}

// NewReceiver reads messages of up to maxBytes from a pipe.
func NewReceiver(from io.Reader, maxBytes uint32) Receiver {
	mode, _ := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // a client's headers and a guest's paths are any bytes
	return Receiver{from: bufio.NewReader(from), mode: mode, maxBytes: maxBytes}
}

// Receive reads one message, or gives io.EOF if the pipe has ended before it.
func (r Receiver) Receive(message any) error {
	var length [lengthBytes]byte
	if _, err := io.ReadFull(r.from, length[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > r.maxBytes {
		return fmt.Errorf("a message claims to have %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r.from, body); err != nil {
		return err
	}
	return r.mode.Unmarshal(body, message)
}
