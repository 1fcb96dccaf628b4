package dev

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
)

const (
	insideSite = 2 * time.Millisecond
	nearestRTT = 5 * time.Millisecond
	widestRTT  = 80 * time.Millisecond

	// maxBoxes is about what the ports set aside for networks on one machine allow.
	maxBoxes = 4000
)

// A Shape is the size of a network.
type Shape struct {
	Sites int `json:"sites"`
	// Boxes is for each site, and DiskMB for each box.
	Boxes  int   `json:"boxes"`
	DiskMB int64 `json:"disk_mb"`
	// Trusted is how many of each site's boxes are. Zero is all.
	Trusted int `json:"trusted,omitempty"`
	// TrustedSites is how many sites have any. Zero is all.
	TrustedSites int `json:"trusted_sites,omitempty"`
}

// DefaultShape has a site for each of the ledger's five voters, and a site-mate for each box.
func DefaultShape() Shape { return Shape{Sites: 5, Boxes: 2, DiskMB: 1000} }

// settle fills in what was not asked for, and remembers the result in dir.
func (s Shape) settle(dir string) (Shape, error) {
	file := filepath.Join(dir, "shape.json")
	var last Shape
	if err := readJSON(file, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	usual := DefaultShape()
	s = Shape{
		Sites:        cmp.Or(s.Sites, last.Sites, usual.Sites),
		Boxes:        cmp.Or(s.Boxes, last.Boxes, usual.Boxes),
		DiskMB:       cmp.Or(s.DiskMB, last.DiskMB, usual.DiskMB),
		Trusted:      cmp.Or(s.Trusted, last.Trusted),
		TrustedSites: cmp.Or(s.TrustedSites, last.TrustedSites),
	}
	switch {
	case s.Sites > maxBoxes || s.Boxes > maxBoxes || s.Sites*s.Boxes > maxBoxes:
		return s, fmt.Errorf("one machine can run at most %d boxes; lower --sites or --boxes", maxBoxes)
	case s.Sites < 2 || s.Sites*s.Boxes < 3:
		return s, errors.New("a version is saved on 3 boxes in 2 sites, so a network needs at least that; raise --sites or --boxes")
	case last.Sites != 0 && (s.Trusted != last.Trusted || s.TrustedSites != last.TrustedSites):
		return s, fmt.Errorf("the boxes in %s keep the roles with which they joined; leave out --trusted and --trusted-sites, or choose another --dir", dir)
	case s.Sites < last.Sites || s.Boxes < last.Boxes:
		return s, fmt.Errorf("%s has %d sites of %d boxes, and leaving some out could lose what they hold; ask for at least as many, or choose another --dir", dir, last.Sites, last.Boxes)
	}
	return s, writeJSON(file, s)
}

// topology stands the sites along a railway, s0 at the terminus. Stops get farther apart on
// the way out of town, so that even a small network has both near and far neighbours.
// Nothing is capped.
func (s Shape) topology() links.Topology {
	last := float64(s.Sites - 1)
	stretch := 1.0
	if s.Sites > 2 { // such that the first two stops are nearestRTT apart
		stretch = max(1, math.Log(float64(widestRTT/nearestRTT))/math.Log(last))
	}
	var t links.Topology
	along := map[string]time.Duration{}
	for i := range s.Sites {
		site := links.Site{Name: fmt.Sprintf("s%d", i)}
		for j := range s.Boxes {
			site.Boxes = append(site.Boxes, fmt.Sprintf("%s-%d", site.Name, j))
		}
		t.Sites = append(t.Sites, site)
		along[site.Name] = time.Duration(float64(widestRTT) * math.Pow(float64(i)/last, stretch))
	}
	t.RTT = func(a, b string) time.Duration {
		if a == b {
			return insideSite
		}
		return max(nearestRTT, (along[a] - along[b]).Abs())
	}
	return t
}

// trusts reports whether a box of the topology is among the first Trusted of one of the first TrustedSites.
func (s Shape) trusts(box string) bool {
	siteNumber, boxNumber, _ := strings.Cut(strings.TrimPrefix(box, "s"), "-")
	site, _ := strconv.Atoi(siteNumber)
	index, _ := strconv.Atoi(boxNumber)
	inTrustedSite := s.TrustedSites == 0 || site < s.TrustedSites
	return inTrustedSite && (s.Trusted == 0 || index < s.Trusted)
}
