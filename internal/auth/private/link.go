package private

import (
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
)

// Parameter is the name under which a query carries a signature.
const Parameter = "sig"

// claimPrefix keeps a link's signature from being good for anything else that the authority signs.
const claimPrefix = "tidewater signed link\x00"

// A link lets its bearer read the names that begin with a prefix. As text, it is its
// fields and then the authority's signature on them, with dots between, and needs no escaping.
type link struct {
	prefix  string
	expires time.Time
	// signer is the ID of the token that asked for it. Revoking that ends the link.
	signer string
}

func (l link) sign(authority Authority) (string, error) {
	claim := encode([]byte(l.prefix)) + "." + strconv.FormatInt(l.expires.UnixMilli(), 10) + "." + l.signer
	signature, err := authority.Sign([]byte(claimPrefix + claim))
	return claim + "." + encode(signature), err
}

// verify reads a link, unless the authority did not sign exactly this text.
func verify(authority Authority, text string) (l link, ok bool) {
	const (
		prefixField = iota
		expiresField
		signerField
		signatureField
		fieldCount
	)
	fields := strings.SplitN(text, ".", fieldCount)
	if len(fields) != fieldCount {
		return l, false
	}
	claim := strings.Join(fields[:signatureField], ".")
	signature, _ := base64.RawURLEncoding.DecodeString(fields[signatureField])
	isCanonical := encode(signature) == fields[signatureField]
	if !isCanonical || !authority.Verify([]byte(claimPrefix+claim), signature) {
		return l, false
	}
	prefix, _ := base64.RawURLEncoding.DecodeString(fields[prefixField])
	expiresMs, _ := strconv.ParseInt(fields[expiresField], 10, 64)
	return link{prefix: string(prefix), expires: time.UnixMilli(expiresMs), signer: strings.Clone(fields[signerField])}, true
}

// claimsToCover reads a link's prefix, and verifies nothing.
func claimsToCover(text string, name object.Name) bool {
	field, _, _ := strings.Cut(text, ".")
	prefix, err := base64.RawURLEncoding.DecodeString(field)
	return err == nil && strings.HasPrefix(string(name), string(prefix))
}

func encode(b []byte) string { return base64.RawURLEncoding.EncodeToString(b) }

// checkPrefix gives "bucket" its slash, without which it would cover other buckets too.
func checkPrefix(prefix string) (string, error) {
	prefix, err := object.ParsePrefix(prefix, object.AsSpelt)
	if err != nil {
		return "", err
	}
	return prefix, object.CheckOwnBucket(object.Name(prefix).Bucket())
}

// inQuery finds the signature in a query.
func inQuery(rawQuery string) (text string, found bool) {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		text, found = strings.CutPrefix(parameter, Parameter+"=")
		if found {
			return text, true
		}
	}
	return "", false
}

// LinkIn is a query with only the signature of another, or "" if that has none.
func LinkIn(rawQuery string) string {
	text, found := inQuery(rawQuery)
	if !found {
		return ""
	}
	return Parameter + "=" + text
}

// WithoutLink leaves the rest of a query as it was spelt.
func WithoutLink(rawQuery string) string {
	isLink := func(parameter string) bool { return strings.HasPrefix(parameter, Parameter+"=") }
	return strings.Join(slices.DeleteFunc(strings.Split(rawQuery, "&"), isLink), "&")
}
