package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// MaxSteered is how many of the names that it answers for a box reports.
const MaxSteered = 64

// findWrongCertificates tests each name that some box answers DNS for. That box passes over the
// boxes that lack the name's certificate, unless it has no other to give.
func (d *diagnosing) findWrongCertificates() {
	servers := map[string][]Box{}
	for _, b := range d.View.Boxes {
		if b.Health == nil {
			continue
		}
		for _, host := range b.Health.Steered[:min(len(b.Health.Steered), MaxSteered)] {
			if object.IsHostName(host) {
				servers[host] = append(servers[host], b)
			}
		}
	}
	var wrong, passed certificateFault
	for _, host := range slices.Sorted(maps.Keys(servers)) {
		lacking, isMisleading := d.lackingCertificate(host, servers[host])
		if isMisleading {
			wrong.add(host, lacking)
		} else {
			passed.add(host, lacking)
		}
	}
	for _, b := range d.View.Boxes {
		if b.Health != nil && isSteered(b.Health.Host, servers) && b.Health.Certified.RulesOut(b.Health.Host) {
			wrong.add(b.Health.Host, []roster.Box{b.Name})
		}
	}
	d.reportCertificates(wrongCertificate, wrong, "DNS sends riders to %s with no valid certificate for %s", "Their browsers show an error.")
	d.reportCertificates(passedOver, passed, "DNS passes over %s with no valid certificate for %s", "Riders are sent to other boxes, while any nearby is ready.")
	d.findExpiredCertificates(func(box roster.Box) bool { return wrong.boxes[box] || passed.boxes[box] })
}

// findExpiredCertificates goes by each box's own word, whatever DNS leads riders to it. It leaves out the boxes that have been reported.
func (d *diagnosing) findExpiredCertificates(isReported func(roster.Box) bool) {
	var boxes []roster.Box
	var said string
	for _, b := range d.View.Boxes {
		if b.Health != nil && b.Health.CertificateFault != "" && !isReported(b.Name) {
			d.blame(b, wrongCertificate, "no valid certificate")
			boxes = append(boxes, b.Name)
			said = cmp.Or(said, fmt.Sprintf("%s says that %.*s.", b.Name, longestQuote, b.Health.CertificateFault))
		}
	}
	if len(boxes) == 0 {
		return
	}
	d.report(wrongCertificate, Finding{
		Title:  "No valid certificate on " + count(len(boxes), "box", "boxes"),
		Detail: said + " Browsers show an error.",
		Advice: "Give the riders' certificate again with: tidewater certificate. If it is a box's own, renew its --tls-cert.",
		Boxes:  boxes,
	})
}

// findOverlappingNames believes only trusted boxes.
func (d *diagnosing) findOverlappingNames() {
	i := slices.IndexFunc(d.View.Boxes, func(b Box) bool { return b.Trusted && b.Health != nil && b.Health.NamesOverlap != "" })
	if i < 0 {
		return
	}
	d.report(namesOverlap, Finding{
		Title:  "The riders' certificate covers a publishers' name",
		Detail: fmt.Sprintf("That name takes no token, and no more ordinary boxes get the certificate: %.*s.", longestQuote, d.View.Boxes[i].Health.NamesOverlap),
		Advice: "Give publishers another name. Or replace the riders' certificate, and have its authority revoke this one.",
	})
}

// lackingCertificate lists the boxes that lack a name's certificate, and reports whether one of its DNS servers has only those to give.
// A server behind NAT answers its own site, and any other may be asked by a rider who reaches no box behind NAT.
func (d *diagnosing) lackingCertificate(host string, servers []Box) (lacking []roster.Box, isMisleading bool) {
	isServedAt := map[roster.Site]bool{}
	isServedToAll := d.IsPartial
	for _, b := range d.View.Boxes {
		switch {
		case b.Health == nil:
			isServedToAll = isServedToAll || b.Unasked && !b.Hidden
		case b.Health.Certified.RulesOut(host):
			lacking = append(lacking, b.Name)
		case b.Health.Ready:
			isServedAt[b.Site] = true
			isServedToAll = isServedToAll || !b.Hidden
		}
	}
	hasNoneToGive := func(server Box) bool { return !server.Hidden || !isServedAt[server.Site] }
	return lacking, !isServedToAll && slices.ContainsFunc(servers, hasNoneToGive)
}

// isSteered reports whether a box's own host name is under one that the boxes answer for.
func isSteered(host string, servers map[string][]Box) bool {
	for name := host; name != "" && object.IsHostName(host); {
		_, name, _ = strings.Cut(name, ".")
		if servers[name] != nil {
			return true
		}
	}
	return false
}

// A certificateFault is some host names, and the boxes that lack the certificate of any.
type certificateFault struct {
	hosts []string
	boxes map[roster.Box]bool
}

func (f *certificateFault) add(host string, boxes []roster.Box) {
	if len(boxes) == 0 {
		return
	}
	if f.boxes == nil {
		f.boxes = map[roster.Box]bool{}
	}
	f.hosts = append(f.hosts, host)
	for _, box := range boxes {
		f.boxes[box] = true
	}
}

func (d *diagnosing) reportCertificates(k kind, f certificateFault, title, detail string) {
	if len(f.boxes) == 0 {
		return
	}
	for _, b := range d.View.Boxes {
		if f.boxes[b.Name] {
			d.blame(b, k, "wrong certificate")
		}
	}
	d.report(k, Finding{
		Title:  fmt.Sprintf(title, count(len(f.boxes), "box", "boxes"), List(f.hosts, mostApart)),
		Detail: detail,
		Advice: "Give every box the riders' certificate with: tidewater certificate",
		Boxes:  slices.Sorted(maps.Keys(f.boxes)),
	})
}
