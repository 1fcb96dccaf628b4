package service

import (
	"bufio"
	"bytes"
	"cmp"
	"maps"
	"net"
	"net/http"
	"net/textproto"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// siteVariable has the site of the box that the client called.
const siteVariable = "TIDEWATER_SITE"

// maxHeaderBytes bounds the headers of a service's answer.
const maxHeaderBytes = 64 << 10

// usualHeaderBytes is the buffer through which they are read.
const usualHeaderBytes = 512

// The statuses that a service may give: any but an interim one.
const (
	minStatus = 200
	maxStatus = 599
)

// environment is a request's meta-variables (RFC 3875, section 4.1), each ended by a zero byte.
// They need not be UTF-8. Nothing in them says which box runs the call.
func environment(r *http.Request, name object.Name, pathInfo string, bodyBytes int) ([]byte, error) {
	if strings.ContainsRune(pathInfo, 0) {
		return nil, object.Refuse(object.Malformed, "a path may not have a zero byte")
	}
	env := make([]byte, 0, usualHeaderBytes)
	set := func(variable, value string) {
		env = append(env, variable...)
		env = append(env, '=')
		env = append(env, value...)
		env = append(env, 0)
	}
	host, port, err := net.SplitHostPort(r.Host)
	if err != nil {
		host = r.Host
		port = "80"
		if r.TLS != nil {
			port = "443"
		}
	}
	client, clientPort, _ := net.SplitHostPort(r.RemoteAddr)
	set("GATEWAY_INTERFACE", "CGI/1.1")
	set("SERVER_SOFTWARE", "tidewater")
	set("SERVER_PROTOCOL", r.Proto)
	set("SERVER_NAME", host)
	set("SERVER_PORT", port)
	set("REMOTE_ADDR", client)
	set("REMOTE_PORT", clientPort)
	set("REQUEST_METHOD", r.Method)
	set("REQUEST_URI", ownURI(r.URL, pathInfo))
	set("SCRIPT_NAME", runPrefix+string(name))
	set("PATH_INFO", pathInfo)
	set("QUERY_STRING", r.URL.RawQuery)
	set("HTTP_HOST", r.Host)
	if r.TLS != nil {
		set("HTTPS", "on")
	}
	if bodyBytes > 0 {
		set("CONTENT_LENGTH", strconv.Itoa(bodyBytes))
	}
	for _, header := range slices.Sorted(maps.Keys(r.Header)) {
		value := strings.Join(r.Header[header], ", ")
		switch header {
		case "Proxy-Authorization", "Proxy", "Content-Length", "Tidewater-Site":
			continue
		case "Authorization":
			if access.HasCredential(value) {
				continue // A publisher's token is not for the eyes of whoever wrote the service.
			}
		case "Cookie":
			value = othersCookies(r.Header[header])
		}
		// With an underscore, one header could pass for another that a proxy vouches for.
		if value != "" && !strings.Contains(header, "_") {
			set(variableOf(header), value)
		}
	}
	return env, nil
}

// ownURI is the request as if the service had the host to itself. Routers, such as Go's ServeMux, go by that.
func ownURI(u *url.URL, pathInfo string) string {
	escaped := u.EscapedPath() // which keeps a %2F apart from a slash
	for range len(u.Path) - len(pathInfo) {
		if escaped[0] == '%' {
			escaped = escaped[len("%2F"):]
		} else {
			escaped = escaped[1:]
		}
	}
	own := url.URL{Path: pathInfo, RawQuery: u.RawQuery}
	if strings.HasPrefix(escaped, "/") {
		own.RawPath = escaped
	}
	return own.RequestURI()
}

// variableOf is the variable that stands for a header.
func variableOf(header string) string {
	name := strings.ToUpper(strings.ReplaceAll(header, "-", "_"))
	if name == "CONTENT_TYPE" || name == siteVariable {
		return name
	}
	return "HTTP_" + name
}

// variable gives the value of one of a call's.
func (c *call) variable(name string) string {
	for variable := range bytes.SplitSeq(c.Env, []byte{0}) {
		if len(variable) > len(name) && variable[len(name)] == '=' && string(variable[:len(name)]) == name {
			return string(variable[len(name)+1:])
		}
	}
	return ""
}

// othersCookies leaves out those that keep clients from going backwards. A service neither sees nor sets them.
func othersCookies(headers []string) string {
	cookies := slices.DeleteFunc(strings.Split(strings.Join(headers, "; "), ";"), session.IsOurs)
	return strings.TrimSpace(strings.Join(cookies, ";"))
}

// A response is a service's standard output, understood (RFC 3875, section 6).
type response struct {
	status int
	header http.Header
	body   []byte
}

func parseResponse(stdout []byte) (response, error) {
	head := bytes.NewReader(stdout[:min(len(stdout), maxHeaderBytes)])
	buffered := bufio.NewReaderSize(head, usualHeaderBytes)
	fields, err := textproto.NewReader(buffered).ReadMIMEHeader()
	if err != nil || len(fields) == 0 {
		return response{}, object.Refuse(object.ServiceFailed, "the service's output is not CGI: it must be headers, a blank line and then the body")
	}
	headerBytes := int(head.Size()) - head.Len() - buffered.Buffered()
	r := response{status: http.StatusOK, header: http.Header(fields), body: stdout[headerBytes:]}
	if status := fields.Get("Status"); status != "" {
		code, _, _ := strings.Cut(status, " ")
		r.status, _ = strconv.Atoi(code)
		if r.status < minStatus || r.status > maxStatus {
			return response{}, object.Refuse(object.ServiceFailed, "the service's Status must be from %d to %d, not %.40q", minStatus, maxStatus, status)
		}
	} else if fields.Get("Location") != "" {
		r.status = http.StatusFound
	}
	return r, nil
}

// keepUnder brings back to the service a redirect that only tidies its path, as a router's from /stops to /stops/ does.
// Any other Location is left alone, since it may well mean one of the site's pages.
func (r response) keepUnder(scriptName, pathInfo string) {
	location := r.header.Get("Location")
	if location == "" || pathInfo == "" {
		return
	}
	to, err := url.Parse(location)
	if err != nil || to.Host != "" || to.Path == pathInfo || path.Clean(to.Path) != path.Clean(pathInfo) {
		return
	}
	script := url.URL{Path: scriptName}
	r.header.Set("Location", script.EscapedPath()+location)
}

// addAge tells caches further on for how long the answer has been kept.
func (r response) addAge(kept time.Duration) {
	seconds, _ := strconv.Atoi(r.header.Get("Age"))
	r.header.Set("Age", strconv.Itoa(max(seconds, 0)+int(kept/time.Second)))
}

// length is the answer's Content-Length. A HEAD's is that of the GET, which only the service knows if it has left the body out.
func (r response) length(method string) (bytes uint64, known bool) {
	if method != http.MethodHead || len(r.body) > 0 {
		return uint64(len(r.body)), true
	}
	const bitsOfALength = 63
	bytes, err := strconv.ParseUint(strings.Join(r.header.Values("Content-Length"), ","), 10, bitsOfALength)
	return bytes, err == nil
}

func (r response) write(w http.ResponseWriter, method string) {
	h := w.Header()
	for name, values := range r.header {
		switch name {
		case "Status", "Content-Length", "Connection", "Keep-Alive", "Transfer-Encoding", "Trailer", "Upgrade", "Te", "Proxy-Connection",
			"Clear-Site-Data", "Alt-Svc", "Strict-Transport-Security": // these would speak for the whole box
		case "Set-Cookie":
			h[name] = append(h[name], slices.DeleteFunc(values, session.IsOurs)...)
		default:
			if !strings.HasPrefix(name, "Tidewater-") {
				h[name] = values
			}
		}
	}
	// A cache that guessed a lifetime would hide new versions.
	directives := strings.Trim(strings.Join(h.Values("Cache-Control"), ", "), ", \t")
	h.Set("Cache-Control", cmp.Or(directives, "no-cache"))
	length, known := r.length(method)
	if known {
		h.Set("Content-Length", strconv.FormatUint(length, 10))
	}
	if reply.EncodesNothing(h.Get("Content-Encoding"), r.body) {
		h.Set(reply.HeaderDecodedLength, "0")
	}
	w.WriteHeader(r.status)
	w.Write(r.body)
}
