package catalog

import (
	"harborline.example/tidewater/internal/object"
)

// linkUnclaimed gives a name in object.LostFound to each staged file that nothing refers to, since a recovery may have given up the release that did.
func (s *step) linkUnclaimed() {
	var unclaimed []object.Version
	s.Ascend(staged, "", func(key string, references []byte) bool {
		name, v := splitNameKey(key)
		if decode[int](references) == 0 && name.Key() != object.AnswersKey {
			unclaimed = append(unclaimed, v)
		}
		return true
	})
	for _, v := range unclaimed {
		file, _ := get[object.Record](&s.View, records, numberKey(v))
		if !file.Upload.IsEncoded() {
			s.linkInLostFound(file, "")
		}
	}
}

// endUnclaimed ends the day of a staged version that is in no staging. From Format6 that takes the same proof as a lease's end.
func (s *step) endUnclaimed(name object.Name, v object.Version) {
	references, isStaged := get[int](&s.View, staged, nameKey(name, v))
	file, _ := get[object.Record](&s.View, records, numberKey(v))
	isInDoubt := s.Format >= Format6 && v < s.HistorySpan.From
	if isInDoubt && isStaged && references == 0 && !file.Upload.IsEncoded() && name.Key() != object.AnswersKey {
		s.linkInLostFound(file, "")
	}
	s.discard(name, v)
}

// linkInLostFound gives a file a name there. partOf is set for a part of a large version.
func (s *step) linkInLostFound(file object.Record, partOf object.StagingID) {
	link := s.linkTo(file, Command{Record: file})
	if partOf != "" {
		link.Name = link.Name.Printable()
	}
	link.Name = object.LostFoundName(string(link.Name), file.Version, file.Upload, partOf)
	link.Encoded = object.Encoded{}
	s.link(link, object.Record{}, object.Record{})
	s.chargeToLostFound(file)
	s.countLinks(object.LostFound, 1)
}
