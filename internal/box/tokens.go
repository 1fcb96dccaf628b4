package box

import (
	"strings"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/httpd/server"
)

// guardTokens has every port of a trusted box refuse a token that was sent to one of the riders' names. An ordinary box takes none anyway.
func (b *box) guardTokens() {
	for _, port := range []*server.Server{b.ports.web, b.ports.s3, b.ports.admin} {
		if port != nil && b.self.Trusted {
			port.CheckCredential = b.checkCredential
		}
	}
}

// checkCredential lets through what ordinary boxes take too: an observer's token, and an S3 signature on a read.
func (b *box) checkCredential(host, authorization string, isRead bool) error {
	if !access.HasCredential(authorization) || isRead && strings.HasPrefix(authorization, "AWS4-") {
		return nil
	}
	err := b.riders.CheckTokenAt(host)
	if err == nil {
		return nil
	}
	if grant, _ := b.keyring.Bearer(authorization); grant.Role == access.Observer {
		return nil
	}
	return err
}
