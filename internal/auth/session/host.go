package session

import "harborline.example/tidewater/internal/object"

// hostKey is that of the pair that says since when the cookie's host name has stood for its bucket. No name has it.
// It bears on every read, so it has no cells and is never folded: any folder that shared its cell could hold back a whole site.
const hostKey = "####"

// NoteHost records the position at which the host name was given to the bucket that the client is about to see, or was freed.
func (v *Versions) NoteHost(since object.Version) { v.noteKey(hostKey, since) }

// Host is the highest position that was given to NoteHost, or zero.
func (j *Jar) Host() object.Version {
	since := max(j.Shown.split().pairAt(hostKey), j.whole.split().pairAt(hostKey))
	for _, p := range j.parts {
		since = max(since, p.value.split().pairAt(hostKey))
	}
	return since
}
