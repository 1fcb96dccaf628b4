//go:build faults

package faults

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/lab/harness"
)

// useTLS gives a box a certificate that nobody has signed, from its next start.
func useTLS(t *testing.T, box *harness.Box) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	harness.Must(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	harness.Must(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	harness.Must(t, err)
	both := filepath.Join(t.TempDir(), "tls.pem")
	harness.Must(t, os.WriteFile(both, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), 0o600))
	box.Argv = append(box.Argv, "--tls-cert", both, "--tls-key", both)
	box.URL = strings.Replace(box.URL, "http:", "https:", 1)
}

// HTTP/2's kinds of frame, and their flags.
const (
	h2Data       = 0
	h2Headers    = 1
	h2Reset      = 3
	h2Settings   = 4
	h2Ping       = 6
	h2EndStream  = 1
	h2EndHeaders = 4
	h2FrameBytes = 16 << 10
)

func h2Frame(kind, flags byte, stream int, payload []byte) string {
	head := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind)), flags)
	return string(binary.BigEndian.AppendUint32(head, uint32(stream))) + string(payload)
}

func h2Preface() string { return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + h2Frame(h2Settings, 0, 0, nil) }

// h2Block is a request's header. Each name and value is shorter than 127 bytes.
func h2Block(method, path string, header ...string) (block []byte) {
	for i, text := range append([]string{":method", method, ":scheme", "https", ":authority", "box", ":path", path}, header...) {
		if i%2 == 0 {
			block = append(block, 0) // a literal field
		}
		block = append(append(block, byte(len(text))), text...)
	}
	return block
}

// h2Streams is all that a client sends to open so many streams with the same request. It never opens its window
// further. A GET is whole, and any other stops after bodyBytes.
func h2Streams(streams int, method, path string, bodyBytes int, header ...string) string {
	out := h2Preface()
	flags := byte(h2EndHeaders)
	if method == "GET" {
		flags |= h2EndStream
	}
	for stream := 1; stream < 2*streams; stream += 2 {
		out += h2Frame(h2Headers, flags, stream, h2Block(method, path, header...))
		out += h2Body(stream, bodyBytes)
	}
	return out
}

func h2Body(stream, bytes int) string {
	return strings.Repeat(h2Frame(h2Data, 0, stream, make([]byte, h2FrameBytes)), bytes/h2FrameBytes)
}

// h2SendWhenInvited reads until the box widens a stream's window.
func h2SendWhenInvited(conn io.ReadWriter, text string) error {
	frames := http2.NewFramer(nil, conn)
	for {
		frame, err := frames.ReadFrame()
		if err != nil {
			return err
		}
		if head := frame.Header(); head.Type == http2.FrameWindowUpdate && head.StreamID != 0 {
			_, err = io.WriteString(conn, text)
			return err
		}
	}
}

// h2Resets asks for a long answer so many times, and calls each off at once.
func h2Resets(streams int) string {
	var out strings.Builder
	out.WriteString(h2Preface())
	for stream := 1; stream < 2*streams; stream += 2 {
		out.WriteString(h2Frame(h2Headers, h2EndHeaders|h2EndStream, stream, h2Block("GET", "/app/film")))
		out.WriteString(h2Frame(h2Reset, 0, stream, binary.BigEndian.AppendUint32(nil, uint32(http2.ErrCodeCancel))))
	}
	return out.String()
}

// h2EndlessHeader has nearly as many fields as a box allows, in a byte each, and promises more.
func h2EndlessHeader() string {
	const age = 0x80 | 21 // from the static table
	return h2Preface() + h2Frame(h2Headers, 0, 1, append(h2Block("GET", "/app/menu"), bytes.Repeat([]byte{age}, 900)...))
}
