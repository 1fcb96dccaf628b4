package rules

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// maxHops is the longest chain of redirects that browsers follow.
const maxHops = 20

// checkLoops follows each rule from an example of its path, as a browser would.
func (r *Rules) checkLoops(hosts []string) error {
	for _, start := range r.redirects.rules {
		host, path := start.path.example()
		if !r.comesToRest(host, path, append([]string{host}, hosts...)) {
			return start.line.refuse(fmt.Errorf("this leads into a loop, or a chain of more than %d redirects", maxHops))
		}
	}
	return nil
}

func (r *Rules) comesToRest(host, path string, hosts []string) bool {
	for range maxHops + 1 {
		route := r.RouteAt(host, path)
		if route.Status == 0 || route.ServesFile() {
			return true
		}
		next, err := url.Parse(route.Host + route.Path)
		if err != nil {
			return true
		}
		if route.Host != "" {
			host = object.CanonicalHost(next.Hostname())
		}
		path = next.ResolveReference(next).Path // without its dot segments
		if !slices.Contains(hosts, host) || strings.HasPrefix(path, "/-/") {
			return true
		}
		if len(path) > maxLineBytes {
			return false // only a loop makes it grow so
		}
	}
	return false
}
