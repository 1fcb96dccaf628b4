package access

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"time"
)

const (
	// Region is the S3 region that tools should be given, though any is accepted. It is none
	// of Amazon's, because for their older regions Python's tools presign with Signature V2.
	Region = "tidewater"
	// rootID names the first admin token, which exists before there is a ledger to hold it.
	rootID = "TWROOT"
	// secretBytes is the strength of a token, and makes S3 secrets their usual 40 characters.
	secretBytes = 20
	// idRandomChars follow "TW" in a token's ID, which makes S3 access keys their usual 20 characters. credentialForm knows both lengths.
	idRandomChars = 18
)

// idForm matches the ID of any token but the first.
var idForm = regexp.MustCompile(fmt.Sprintf(`^TW[A-Z2-7]{%d}$`, idRandomChars))

// Keys are the two forms of one credential: a bearer token, and an S3 key pair.
type Keys struct {
	Token     string    `json:"token"`
	AccessKey string    `json:"access_key"`
	SecretKey string    `json:"secret_key"`
	Region    string    `json:"region"`
	Expires   time.Time `json:"expires,omitzero"`
}

// Root derives the first admin token from the secret that trusted boxes share.
func Root(secret []byte) Keys { return derive(secret, rootID) }

func derive(secret []byte, id string) Keys {
	mac := func(purpose string) string {
		h := hmac.New(sha256.New, secret)
		h.Write([]byte("tidewater " + purpose + " " + id))
		return hex.EncodeToString(h.Sum(nil)[:secretBytes])
	}
	return Keys{Token: id + "_" + mac("bearer"), AccessKey: id, SecretKey: mac("s3"), Region: Region}
}

// credentialForm matches a token, or an access key in the scope of an S3 signature.
var credentialForm = regexp.MustCompile(`TW[A-Z0-9]{4,18}(_[0-9a-f]{40}|/[0-9]{8}/)`)

// HasCredential reports whether a header's value holds one of Tidewater's credentials.
// It goes by their form alone, since a box may be unable to check one, or may not have heard of it yet.
func HasCredential(value string) bool { return credentialForm.MatchString(value) }

// IDOf is the public part of a token.
func IDOf(token string) string {
	id, _, _ := strings.Cut(token, "_")
	return id
}
