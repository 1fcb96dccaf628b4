package world

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	floorCopies = 3
	poolBytes   = 64 << 20
	// Most objects are small. One in largeOneIn has several chunks.
	smallestBytes   = 1 << 10
	smallBytes      = 16 << 10
	largeOneIn      = 50
	largeBytes      = 300 << 10
	meanObjectBytes = 12 << 10 // on a disk, in whole blocks
)

// A named object is one name, and the versions of it that have been acknowledged. promises.mu guards those.
type named struct {
	name     object.Name
	versions []acknowledged // oldest first
}

type acknowledged struct {
	version object.Version
	upload  object.UploadID
	at      time.Time
}

func newObjects(count int) []*named {
	objects := make([]*named, count)
	for i := range objects {
		objects[i] = &named{name: object.Name(fmt.Sprintf("town/%07d", i))}
	}
	return objects
}

// popular draws from Zipf's law with an exponent of about one.
func popular(random *rand.Rand, objects []*named) *named {
	return objects[int(math.Pow(float64(len(objects)), random.Float64()))-1]
}

// A pool is random bytes, of which every version is a slice.
type pool []byte

// A content is a place in the pool.
type content struct{ offset, size int64 }

// label goes in a version's content type, so that its record says what its bytes must be.
func (c content) label() string { return strconv.FormatInt(c.offset, 10) }

func newPool() pool {
	p := make(pool, poolBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p) // can't fail
	return p
}

func (pool) draw(random *rand.Rand) content {
	size := int64(smallestBytes * math.Pow(smallBytes/smallestBytes, random.Float64()))
	if random.IntN(largeOneIn) == 0 {
		size = object.ChunkBytes + random.Int64N(largeBytes-object.ChunkBytes)
	}
	return content{offset: random.Int64N(poolBytes - size), size: size}
}

func (p pool) at(c content) []byte { return p[c.offset : c.offset+c.size] }

// of is the bytes that a record describes.
func (p pool) of(rec object.Record) []byte {
	offset, _ := strconv.ParseInt(rec.ContentType, 10, 64) // a wrong label gives wrong bytes, which is reported
	return p.at(content{offset: offset, size: rec.Size})
}
