package certificate

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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
		if block.Type != "CERTIFICATE" && !hasNoCertificate(block.Type) {
			return tls.Certificate{}, fmt.Errorf("the chain has a block labelled %q, which would not be served; give each certificate as one "+
				"labelled CERTIFICATE, as `openssl pkcs7 -print_certs` or `openssl x509` writes it", block.Type)
		}
	}
	if blocks != bytes.Count(chainPEM, []byte("-BEGIN ")) || blocks != bytes.Count(chainPEM, []byte("-END ")) {
		return tls.Certificate{}, errors.New("a block of the chain is damaged or cut short")
	}
	return tls.X509KeyPair(chainPEM, tidy(keyPEM))
}

// hasNoCertificate is true of the labels of the other things that people keep in a chain's file.
func hasNoCertificate(label string) bool {
	return slices.ContainsFunc([]string{" KEY", " PARAMETERS", " REQUEST", " CRL"}, func(end string) bool { return strings.HasSuffix(label, end) })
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
