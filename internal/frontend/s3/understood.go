package s3

import (
	"encoding/xml"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/frontend/s3/fault"
)

// Whatever a request asks for is done or refused. To overlook a parameter would be to take PUT ?acl for a
// publish, and to overlook a header, to delete what a condition was meant to save. What would change nothing
// at Amazon either is accepted, since tools send much of that unasked. A name that ends in *
// stands for all that begin so, and NAME=A,B may have only those values.
const (
	// signatureParameters carry a signature or change nothing. sigv4 has better advice than ours for the last three.
	signatureParameters = "X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-SignedHeaders X-Amz-Signature X-Amz-Security-Token " +
		"X-Amz-Content-Sha256 x-id AWSAccessKeyId Signature Expires "
	anyHeaders = "X-Amz-Date X-Amz-Content-Sha256 X-Amz-Security-Token X-Amz-User-Agent X-Amz-Api-Version X-Amz-Request-Payer X-Amz-Te X-Amz-Cf-Id " +
		"X-Amz-Checksum-* X-Amz-Sdk-* X-Amz-Trailer X-Amz-Decoded-Content-Length X-Amz-Expected-Bucket-Owner=tidewater "

	// readParameters are all that change what a read of an object gives, at Amazon or at the HTTP port, in lower case.
	readParameters = "acl attributes legal-hold partnumber renameobject restore retention select* tagging torrent upload* version versionid versions " +
		"response-* tidewater-* x-amz-* " + private.Parameter

	// ownerACLs grant nothing to anyone but the owner, who is the same for every bucket and object.
	ownerACLs = "private,bucket-owner-read,bucket-owner-full-control"
	// checkACL has the last word on public-read.
	aclHeaders    = "X-Amz-Acl=,public-read," + ownerACLs + " "
	bucketHeaders = aclHeaders + "X-Amz-Bucket-Object-Lock-Enabled=false,False X-Amz-Object-Ownership=BucketOwnerEnforced,BucketOwnerPreferred,ObjectWriter"
	objectHeaders = aclHeaders + "X-Amz-Meta-* X-Amz-Storage-Class=,STANDARD X-Amz-Tagging X-Amz-Server-Side-Encryption-Bucket-Key-Enabled=false,False "
	// deleteHeaders get past object locks and MFA delete, which no bucket has.
	deleteHeaders = "X-Amz-Bypass-Governance-Retention X-Amz-Mfa "
	// listHeaders ask about restoring from an archive, which no object is in.
	listHeaders   = "X-Amz-Optional-Object-Attributes=RestoreStatus"
	ifHeaders     = "If-Match If-None-Match "
	readHeaders   = "If-* Range"
	sourceHeaders = "X-Amz-Copy-Source X-Amz-Copy-Source-If-Match X-Amz-Copy-Source-If-None-Match X-Amz-Copy-Source-If-Modified-Since " +
		"X-Amz-Copy-Source-If-Unmodified-Since X-Amz-Source-Expected-Bucket-Owner=tidewater "
	copyHeaders = sourceHeaders + "X-Amz-Metadata-Directive=COPY,REPLACE X-Amz-Tagging-Directive=COPY,REPLACE "
)

// understand refuses a request that says anything which its operation would not act on.
func (c *call) understand(op operation) error {
	for parameter, values := range c.query {
		known := parameter == op.parameter || among(signatureParameters, parameter, values[0]) || among(op.options, parameter, values[0])
		isReadersOwn := op.public() && !known && !among(readParameters, strings.ToLower(parameter), "") // as in logo.png?v=3
		if !isReadersOwn && (len(values) > 1 || !known) {
			return fault.NotImplemented("?" + parameter + "=" + strings.Join(values, ",") + " here")
		}
	}
	if c.query.Has("versionId") && c.query.Get("versionId") == "" {
		return fault.Bad("InvalidArgument", "versionId is empty")
	}
	for header, values := range c.r.Header {
		condition := strings.HasPrefix(header, "If-") || strings.HasPrefix(header, headerCopySource)
		if !condition && !strings.HasPrefix(header, "X-Amz-") && header != "Range" && header != "Content-Range" {
			continue
		}
		value := strings.Join(values, ",")
		switch {
		case !among(anyHeaders, header, value) && !among(op.headers, header, value):
			return fault.NotImplemented("the header " + header + ": " + value + " here")
		case condition && value == "" && !op.public():
			return fault.Bad("InvalidArgument", "the header %s is empty", header)
		case strings.HasPrefix(header, headerCopySource) && c.r.Header.Get(headerCopySource) == "":
			return fault.Bad("InvalidArgument", "the header %s needs x-amz-copy-source", header)
		case condition:
			c.r.Header[header] = []string{value} // a list may come in several lines
		}
	}
	return nil
}

// checkACL refuses an ACL that would open part of a private bucket, whose setting is the only one that there is.
// As at Amazon, the ACL private grants nothing and hides nothing.
func (c *call) checkACL() error {
	if c.r.Header.Get("X-Amz-Acl") == "public-read" && c.Catalog.Bucket(c.bucket).Private {
		return fault.Bad("AccessControlListNotSupported", "bucket %s is private, so nothing in it can be public; send the ACL private, or none", c.bucket)
	}
	return nil
}

// putObjectACL takes a canned ACL that checkACL has found to change nothing.
func (c *call) putObjectACL() error {
	if c.r.Header.Get("X-Amz-Acl") == "" || c.r.ContentLength != 0 {
		return fault.NotImplemented("an ACL other than a canned one")
	}
	_, err := c.namedVersion()
	return err
}

// among reports whether one of the lists above allows a name with a value.
func among(list, name, value string) bool {
	for item := range strings.FieldsSeq(list) {
		item, values, limited := strings.Cut(item, "=")
		prefix, wild := strings.CutSuffix(item, "*")
		if item == name || wild && strings.HasPrefix(name, prefix) {
			return !limited || slices.Contains(strings.Split(values, ","), value)
		}
	}
	return false
}

// unknown gathers the elements of a document that have no field of their own.
type unknown []struct{ XMLName xml.Name }

func refuseUnknown(elements ...unknown) error {
	if u := slices.Concat(elements...); len(u) > 0 {
		return fault.NotImplemented("the element " + u[0].XMLName.Local + " here")
	}
	return nil
}
