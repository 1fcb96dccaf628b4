package steer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A rider that skips its venue's resolver asks a box in another site. That box may answer for every venue,
// so it doesn't ask each of their boxes. It asks two of a site for the list that they give their own riders.

const (
	// wholeSite is the body of a KindRiderAddress that asks for the addresses of a site's ready boxes, by their names.
	wholeSite = "site"
	// informants is two, so that one which is stolen or has just died hides none of its site-mates.
	informants = 2
	// siteTimeout allows for the informant's own look.
	siteTimeout = 2 * askTimeout
	// maxSiteBytes bounds what is decoded of a list, with its names.
	maxSiteBytes = 2 * (1 + maxMates) * maxAddressBytes
)

// A siteList is what another site last said. It was up to maxAge old then, so it is repeated for only refreshAfter more.
type siteList struct {
	boxes []Box // never modified
	heard time.Time
}

// describeSite answers a question for the whole site.
func (d *Directory) describeSite() ([]byte, error) {
	addresses := map[roster.Box]Address{}
	for _, b := range d.Boxes() {
		if b.Site == d.cfg.Net.Self().Site {
			addresses[b.Name] = b.Address
		}
	}
	return cbor.Marshal(addresses)
}

// boxesOfOther lists another site's ready boxes. The caller must not modify the list.
func (d *Directory) boxesOfOther(site roster.Site) []Box {
	d.mu.Lock()
	known := d.otherSites[site]
	d.mu.Unlock()
	age := time.Since(known.heard)
	if age < refreshAfter/2 {
		return known.boxes
	}
	done := d.askingSites.DoChan(string(site), func() (any, error) {
		boxes := d.askSite(site)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.otherSites[site] = siteList{boxes: boxes, heard: time.Now()}
		return boxes, nil
	})
	if age < refreshAfter {
		return known.boxes
	}
	return (<-done).Val.([]Box)
}

func (d *Directory) askSite(site roster.Site) (boxes []Box) {
	ctx, cancel := context.WithTimeout(context.Background(), siteTimeout)
	defer cancel()
	var lists [informants]map[roster.Box]Address
	var asking sync.WaitGroup
	for i, box := range d.informantsOf(site) {
		asking.Go(func() {
			reply, err := d.cfg.Net.Call(ctx, box, peer.Message{Kind: peer.KindRiderAddress, Body: []byte(wholeSite)})
			if err == nil && len(reply.Body) <= maxSiteBytes {
				lists[i], _ = wire.Decode[map[roster.Box]Address](reply.Body) // each address is checked below
			}
		})
	}
	asking.Wait()
	for _, m := range d.cfg.Roster().In(site) {
		for _, i := range rand.Perm(len(lists)) {
			address, isListed := lists[i][m.Box]
			if isListed && address.check() == nil {
				boxes = append(boxes, boxAt(m, address.in(d.cfg.Roster().Venue(site))))
				break
			}
		}
	}
	rand.Shuffle(len(boxes), func(i, j int) { boxes[i], boxes[j] = boxes[j], boxes[i] })
	return boxes
}

// informantsOf draws the boxes of a site to ask, from those that are connected if it can.
func (d *Directory) informantsOf(site roster.Site) []roster.Box {
	var warm, cold []roster.Box
	members := d.cfg.Roster().In(site)
	for _, i := range rand.Perm(len(members)) {
		link := d.cfg.Net.Link(members[i].Box)
		switch {
		case link.Suspect || link.Aside: // not Slow, which all of a metered site's are
		case link.Warm:
			warm = append(warm, members[i].Box)
		default:
			cold = append(cold, members[i].Box)
		}
	}
	all := append(warm, cold...)
	return all[:min(len(all), informants)]
}
