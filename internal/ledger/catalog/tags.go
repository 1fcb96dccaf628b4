package catalog

import "harborline.example/tidewater/internal/object"

// dropTags deletes the tags that were given to a version after its publish, and the date of its last copy. Most networks have none, and are spared the hash of the name.
func (s *step) dropTags(r *object.Record) {
	if s.lacksTags {
		return
	}
	s.lacksTags = true
	s.AscendPrefix(settings, object.TagsPrefix, object.TagsPrefix, func(string, []byte) bool {
		s.lacksTags = false
		return false
	})
	s.Delete(settings, r.TagsKey())
	s.Delete(settings, copiedKey(r))
}
