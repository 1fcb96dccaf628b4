package api

import "harborline.example/tidewater/internal/object"

// A ListFunc is Catalog.List.
type ListFunc func(prefix, after string, limit int) []object.Record

// ListVisible lists as if the hidden buckets were empty. Were their records to use up the limit, the length of
// a page would tell how many of them sort after a name of the caller's choice, and so spell out their keys.
func ListVisible(list ListFunc, prefix, after string, limit int, visible func(bucket string) bool) []object.Record {
	var page []object.Record
	for len(page) < limit {
		next := list(prefix, after, 1)
		if len(next) == 0 {
			break
		}
		bucket := next[0].Name.Bucket()
		if visible(bucket) {
			records := list(longer(prefix, bucket+"/"), after, limit-len(page))
			// Again, since a box hears that a bucket is private no later than of the secrets in it.
			if visible(bucket) {
				page = append(page, records...)
			}
		}
		after = bucket + "/\xff" // past every key, since no UTF-8 has that byte
	}
	return page
}

// longer is the narrower of two prefixes of one name.
func longer(a, b string) string {
	if len(a) > len(b) {
		return a
	}
	return b
}
