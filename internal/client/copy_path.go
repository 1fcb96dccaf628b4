// Code generated from client/path.go. DO NOT EDIT.

package client

import (
	"net/url"
	"strings"
)

var keySpelling = strings.NewReplacer("%21", "!", "%27", "'", "%28", "(", "%29", ")", "%2A", "*", "+", "%2B", ";", "%3B")

// escapePath spells a key as boxes do. An origin may answer any other spelling differently, so that has versions of its own.
func escapePath(path string) string { return keySpelling.Replace((&url.URL{Path: path}).EscapedPath()) }
