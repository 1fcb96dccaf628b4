package session

import (
	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// PrivateNames stands for all of a bucket's private names that a service has used on the client's behalf. No object has it, since names are UTF-8.
func PrivateNames(bucket string) object.Name { return object.Name(bucket + "/\xfb/\xfb") }

// BoundPrivate narrows a query for a private name to what would not take the client back from a service's answer.
func (j *Jar) BoundPrivate(q *api.Query) {
	name := q.Name
	q.Name = PrivateNames(name.Bucket())
	j.Bound(q)
	q.Name = name
}
