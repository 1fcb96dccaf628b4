// Package courier is the service that a workload's calls go to. It answers with an object
// from its bucket and that object's version, so a call can be checked just as a read is.
package courier

import (
	_ "embed"
	"strings"
)

// Module is courier.wat, assembled.
//
//go:embed courier.wasm
var Module string

// VersionHeader carries the version of the object that it read.
const VersionHeader = "Object-Version"

// Name is where the lab publishes it in a bucket.
func Name(bucket string) string { return bucket + "/tidewater-lab-courier.wasm" }

// Route is the path, without its first slash, that has it fetch an object.
func Route(object string) string {
	bucket, key, _ := strings.Cut(object, "/")
	return "-/run/" + Name(bucket) + "/" + key
}
