package box

import (
	"cmp"
	"errors"
	"strconv"
)

var errHTTP3NeedsTLS = errors.New("it has no --tls-cert")

// wireHTTP3 gives a function to call after each change of the ledger. That opens the UDP port once a bucket's host names need it.
func (b *box) wireHTTP3() (review func()) {
	if b.ports.certificates != nil {
		b.ports.http3 = b.ports.web.AllowHTTP3(b.http3At, b.ports.certificates.Secret)
	}
	var reviewed any
	return func() {
		stamp := b.ledger.SettingsStamp()
		if stamp != reviewed && b.ports.http3 != nil {
			reviewed = stamp
			b.ports.http3.Want(b.wantsHTTP3())
		}
	}
}

func (b *box) wantsHTTP3() bool {
	for _, bucket := range b.ledger.Buckets() {
		if bucket.HTTP3 && len(bucket.Hosts) > 0 {
			return true
		}
	}
	return false
}

// http3At implements h3.Hosts.
func (b *box) http3At(host string) (isOffered, isPrivate bool) {
	name, isBucket := b.ledger.BucketAt(host)
	if !isBucket || b.ports.certificates == nil {
		return false, false
	}
	settings := b.ledger.Bucket(name)
	return settings.HTTP3, settings.Private
}

// http3Port is where riders reach a host name by HTTP/3, or zero. It speaks for all boxes, so this one's own UDP port need not be open.
func (b *box) http3Port(host string) uint16 {
	if isOffered, _ := b.http3At(host); !isOffered {
		return 0
	}
	port, _ := strconv.ParseUint(cmp.Or(b.ridersPort(), "443"), 10, 16)
	return uint16(port)
}

// describeHTTP3Fault says why the box doesn't serve the HTTP/3 that a bucket asks for, or is empty.
func (b *box) describeHTTP3Fault() string {
	fault := b.ports.http3.Fault()
	if b.ports.certificates == nil && b.wantsHTTP3() {
		fault = errHTTP3NeedsTLS
	}
	if fault == nil {
		return ""
	}
	return fault.Error()
}
