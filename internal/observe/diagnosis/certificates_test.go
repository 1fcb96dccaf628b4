package diagnosis

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func certify(names ...string) func(*Box) {
	return func(b *Box) { b.Health.Certified = object.Certify(names) }
}

func TestAWrongCertificateIsCriticalOnlyIfDNSWouldGiveItOut(t *testing.T) {
	hide := func(b *Box) { b.Hidden = true }
	const passed = "DNS passes over 3 boxes with no valid certificate for edge.example"
	const wrong = "DNS sends riders to 3 boxes with no valid certificate for edge.example"
	for name, scenario := range map[string]struct {
		harm func(*town)
		want []string
	}{
		"another public box has it":      {func(*town) {}, []string{passed}},
		"only a box behind NAT has it":   {func(w *town) { w.at("s3", hide) }, []string{wrong}},
		"the box that has it is unready": {func(w *town) { w.at("s3", func(b *Box) { b.Health.Ready = false }) }, []string{wrong, "s3-0, at s3, is catching up"}},
		"every box has it":               {func(w *town) { w.at("*", certify("edge.example")) }, nil},
		"they speak plain HTTP":          {func(w *town) { w.at("*", func(b *Box) { b.Health.Certified = nil }) }, nil},
		"one has expired, and no box answers DNS": {func(w *town) {
			w.at("s0", func(b *Box) { b.Health.Steered = nil })
			w.at("s3", func(b *Box) { b.Health.CertificateFault = "a certificate that it serves expired" })
		}, []string{"No valid certificate on 1 box"}},
		"only the venue answers DNS": {func(w *town) {
			w.at("s3", hide)
			w.at("s0", func(b *Box) { b.Health.Steered = nil })
			w.at("s3", func(b *Box) { b.Health.Steered = []string{"edge.example"} })
		}, []string{passed}},
		"a box's own name lacks the wildcard": {func(w *town) {
			w.at("*", certify("edge.example"))
			w.at("s3", func(b *Box) { b.Health.Host = "s3-0.edge.example" })
		}, []string{"DNS sends riders to 1 box with no valid certificate for s3-0.edge.example"}},
	} {
		w := newTown(4, 1)
		w.at("*", certify("publish.example"))
		w.at("s3", certify("edge.example"))
		w.at("s0", func(b *Box) { b.Health.Steered = []string{"edge.example", "\x1b[2J"} })
		scenario.harm(w)
		var titles []string
		for _, f := range Diagnose(w.View).Findings {
			titles = append(titles, f.Title)
		}
		if !slices.Equal(titles, scenario.want) {
			t.Errorf("when %s, found %q", name, titles)
		}
	}
}
