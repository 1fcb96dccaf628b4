package workload

import "slices"

// voterSites is how many sites need a trusted box for a ledger to spread all of its voters.
const voterSites = 5

// chooseTrusted lists the few boxes that an operator would trust to take publishes: those that the workload
// publishes through, and enough others for five voters, in different sites if there are so many.
func (w *Workload) chooseTrusted(putThrough, killed map[string]bool) (boxes []string) {
	trusted := map[string]bool{}
	sites := map[string]bool{}
	trust := func(site Site, index int) {
		trusted[site.Box(index)] = true
		sites[site.Name] = true
	}
	trust(w.Sites[0], 0) // it founds the network
	preloads := map[string]bool{}
	for _, object := range w.Objects {
		preloads[object.Site] = true
	}
	for _, site := range w.Sites {
		for i := range site.Boxes {
			// A publisher that finds its box dead tries the site's next.
			for j, tried := 0, putThrough[site.Box(i)]; tried && j < site.Boxes; j++ {
				trust(site, (i+j)%site.Boxes)
				tried = killed[site.Box((i+j)%site.Boxes)]
			}
		}
		if preloads[site.Name] && !sites[site.Name] {
			trust(site, 0)
		}
	}
	for _, site := range w.Sites {
		if len(sites) < voterSites && !sites[site.Name] {
			trust(site, 0)
		}
	}
	for i := range voterSites {
		for _, site := range w.Sites {
			if len(trusted) < voterSites && i < site.Boxes {
				trust(site, i)
			}
		}
	}
	for _, site := range w.Sites {
		boxes = append(boxes, slices.DeleteFunc(site.BoxNames(), func(box string) bool { return !trusted[box] })...)
	}
	return boxes
}
