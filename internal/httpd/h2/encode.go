package h2

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/wire"
)

// Frames are written here, and not by the Framer, which would copy each once more and keep a buffer for each connection.
// Fields are HPACK's literals, which need no table for each connection either.

const (
	frameHeadBytes = 9
	// These are from RFC 7541.
	staticEntries   = 61
	statusOKPlace   = 8
	indexedField    = 0x80
	emptyTable      = 0x20
	namePrefixMax   = 1<<4 - 1
	stringPrefixMax = 1<<7 - 1
)

// staticNames has the place of each name in HPACK's static table, by its canonical form.
var staticNames = func() map[string]int {
	places := map[string]int{}
	decoder := hpack.NewDecoder(0, nil)
	for place := staticEntries; place > 0; place-- {
		fields, _ := decoder.DecodeFull([]byte{indexedField | byte(place)})
		places[http.CanonicalHeaderKey(fields[0].Name)] = place
	}
	return places
}()

// roomLocked readies c.out. A few frames that wait behind a send take no more than they need.
func (c *conn) roomLocked(bytes int) {
	if cap(c.out) < wire.BufferBytes && (!c.isSending || bytes >= frameBytes) {
		c.out = append(wire.Buffer(), c.out...)
	}
}

func appendFrameHead(b []byte, kind http2.FrameType, flags http2.Flags, id uint32, length int) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(length)<<8|uint32(kind))
	b = append(b, byte(flags))
	return binary.BigEndian.AppendUint32(b, id)
}

func (c *conn) appendFrameLocked(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	c.roomLocked(len(payload))
	c.out = append(appendFrameHead(c.out, kind, flags, id, len(payload)), payload...)
}

// appendWordsLocked is for a frame that has nothing but numbers.
func (c *conn) appendWordsLocked(kind http2.FrameType, id uint32, words ...uint32) {
	payload := make([]byte, 0, 8)
	for _, word := range words {
		payload = binary.BigEndian.AppendUint32(payload, word)
	}
	c.appendFrameLocked(kind, 0, id, payload)
}

func (c *conn) appendGreetingLocked() {
	var payload []byte
	for _, setting := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		{ID: http2.SettingInitialWindowSize, Val: exchange.UnaskedBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: session.MostCookieBytes}, // or a client would not send the cookies that are to be thinned
	} {
		payload = binary.BigEndian.AppendUint16(payload, uint16(setting.ID))
		payload = binary.BigEndian.AppendUint32(payload, setting.Val)
	}
	c.appendFrameLocked(http2.FrameSettings, 0, 0, payload)
	c.appendWordsLocked(http2.FrameWindowUpdate, 0, sharedWindow-defaultWindow)
}

func (c *conn) appendHeadLocked(id uint32, head *exchange.Head, endsStream bool) {
	c.roomLocked(0)
	start := len(c.out)
	c.out = append(c.out, make([]byte, frameHeadBytes)...)
	if c.owesTableSize {
		c.owesTableSize = false
		c.out = append(c.out, emptyTable)
	}
	c.out = appendBlock(c.out, head)
	block := c.out[start+frameHeadBytes:]
	var flags http2.Flags
	if endsStream {
		flags = http2.FlagHeadersEndStream
	}
	if len(block) <= frameBytes {
		appendFrameHead(c.out[:start], http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, len(block))
		return
	}
	block = slices.Clone(block)
	c.out = c.out[:start]
	c.appendFrameLocked(http2.FrameHeaders, flags, id, block[:frameBytes])
	for block = block[frameBytes:]; len(block) > frameBytes; block = block[frameBytes:] {
		c.appendFrameLocked(http2.FrameContinuation, 0, id, block[:frameBytes])
	}
	c.appendFrameLocked(http2.FrameContinuation, http2.FlagContinuationEndHeaders, id, block)
}

func appendBlock(b []byte, head *exchange.Head) []byte {
	var digits [20]byte
	if head.Status == http.StatusOK {
		b = append(b, indexedField|statusOKPlace)
	} else {
		b = appendField(b, ":status", strconv.AppendInt(digits[:0], int64(head.Status), 10))
	}
	for _, f := range head.Fields {
		b = appendField(b, f.Name, f.Value)
	}
	if head.HasLength {
		b = appendField(b, "Content-Length", strconv.AppendInt(digits[:0], head.Length, 10))
	}
	return b
}

func appendField[Text string | []byte](b []byte, name string, value Text) []byte {
	place := staticNames[name]
	b = appendNumber(b, namePrefixMax, place)
	if place == 0 {
		b = appendNumber(b, stringPrefixMax, len(name))
		for _, letter := range []byte(name) {
			if 'A' <= letter && letter <= 'Z' {
				letter += 'a' - 'A'
			}
			b = append(b, letter)
		}
	}
	b = appendNumber(b, stringPrefixMax, len(value))
	return append(b, value...)
}

func appendNumber(b []byte, prefixMax, n int) []byte {
	if n < prefixMax {
		return append(b, byte(n))
	}
	return binary.AppendUvarint(append(b, byte(prefixMax)), uint64(n-prefixMax))
}
