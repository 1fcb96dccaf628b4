package judge

// findParts gives each part of a large write its outcome. The floor's rules then hold the part to
// all that they would hold a file to, and the write is in reach where all its parts are.
func (j *judge) findParts() {
	j.parts = map[*Write][]*Write{}
	for i := range j.Writes {
		part := &j.Writes[i]
		if part.PartOf == 0 {
			continue
		}
		whole := &j.Writes[part.PartOf-1]
		j.parts[whole] = append(j.parts[whole], part)
		part.Box = whole.Box
		part.Span = whole.Span
		part.Status = whole.Status
		part.Unsent = whole.Unsent
		part.Version = whole.Version
	}
}
