//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"
)

// Only the accountant reads this bucket under load.
const (
	countedBucket = "counted"
	countedName   = countedBucket + "/menu"
)

// ridersAddress is one on the loopback that stands for a site's phones.
func (t *trial) ridersAddress(site string) net.IP {
	return net.IPv4(127, 9, byte(slices.Index(t.net.sites, site)), 1)
}

func (t *trial) giveRidersRanges(b *box) bool {
	return !slices.ContainsFunc(t.net.sites, func(site string) bool {
		riders := fmt.Sprint(t.ridersAddress(site).Mask(net.CIDRMask(24, 32)), "/24")
		return t.net.ask(b, "PATCH", "/v1/sites/"+site, map[string]any{"riders": []string{riders}}, nil) != 200
	})
}

// A traveller asks for the list of boxes from the address of some site's riders, at any box that is not behind another site's NAT.
func (t *trial) traveller(d dice) {
	op := &Op{Kind: "boxes", RiderOf: pick(d, t.net.sites)}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: t.ridersAddress(op.RiderOf)}}
	client := &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	inReach := t.net.where(func(b *box) bool { return b.Site == op.RiderOf || !slices.Contains(t.hiddenSites, b.Site) })
	t.listBoxes(op, t.anyBox(d, inReach), client)
}

// listBoxes records which boxes one says are ready.
func (t *trial) listBoxes(op *Op, b *box, client *http.Client) {
	t.briefly(func() {
		var list struct{ Boxes []struct{ Name string } }
		t.begin(op, b)
		if response, err := client.Get(b.URL + "/-/boxes"); err == nil {
			op.Status = response.StatusCode
			json.NewDecoder(response.Body).Decode(&list)
			response.Body.Close()
		}
		op.T1 = t.rec.now()
		for _, named := range list.Boxes {
			op.Boxes = append(op.Boxes, named.Name)
		}
		t.rec.write(line{Op: op})
	})
}

// An accountant asks top before and after a few reads.
func (t *trial) accountant(d dice) {
	const countedIn = 300 * time.Millisecond // a box counts a read after it has answered
	var before, after struct {
		Silent []string
		Total  struct{ Reads int }
	}
	op := &Op{Kind: "top", Name: countedBucket}
	b := t.writerBox(d)
	t.begin(op, b)
	time.Sleep(countedIn)
	if t.net.ask(b, "GET", "/v1/top?bucket="+countedBucket, nil, &before) != 200 {
		return
	}
	for range 1 + d.IntN(20) {
		read := t.do(&Op{Kind: "get", Name: countedName, S3: d.chance(0.2)}, t.readerBox(d), extras{})
		if read.Status == 0 && read.T1-read.T0 > 1 {
			return // it may yet be served
		} else if read.hasBytes() {
			op.Reads++
		}
	}
	time.Sleep(countedIn)
	op.Status = t.net.ask(b, "GET", "/v1/top?bucket="+countedBucket, nil, &after)
	op.T1 = t.rec.now()
	op.Counted = after.Total.Reads - before.Total.Reads
	op.Boxes = append(before.Silent, after.Silent...)
	if op.Status == 200 {
		t.rec.write(line{Op: op})
	}
}
