package renewal

import (
	"crypto/x509"
	"net/mail"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxNames keeps all of an order's challenges in one DNS answer, of under the 4 KB that authorities take.
	maxNames = 50
	// maxRootsBytes is several certificates. Every box keeps them, and each step of a try carries them twice.
	maxRootsBytes = 8 << 10
	// maxTextBytes bounds the URL and the e-mail address.
	maxTextBytes = 254
)

// An Order is an operator's standing order for the riders' certificate.
type Order struct {
	// Directory is the URL of the authority's ACME directory.
	Directory string   `cbor:"1,keyasint" json:"directory"`
	Email     string   `cbor:"2,keyasint" json:"email"`
	Names     []string `cbor:"3,keyasint" json:"names"`
	// Roots, in PEM, certify a private authority's own HTTPS port. Without them, each box's system decides.
	Roots string `cbor:"4,keyasint,omitempty" json:"roots,omitempty"`
}

// Checked gives the order with its names in canonical form and order, or refuses what no authority would take.
func (o Order) Checked() (Order, error) {
	directory, err := url.Parse(o.Directory)
	if err != nil || directory.Scheme != "https" || directory.Hostname() == "" || directory.User != nil || len(o.Directory) > maxTextBytes {
		return o, object.Refuse(object.Malformed, "an ACME directory looks like https://acme.example.com/directory, and %.80q does not", o.Directory)
	}
	email, err := mail.ParseAddress(o.Email)
	if err != nil || email.Address != o.Email || len(o.Email) > maxTextBytes {
		return o, object.Refuse(object.Malformed, "the authority needs an e-mail address such as ops@example.com, and %.80q is not one", o.Email)
	}
	if o.Roots != "" && (len(o.Roots) > maxRootsBytes || strings.Contains(o.Roots, "PRIVATE KEY") || !x509.NewCertPool().AppendCertsFromPEM([]byte(o.Roots))) {
		return o, object.Refuse(object.Malformed, "the authority's roots must be up to %d KB of certificates in PEM, with no key", maxRootsBytes>>10)
	}
	o.Names, err = checkedNames(o.Names)
	return o, err
}

func checkedNames(given []string) (names []string, err error) {
	for _, text := range given {
		name := object.CanonicalHost(text)
		host := strings.TrimPrefix(name, "*.")
		_, notAddress := netip.ParseAddr(host)
		if !object.IsHostName(host) || !strings.Contains(host, ".") || notAddress == nil {
			return nil, object.Refuse(object.Malformed, "a certificate's name looks like edge.example or *.edge.example, and %.80q does not", text)
		}
		names = append(names, name)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	// Authorities refuse a name that a wildcard of the same order covers.
	all := slices.Clone(names)
	names = slices.DeleteFunc(names, func(name string) bool {
		label, parent, _ := strings.Cut(name, ".")
		return label != "*" && slices.Contains(all, "*."+parent)
	})
	if len(names) == 0 || len(names) > maxNames {
		return nil, object.Refuse(object.Malformed, "a certificate has from 1 to %d names, and not %d", maxNames, len(names))
	}
	return names, nil
}

// isForSameCertificate reports whether a certificate that fills one order fills the other.
func (o Order) isForSameCertificate(other Order) bool {
	return o.Directory == other.Directory && slices.Equal(o.Names, other.Names)
}
