package private

import (
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

// A player resolves a playlist's entries against its URL, which drops the query, and the playlist's bytes are
// not ours to rewrite. So a signature can also travel in a cookie or, for players that keep none, in the path.

const (
	cookiePrefix = session.CookiePrefix + "link-"
	// maxCookies bounds the signatures that one request can have verified.
	maxCookies = 8
	// nameHashBytes of the prefix's hash end a cookie's name, so that links to different prefixes don't replace each other.
	nameHashBytes = 4
)

// Cookie is the Set-Cookie that repeats the signature of a query which has just been admitted, or "" if it had none.
// It goes to the folder of the signed prefix. At a site's host name, paths lack the bucket.
func (g *Gate) Cookie(rawQuery string, atHost bool) string {
	text, _ := inQuery(rawQuery)
	l, verified := g.verified.Get(text)
	if !verified {
		return ""
	}
	folder := object.Name(l.prefix).Folder()
	if atHost {
		folder = object.Name(folder).Key()
	}
	sum := sha256.Sum256([]byte(l.prefix))
	cookie := http.Cookie{
		Name:     cookiePrefix + hex.EncodeToString(sum[:nameHashBytes]),
		Value:    text,
		HttpOnly: true,
		Secure:   g.cfg.HTTPS,
		Path:     cookiePath(folder),
		MaxAge:   int(l.expires.Sub(g.cfg.Clock.Now()).Seconds()) + 1,
	}
	return cookie.String()
}

// cookiePath is the deepest part of a folder that every client spells in one way. A cookie's path must match byte for byte,
// and clients differ in what they escape. A wider path gives nothing away, since the signature says what it covers.
func cookiePath(folder string) string {
	path := "/" + folder
	if at := strings.IndexFunc(path, isSpelledEitherWay); at >= 0 {
		path = path[:strings.LastIndexByte(path[:at], '/')+1]
	}
	return (&url.URL{Path: path}).EscapedPath()
}

// isSpelledEitherWay is false of what no client escapes, and of the space, which all do.
func isSpelledEitherWay(r rune) bool {
	isAlphanumeric := r < utf8.RuneSelf && (unicode.IsLetter(r) || unicode.IsDigit(r))
	return !isAlphanumeric && !strings.ContainsRune("-._~/ ", r)
}

// inCookies gives the links that say they cover a name, or else the first. A player sends one for each playlist that it
// has opened in the folder, and those of the others must not use up the request's verifications.
func inCookies(header string, name object.Name) iter.Seq[string] {
	return func(yield func(string) bool) {
		left := maxCookies
		var other string
		var hasOther bool
		for key, text := range session.Cookies(header) {
			switch {
			case !strings.HasPrefix(key, cookiePrefix):
			case claimsToCover(text, name):
				left--
				if !yield(text) || left == 0 {
					return
				}
			case !hasOther:
				other = text
				hasOther = true
			}
		}
		if left == maxCookies && hasOther {
			yield(other) // so that the refusal says what is wrong with it
		}
	}
}
