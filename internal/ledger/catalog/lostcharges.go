package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A staged file keeps its name when a link in object.LostFound comes to lead to it. From Format6 it counts
// toward that bucket, and not its own, so that an upload which an election has broken leaves room to be sent again.

// lostCharges has a row for each such file: version → present.
const lostCharges tables.Table = 'L'

// chargedBucket is the bucket whose usage a record counts toward.
func (s *step) chargedBucket(r *object.Record) string {
	if r.Staged && s.isChargedToLostFound(r.Version) {
		return object.LostFound
	}
	return r.Name.Bucket()
}

func (s *step) isChargedToLostFound(v object.Version) bool {
	return s.Format >= Format6 && s.Get(lostCharges, numberKey(v)) != nil
}

// chargeToLostFound follows the linking of a file that nothing else will refer to. What came from an origin can make way, and stays as it is.
func (s *step) chargeToLostFound(file object.Record) {
	if s.Format >= Format6 && file.Origin == nil {
		s.count(file, -1)
		s.Put(lostCharges, numberKey(file.Version), []byte(present))
		s.count(file, +1)
	}
}

// chargeToOwnBucket undoes that, if it was done, before a file is erased or is given another use.
func (s *step) chargeToOwnBucket(v object.Version) {
	if s.isChargedToLostFound(v) {
		file := s.recordRow(v)
		s.count(file, -1)
		s.Delete(lostCharges, numberKey(v))
		s.count(file, +1)
	}
}
