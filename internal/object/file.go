package object

// HasFile reports whether a record has bytes of its own, even none, and so floor copies. A deletion
// has not, nor has a release's link or a large version.
func (r *Record) HasFile() bool {
	return !r.Deleted && r.Stored == 0 && r.Upload != UploadID{} && !r.IsLarge()
}
