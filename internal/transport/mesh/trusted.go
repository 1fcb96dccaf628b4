package mesh

// trustedRoom is the further connections that a trusted box may keep, about 7 MB. It keeps calling the other trusted holders and
// the holders of what it publishes, and among thousands those are outside its plan and more than an ordinary box has room for.
func (m *Mesh) trustedRoom() int {
	if !m.cfg.Self.Trusted {
		return 0
	}
	return 2 * m.cfg.WarmBoxes / 3
}
