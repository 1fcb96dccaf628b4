// Package steer tells riders which boxes to use: as a list for clients that fail over by themselves, and by DNS for
// all the others. Both come from one look at the boxes nearby, which is taken only while somebody is asking.
package steer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A box's word that it is ready is renewed after refreshAfter, and never repeated after maxAge.
	refreshAfter = time.Second
	maxAge       = 2 * time.Second
	// That no box is ready is never repeated to a later asker. lookEvery then keeps a crowd from causing one look after another.
	lookEvery = 100 * time.Millisecond
	// askTimeout is several of the longest round trips. A box that is slower than this is no place to send a rider.
	askTimeout = 600 * time.Millisecond
	// These bound a look, whatever the network's size. Each takes a new sample, so all of a stadium's boxes get riders.
	maxMates       = 32
	maxOthers      = 24
	maxInOtherSite = 8
)

// A Box is one that has lately said that it is ready.
type Box struct {
	Name roster.Box  `json:"name"`
	Site roster.Site `json:"site"`
	Address
	// hostName is the Address's. The rest are as the roster has them.
	hostName              string
	isHidden, isBehindNAT bool
	publicIP              netip.Addr
}

func boxAt(m roster.Member, a Address) Box {
	return Box{Name: m.Box, Site: m.Site, Address: a, hostName: a.Host(), isHidden: m.Hidden(), isBehindNAT: m.IsBehindNAT(), publicIP: m.PublicIP()}
}

// Config is what one box knows for itself.
type Config struct {
	Net     peer.Network
	Roster  func() *roster.Roster
	Address func() Address
	Ready   func() bool
}

// A Directory knows which boxes nearby are ready.
type Directory struct {
	cfg         Config
	looking     singleflight.Group
	asking      singleflight.Group // by box
	askingSites singleflight.Group

	mu    sync.Mutex
	boxes []Box     // never modified
	asked time.Time // when the look that found them began

	otherSites map[roster.Site]siteList
	lastAtlas  *atlas
}

// New makes a Directory, and registers its handler.
func New(cfg Config) *Directory {
	d := &Directory{cfg: cfg, otherSites: map[roster.Site]siteList{}}
	cfg.Net.Handle(peer.KindRiderAddress, func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
		if string(m.Body) == wholeSite {
			return d.describeSite()
		}
		if !cfg.Ready() {
			return nil, object.Refuse(object.NotNow, "this box is not ready")
		}
		return cbor.Marshal(cfg.Address())
	})
	return d
}

// self is this box, whether or not it is ready.
func (d *Directory) self() Box { return boxAt(d.selfInRoster(), d.cfg.Address()) }

func (d *Directory) selfInRoster() roster.Member {
	listed, isListed := d.cfg.Roster().Lookup(d.cfg.Net.Self().Box)
	if !isListed {
		return d.cfg.Net.Self()
	}
	return listed
}

// Boxes lists ready boxes: this site's, and then the nearest sites'. The caller must not modify the list.
// The first call after a quiet spell waits for the boxes to answer, and so does any that would find none.
func (d *Directory) Boxes() []Box {
	called := time.Now()
	for {
		boxes, asked := d.latest()
		age := called.Sub(asked)
		if age <= 0 || len(boxes) > 0 && age < refreshAfter {
			return boxes
		}
		done := d.looking.DoChan("", d.look)
		if len(boxes) > 0 && age < maxAge {
			return boxes
		}
		<-done
	}
}

// Owns reports whether a host name is that of a listed box.
func (d *Directory) Owns(host string) bool {
	return slices.ContainsFunc(d.Boxes(), func(b Box) bool { return b.hostName == host })
}

// Named finds the ready box whose URL has a host name. If the name's first label is a box's name, then only that box
// can have it, so that no other can draw its riders. That box is found anywhere, and any other only if it is nearby.
func (d *Directory) Named(host string) (Box, bool) {
	label, _, _ := strings.Cut(host, ".")
	owner, isOwned := d.cfg.Roster().Lookup(roster.Box(label))
	for _, b := range d.Boxes() {
		if b.hostName == host && (!isOwned || b.Name == owner.Box) {
			return b, true
		}
	}
	if !isOwned || d.cfg.Net.Link(owner.Box).Suspect {
		return Box{}, false
	}
	// The client may have had the name from another box's sample.
	answer, err, _ := d.asking.Do(label, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		return d.ask(ctx, owner.Box)
	})
	b := boxAt(owner, answer.(Address))
	if err == nil {
		d.addSiteMate(b)
	}
	if err != nil || b.hostName != host {
		return Box{}, false
	}
	return b, true
}

// addSiteMate lists a box of this site that has become ready since the last look. Whoever has its name must find it in the list too.
func (d *Directory) addSiteMate(b Box) {
	site := d.cfg.Net.Self().Site
	if b.Site != site || len(d.cfg.Roster().In(site)) > 1+maxMates { // then the list is only a sample
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.ContainsFunc(d.boxes, func(listed Box) bool { return listed.Name == b.Name }) {
		d.boxes = slices.Concat([]Box{b}, d.boxes)
	}
}

func (d *Directory) latest() (boxes []Box, asked time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.boxes, d.asked
}

func (d *Directory) look() (any, error) {
	_, last := d.latest()
	time.Sleep(time.Until(last.Add(lookEvery)))
	began := time.Now()
	members := d.choose()
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	boxes := make([]Box, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			address, err := d.ask(ctx, m.Box)
			if err == nil {
				boxes[i] = boxAt(m, address)
			}
		})
	}
	asking.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.boxes = slices.DeleteFunc(boxes, func(b Box) bool { return b.URL == "" })
	d.asked = began
	return nil, nil
}

// ask gives a box's address, if it says that it is ready.
func (d *Directory) ask(ctx context.Context, box roster.Box) (Address, error) {
	reply, err := d.cfg.Net.Call(ctx, box, peer.Message{Kind: peer.KindRiderAddress})
	if err != nil {
		return Address{}, err
	}
	if len(reply.Body) > maxAddressBytes {
		return Address{}, fmt.Errorf("the address of %s has %d bytes", box, len(reply.Body))
	}
	address, err := wire.Decode[Address](reply.Body)
	if err != nil {
		return Address{}, fmt.Errorf("decode the address of %s: %v", box, err)
	}
	listed, _ := d.cfg.Roster().Lookup(box)
	return address.in(d.cfg.Roster().Venue(listed.Site)), address.check()
}

// choose picks the boxes to ask, nearest first.
func (d *Directory) choose() []roster.Member {
	self := d.selfInRoster()
	var others []roster.Member
	for _, n := range d.cfg.Net.Neighbours() {
		if len(others) == maxOthers {
			break
		}
		others = append(others, d.sample(n.Site, min(maxInOtherSite, maxOthers-len(others)))...)
	}
	return slices.Concat([]roster.Member{self}, d.sample(self.Site, maxMates), others)
}

// sample takes only boxes that are connected, and neither suspected nor slow, so a look neither dials nor waits for the known dead.
// A box behind another site's NAT is of no use to riders here.
func (d *Directory) sample(site roster.Site, most int) []roster.Member {
	members := slices.DeleteFunc(slices.Clone(d.cfg.Roster().In(site)), func(m roster.Member) bool {
		link := d.cfg.Net.Link(m.Box)
		isShutIn := m.Site != d.cfg.Net.Self().Site && m.Hidden()
		return m.Box == d.cfg.Net.Self().Box || isShutIn || !link.Warm || link.Unfit()
	})
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(len(members), most)]
}
