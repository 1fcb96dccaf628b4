package store

// An upload may have several files at a start. One is the copy, and the others, its twins, stay until one has hashed right.

// succeed makes a file the replacement of another, which may be nil.
func (c *file) succeed(old *file) {
	if old != nil {
		c.label = old.label
		c.twin.Store(old.twin.Load())
	}
}

// removeTwins needs the upload's stripe.
func (f *Floor) removeTwins(c *file) error {
	for twin := c.twin.Load(); twin != nil; twin = c.twin.Load() {
		if err := f.unlink(twin); err != nil {
			return err
		}
		c.twin.Store(twin.twin.Load())
	}
	return nil
}

// chooseAmongTwins follows the hashing of a copy. If that was good its twins go. If not, a twin
// that has yet to fail takes its place, and that is reported.
func (f *Floor) chooseAmongTwins(c *file, isGood bool) (replaced bool) {
	defer f.lockStripe(c.label.Upload)()
	if f.find(c.label.Upload) != c {
		return false
	}
	if isGood {
		_ = f.removeTwins(c) // the next hashing tries again
		return false
	}
	for before := c; c.condemned() && before.twin.Load() != nil; before = before.twin.Load() {
		if twin := before.twin.Load(); !twin.condemned() {
			before.twin.Store(twin.twin.Load())
			twin.twin.Store(c)
			f.set(c.label.Upload, twin)
			return true
		}
	}
	return false
}
