package exchange

import (
	"net/http"
	"net/url"

	"harborline.example/tidewater/internal/httpd/reply"
)

// A CheckCredential may refuse an Authorization header that came by TLS, or a presigned write's credential in that form.
// host is the name for which the client checked the certificate.
type CheckCredential func(host, authorization string, isRead bool) error

func (x *Exchange) checkCredential() error {
	authorization := x.Request.First("Authorization")
	if !x.isRead && x.Request.Method != http.MethodOptions && x.Request.RawQuery != "" {
		query, _ := url.ParseQuery(x.Request.RawQuery) // a frontend takes no more than this finds
		if presigned := query.Get("X-Amz-Credential"); presigned != "" {
			authorization = "AWS4-HMAC-SHA256 Credential=" + presigned + " " + authorization
		}
	}
	if authorization == "" || x.port.CheckCredential == nil {
		return nil
	}
	_, secure := x.conn.Describe()
	if secure == nil {
		return nil
	}
	host := secure.ServerName
	if host == "" { // as from a client that dialled an address
		dialled := url.URL{Host: x.Request.First("Host")}
		host = dialled.Hostname()
	}
	return x.port.CheckCredential(host, authorization, x.isRead)
}

// A refuser answers in the frontend's place.
type refuser struct{ refusal error }

func (f refuser) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply.Problem(w, f.refusal)
	reply.Linger(w, r, f.refusal)
}
