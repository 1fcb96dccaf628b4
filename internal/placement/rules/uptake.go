package rules

// One read of a feed or a stream nearly always foretells the next. One read of a page that happens
// to have been rewritten foretells little, and the two look alike. So a box keeps the record of the
// versions that its Credits would have ordered, and of how many were read.

const (
	// An order opens at openChance that its next version is read, and lapses below keepChance. A
	// version that is pushed costs about a third of the messages of one that is fetched.
	openChance = 0.3
	keepChance = 0.12
	// priorVersions is how many versions of a series' own record weigh as much as what is expected
	// of it. From no expectation at all, the third read in a row opens an order.
	priorVersions = 3
	// A series' record goes back about seriesVersions, and the box's about boxVersions.
	seriesVersions = 8
	boxVersions    = 256
)

// An Uptake counts versions that were published while a Credit stood, and the reads of them. It
// learns whether or not they were ordered. The zero value has seen none.
type Uptake struct{ published, read float64 }

// Publish counts a version, in the record of its series and in the box's if that is not nil.
func (u *Uptake) Publish(box *Uptake) {
	u.age(seriesVersions)
	if box != nil {
		box.age(boxVersions)
	}
}

func (u *Uptake) age(memory float64) {
	u.published = u.published*(1-1/memory) + 1
	u.read *= 1 - 1/memory
}

// Read counts the first read of a version that Publish has counted.
func (u *Uptake) Read(box *Uptake) {
	u.read++
	if box != nil {
		box.read++
	}
}

// Chance is how likely the next version is to be read, given what is expected with no record.
func (u *Uptake) Chance(expected float64) float64 {
	return min(1, (u.read+priorVersions*expected)/(u.published+priorVersions))
}

// IsLikelyEnough reports whether a series' versions are worth sending, given whether they are sent
// already.
func IsLikelyEnough(chance float64, isOrdered bool) bool {
	return chance >= openChance || isOrdered && chance >= keepChance
}
