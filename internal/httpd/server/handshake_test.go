package server

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestAHandshakeThatIsFarLongerThanAnyClientsIsBrokenOff(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	addr := start(t, 10, &tls.Config{Certificates: donor.TLS.Certificates})
	greet := func(protocols int) error {
		offered := append(slices.Repeat([]string{"x"}, protocols), "http/1.1")
		return tls.Client(dial(t, addr), &tls.Config{InsecureSkipVerify: true, NextProtos: offered}).Handshake()
	}
	if err := greet(4000); err != nil {
		t.Errorf("a hello of 10 KB: %v", err)
	}
	if greet(30_000) == nil {
		t.Error("a hello of 60 KB was read to its end")
	}
}

// TLS objects to such a message, with an alert, only once it has all of it in memory.
func TestALongHandshakeMessageAfterTheHandshakeIsNotRead(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	addr := start(t, 10, &tls.Config{Certificates: donor.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}})
	isReadWhole := func(protocol string, length int) bool {
		var keys strings.Builder
		socket := dial(t, addr)
		conn := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, KeyLogWriter: &keys})
		if err := conn.Handshake(); err != nil {
			t.Fatal(err)
		}
		const unknownKind = 99
		message := binary.BigEndian.AppendUint32(nil, unknownKind<<24|uint32(length))
		socket.Write(sealHandshake(t, keys.String(), conn.ConnectionState().CipherSuite, append(message, make([]byte, length)...)))
		_, err := io.Copy(io.Discard, conn)
		return err != nil && strings.Contains(err.Error(), "unexpected message")
	}
	for _, protocol := range []string{"h2", "http/1.1"} {
		if !isReadWhole(protocol, 100) {
			t.Errorf("%s: a short message did not reach TLS, so this test shows nothing", protocol)
		}
		if isReadWhole(protocol, 60_000) {
			t.Errorf("%s: a message of 60 KB was read to its end", protocol)
		}
	}
}

// sealHandshake makes a client's first records after a TLS 1.3 handshake, which package tls would not let be of that type.
func sealHandshake(t *testing.T, keyLog string, suite uint16, message []byte) (records []byte) {
	const (
		handshakeType = 22
		dataType      = 23
	)
	if suite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine has no AES in hardware")
	}
	_, line, _ := strings.Cut(keyLog, "CLIENT_TRAFFIC_SECRET_0")
	secret, _ := hex.DecodeString(strings.Fields(line)[1])
	expand := func(label string, length int) []byte {
		key, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
		return key
	}
	block, _ := aes.NewCipher(expand("tls13 key", 16))
	sealer, _ := cipher.NewGCM(block)
	for number, piece := range slices.Collect(slices.Chunk(message, 8<<10)) {
		nonce := expand("tls13 iv", sealer.NonceSize())
		nonce[len(nonce)-1] ^= byte(number)
		head := binary.BigEndian.AppendUint16([]byte{dataType, 3, 3}, uint16(len(piece)+1+sealer.Overhead()))
		records = sealer.Seal(append(records, head...), nonce, append(piece, handshakeType), head)
	}
	return records
}

func TestOnlyAClientThatHasToReadIsSentATicketAfterTheHandshake(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	addr := start(t, 10, &tls.Config{Certificates: donor.TLS.Certificates})
	for protocol, want := range map[string]bool{"http/1.1": false, "h2": true} {
		sessions := tls.NewLRUClientSessionCache(1)
		conn := tls.Client(dial(t, addr), &tls.Config{InsecureSkipVerify: true, ServerName: "box", NextProtos: []string{protocol}, ClientSessionCache: sessions})
		conn.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) // which either protocol answers
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if _, got := sessions.Get("box"); got != want {
			t.Errorf("in %s, was a ticket sent? %v", protocol, got)
		}
	}
}
