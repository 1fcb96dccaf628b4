package logbook

import (
	"io"
	"regexp"
)

// No part of a box means to log a secret, but an error may quote a URL or a header. So every line passes this one filter.
// It goes by form alone. Each pattern's first group is what is left of its match.
var secrets = []*regexp.Regexp{
	regexp.MustCompile(`(TW[A-Z0-9]{4,18}_)[0-9a-f]+`),                                  // a token, whose ID is public
	regexp.MustCompile(`(twjoin1_)[\w-]+`),                                              // a join token
	regexp.MustCompile(`(\.[0-9]+\.TW[A-Z0-9]{4,18}\.)[\w-]+`),                          // a signed link, in a query, a path or a cookie
	regexp.MustCompile(`(?i)((?:signature|security-token)(?:=|%3D)|bearer )[^\s"&\\]+`), // S3's, and any other bearer's
	regexp.MustCompile(`(://)[^\s"/@]+@`),                                               // a URL's user and password
	regexp.MustCompile(`(://[^\s"?]+\?)[^\s"\\]+`),                                      // a URL's query, as of an origin that takes a key
}

type redacting struct{ to io.Writer }

// Redacted passes on each line of a log without the secrets in it. Each write must be whole lines.
func Redacted(to io.Writer) io.Writer { return redacting{to: to} }

func (r redacting) Write(line []byte) (int, error) {
	clean := line
	for _, secret := range secrets {
		clean = secret.ReplaceAll(clean, []byte("${1}[hidden]"))
	}
	_, err := r.to.Write(clean)
	return len(line), err
}
