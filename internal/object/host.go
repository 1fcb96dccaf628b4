package object

import (
	"slices"
	"strings"
)

const (
	// maxHostBytes is the longest name that DNS allows.
	maxHostBytes = 253
	// maxHosts keeps a bucket's settings small, since every box holds them in memory.
	maxHosts = 32
)

// CanonicalHost is the one spelling of a host name that settings hold: in lower case, and without the final dot.
func CanonicalHost(host string) string { return strings.ToLower(strings.TrimSuffix(host, ".")) }

// canonicalHosts drops empty and repeated names, and gives nil if none is left.
func canonicalHosts(hosts []string) []string {
	var canonical []string
	for _, host := range hosts {
		if host != "" {
			canonical = append(canonical, CanonicalHost(host))
		}
	}
	slices.Sort(canonical)
	return slices.Compact(canonical)
}

func checkHosts(hosts []string) error {
	if len(hosts) > maxHosts {
		return Refuse(Malformed, "a bucket may have at most %d host names", maxHosts)
	}
	for _, host := range hosts {
		if !IsHostName(host) {
			return Refuse(Malformed, "a host is a DNS name such as app.example.com, with no scheme or port, and %q is not", host)
		}
	}
	return nil
}

// IsHostName reports whether a bucket could be given host. It excludes addresses, by which every bucket must stay within reach.
func IsHostName(host string) bool {
	for label := range strings.SplitSeq(host, ".") {
		if label == "" || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return false
		}
	}
	return len(host) <= maxHostBytes && strings.Trim(host, "0123456789.") != ""
}
