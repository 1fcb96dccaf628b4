// Package sealing encrypts what every box may store, and only trusted boxes may read.
package sealing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"

	"harborline.example/tidewater/internal/object"
)

// A Key is the secret that the trusted boxes share. An ordinary box's is empty, and refuses.
type Key []byte

// Seal encrypts a text. Only Open for the same purpose undoes that, so one sealed text can't pass for another.
func (k Key) Seal(purpose string, text []byte) ([]byte, error) {
	aead, err := k.Cipher(purpose)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, text, nil), nil
}

// Open undoes Seal.
func (k Key) Open(purpose string, sealed []byte) ([]byte, error) {
	aead, err := k.Cipher(purpose)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, sealed, nil)
}

// Cipher is AES-256-GCM with random nonces, under a key that is derived for one purpose.
func (k Key) Cipher(purpose string) (cipher.AEAD, error) {
	if len(k) == 0 {
		return nil, object.Refuse(object.Forbidden, "this is not a trusted box; use one that is")
	}
	const aes256Bytes = 32
	key, err := hkdf.Key(sha256.New, k, nil, purpose, aes256Bytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// ForSecret is the purpose under which one of a bucket's secrets is sealed.
func ForSecret(bucket, name string) string { return "secret " + bucket + "/" + name }
