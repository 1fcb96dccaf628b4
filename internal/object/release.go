package object

// MaxReleaseFiles keeps a release within one entry of the ledger, at up to three bytes for each file.
const MaxReleaseFiles = 20_000

// A File is one name of a release, as its publisher describes it.
type File struct {
	Key   string `json:"key"`
	Bytes int64  `json:"bytes"`
	// Root is the Root of the file's Sums, in hexadecimal.
	Root         string `json:"root"`
	CacheControl string `json:"cache_control,omitempty"`
}
