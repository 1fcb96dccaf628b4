package frames

// Truncate drops the frame at a place, and all after it. Even after an error, the next Append takes that place.
func (f *File) Truncate(from Place) error {
	f.size = from.Offset
	f.reserved = 0
	return f.file.Truncate(f.size)
}
