// Package site says what a path at a host name leads to: a file, a page by its clean URL, a redirect, a fallback, or nothing.
// It is pure: a site's settings and what the catalogue has of a few names go in, and a Target comes out.
package site

import (
	"strings"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

// A Site is what a host name stands for. At one that is no bucket's, paths begin with a bucket, and only Host and Since are set.
type Site struct {
	Host, Bucket string
	// Index is the document that stands for a folder, and Fallback the key that stands for a missing page, if any.
	Index, Fallback string
	HasOrigin       bool
	// Release is nil if the site has had none.
	Release *Release
	// Since is the site's one number: the position at which its host name, rules, index or fallback last changed.
	// A box that has yet to reach it may lead any path elsewhere, so it refuses a client that has been shown it.
	Since object.Version
}

// A Release is what one deploy or rollback made of a site. It never changes.
type Release struct {
	Number object.Version
	// Rules are nil if it has none.
	Rules           *rules.Rules
	HasNotFoundPage bool
	// Has reports whether a staged version is its file for a name. Few reads need that.
	Has func(name object.Name, stored object.Version) bool
}

// A File is what the catalogue has of a name.
type File struct {
	Name   object.Name
	Exists bool
	// Version is the newest, which may be a deletion. For a name with no record, it is at or above any deletion that was forgotten.
	Version   object.Version
	IsDeleted bool
	// Stored is as in object.Record.
	Stored object.Version
	// IsPulled is set if it came from the bucket's origin.
	IsPulled bool
}

// Name turns a path, without its first slash, into an object's name.
func (s Site) Name(path string) string {
	if s.Bucket == "" {
		return path
	}
	return s.Bucket + "/" + path
}

// IsFolder reports whether a path stands for an index document.
func (s *Site) IsFolder(path string) bool {
	return s.Bucket != "" && (path == "" || strings.HasSuffix(path, "/"))
}

// Document is a path's own name: Name, or a folder's index document.
func (s *Site) Document(path string) object.Name {
	if s.IsFolder(path) {
		return object.Name(s.Bucket + "/" + path + s.Index)
	}
	return object.Name(s.Name(path))
}

// Rules are nil if the site has none.
func (s *Site) Rules() *rules.Rules {
	if s.Release == nil {
		return nil
	}
	return s.Release.Rules
}

// Route applies _redirects to a path.
func (s *Site) Route(path string) rules.Route {
	if s.Rules() == nil {
		return rules.Route{}
	}
	return s.Rules().RouteAt(s.Host, "/"+path)
}

// isDropped reports whether a file is one that the present release has left out. It can still be read for a day.
func (s *Site) isDropped(f File) bool {
	if f.Stored == 0 || s.Release == nil || f.Version >= s.Release.Number {
		return false
	}
	return !s.Release.Has(f.Name, f.Stored)
}
