package reply

import (
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// MinVersion reads the value of a Tidewater-Min-Version header. An empty one asks for nothing.
func MinVersion(header string) (object.Version, error) {
	if header == "" {
		return 0, nil
	}
	v, err := strconv.ParseUint(header, 10, 64)
	if err != nil {
		return 0, object.Refuse(object.Malformed, "%s must be a version number, not %q", HeaderMinVersion, header)
	}
	return object.Version(v), nil
}
