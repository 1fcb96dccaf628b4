package s3

import (
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/payload"
)

// contentParameters are the headers of an upload, other than x-amz- ones, that some SDKs put in a presigned URL.
const contentParameters = "Cache-Control Content-Disposition Content-Encoding Content-Language Content-Md5 Content-Type"

// takeHeadersFromQuery moves back the headers that an SDK has moved into a presigned URL, so that each has one meaning wherever it came.
// Call it once the signature has been checked. That covers the query, which therefore counts before a header.
func (c *call) takeHeadersFromQuery(op operation) error {
	for parameter, values := range c.query {
		name := http.CanonicalHeaderKey(parameter)
		isHeader := strings.HasPrefix(strings.ToLower(name), "x-amz-") || !op.isRead() && among(contentParameters, name, "")
		if !isHeader || among(signatureParameters, parameter, "") {
			continue
		}
		if len(values) > 1 || !httpguts.ValidHeaderFieldName(name) || !isHeaderValue(values[0]) {
			return fault.Bad("InvalidArgument", "the parameter %q stands for a header, so it must come once, and have no control characters", parameter)
		}
		delete(c.query, parameter)
		// By default an SDK sums the body that it has when it signs, which is mostly none.
		if !payload.IsChecksumOfNothing(name, values[0]) {
			c.r.Header[name] = values
		}
	}
	return nil
}

func isHeaderValue(text string) bool { return httpguts.ValidHeaderFieldValue(text) }
