package web

import (
	"errors"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// lentFiles is what a read has learnt of names ahead of the catalogue, from records that a trusted box lent to this one.
// A path is resolved by these too, so it leads where it would at a box that has caught up.
type lentFiles map[object.Name]site.File

// learn takes the failure of a read's target, and reports whether that shows a name to have come or gone.
func (lent *lentFiles) learn(a *ask, err error) bool {
	var f site.File
	if published, ok := errors.AsType[*api.PublishedError](err); ok {
		f = site.File{Name: published.Name, Exists: true}
	} else if deletion := laterDeletion(a, err); deletion != 0 {
		f = site.File{Name: a.target.Name, Version: deletion, IsDeleted: true}
	} else {
		return false
	}
	if *lent == nil {
		*lent = lentFiles{}
	}
	(*lent)[f.Name] = f
	return true
}

// laterDeletion is the version of a deletion that was met in place of a site's file, or zero. An origin's deletions are never lent.
func laterDeletion(a *ask, err error) object.Version {
	isFile := a.target.IsFile() || a.target.Kind == site.Slash
	if !isNotFound(err) || !isFile || a.site.Bucket == "" || a.site.HasOrigin {
		return 0
	}
	if refusal := object.AsRefusal(err); refusal.Stale && refusal.Version > a.target.Version {
		return refusal.Version
	}
	return 0
}
