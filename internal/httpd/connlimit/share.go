package connlimit

const (
	// ownBytes of a box's memory are set aside for its own work before riders get half of the rest.
	ownBytes = 128 << 20
	// leastBytes keeps the HTTP and S3 ports of use on the smallest box.
	leastBytes = 32 << 20
)

// Shares are the room of a box's ports, which is the most that strangers can take.
type Shares struct {
	Web, S3 Limits
	// Minor is for each of the admin port and the one that redirects to HTTPS.
	Minor Limits
}

// Share divides a box's memory, and the files that it may open. It leaves over a tenth of those for other boxes and the disk.
func Share(memoryBytes int64, files int) Shares {
	return Shares{
		Web:   Limits{Connections: files / 4 * 3, Bytes: max((memoryBytes-ownBytes)/2, leastBytes)},
		S3:    Limits{Connections: files / 10, Bytes: max(memoryBytes/16, leastBytes)},
		Minor: Limits{Connections: min(files/64, 256), Bytes: 8 << 20},
	}
}
