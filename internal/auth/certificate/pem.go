package certificate

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"os"
)

// parsePair is tls.X509KeyPair for files as people save and join them. That passes over any block that it can't
// decode, which would serve a chain without its intermediate.
func parsePair(chainPEM, keyPEM []byte) (tls.Certificate, error) {
	if bytes.IndexByte(chainPEM, 0) >= 0 || bytes.IndexByte(keyPEM, 0) >= 0 {
		return tls.Certificate{}, errors.New("a part of it is binary, or UTF-16; save it as PEM in plain text")
	}
	chainPEM = tidy(chainPEM)
	blocks := 0
	for block, rest := pem.Decode(chainPEM); block != nil; block, rest = pem.Decode(rest) {
		blocks++
	}
	if blocks != bytes.Count(chainPEM, []byte("-BEGIN ")) || blocks != bytes.Count(chainPEM, []byte("-END ")) {
		return tls.Certificate{}, errors.New("a block of the chain is damaged or cut short")
	}
	return tls.X509KeyPair(chainPEM, tidy(keyPEM))
}

// tidy begins each block on a line of its own, whether a byte order mark or another file's last line came before it.
func tidy(text []byte) []byte {
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil)
	return bytes.ReplaceAll(text, []byte("-----BEGIN "), []byte("\n-----BEGIN "))
}

func loadPair(chainFile, keyFile string) (tls.Certificate, error) {
	chainPEM, chainErr := os.ReadFile(chainFile)
	keyPEM, keyErr := os.ReadFile(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return parsePair(chainPEM, keyPEM)
}
