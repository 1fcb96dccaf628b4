package generate

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/bench/workload"
)

// leastTrimmedBytes are left of an object that nobody reads, so that it is still a file to keep, repair and prefetch.
const leastTrimmedBytes = 16 << 10

// trim cuts each preloaded object off after the last byte that any read reaches. The reads stay as they were.
func (o Options) trim(w *workload.Workload) error {
	reach, err := o.reach(w.Sites)
	if err != nil {
		return err
	}
	for i, object := range w.Objects {
		w.Objects[i].Bytes = min(object.Bytes, max(leastTrimmedBytes, reach[object.Name]))
	}
	return nil
}

// reach finds how many of each name's first bytes cover all of its reads, whatever the sample.
func (o Options) reach(sites []workload.Site) (map[string]int64, error) {
	const wholeObject = 1<<63 - 1
	var mu sync.Mutex
	reach := map[string]int64{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, boxes := range racks(sites, o.Machines, false) {
		group.Go(func() error {
			share, err := o.Share(boxes)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for e := range share.Events {
				if e.Op != workload.Get {
					continue
				}
				end := int64(wholeObject)
				span, ranged := e.Range()
				if ranged {
					end = span.Last + 1
				}
				reach[e.Object] = max(reach[e.Object], end)
			}
			return nil
		})
	}
	return reach, group.Wait()
}

func totalBytes(objects []workload.Object) (bytes int64) {
	for _, object := range objects {
		bytes += object.Bytes
	}
	return bytes
}
