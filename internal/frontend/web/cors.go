package web

import (
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/object"
)

// corsRules are those of the bucket that a request is for. The box's own paths have none.
func (fe *Frontend) corsRules(host, path string) []object.CORSRule {
	way := resolve.Literal
	if signed, ok := strings.CutPrefix(path, signedPrefix); ok {
		_, path, _ = strings.Cut(signed, "/")
		way = resolve.Named
	} else if strings.HasPrefix(path, "-/") {
		return nil
	}
	return fe.resolveAs(way, host, path).Settings.CORS
}

// isRead reports whether a request is for an object's bytes.
func isRead(method, path string) bool {
	namesObject := !strings.HasPrefix(path, "-/") || strings.HasPrefix(path, signedPrefix)
	return isGetOrHead(method) && namesObject
}

func isGetOrHead(method string) bool { return method == http.MethodGet || method == http.MethodHead }

func isCORSHeader(name string) bool { return strings.HasPrefix(name, "Access-Control-") }

func (a *ask) method() string {
	if a.head {
		return http.MethodHead
	}
	return http.MethodGet
}
