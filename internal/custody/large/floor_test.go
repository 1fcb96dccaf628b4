package large

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A withParts is a network whose files can be looked up, as parts of films/match.
type withParts struct{ *network }

func (n withParts) Lookup(v object.Version) (object.Record, bool) {
	name := object.Name("films/match").Part(object.PartPlace{})
	n.mu.Lock()
	defer n.mu.Unlock()
	return object.Record{Name: name, Version: v, Size: testSizes.part, Root: hashesOf(n.files[v-1]).Root()}, true
}

func TestAPartThatHasLostACopyIsSavedAgainBeforeTheCommit(t *testing.T) {
	const lastShort = 3
	for _, pullErr := range []error{nil, errors.New("no copy is left")} {
		scenario(t, func(n *network, p *Publisher) {
			p.cfg.Ledger = withParts{n}
			p.cfg.BelowFloor = func(_ context.Context, versions []object.Version) map[object.Version]bool {
				short := map[object.Version]bool{}
				for _, v := range versions {
					short[v] = v <= lastShort
				}
				return short
			}
			p.cfg.Pull = func(_ context.Context, file object.Record, to io.Writer) error {
				n.mu.Lock()
				data := n.files[file.Version-1]
				n.mu.Unlock()
				_, err := to.Write(data)
				return errors.Join(err, pullErr)
			}
			data := noise(testSizes.version)
			rec, err := put(p, testSizes.version, bytes.NewReader(data))
			if pullErr != nil {
				n.expectRefusal(err, object.NotNow)
				return
			}
			n.expect(rec, err, data)
			for v := range rec.Files(object.Plain) {
				if v <= lastShort {
					t.Errorf("it has part %d, which is below its floor", v)
				}
			}
		})
	}
}

// A renumbered is a network that has given every part's number to other bytes of the same name and size.
type renumbered struct{ withParts }

func (n renumbered) Lookup(v object.Version) (object.Record, bool) {
	file, _ := n.withParts.Lookup(v)
	file.Root = object.Sum([]byte("another upload's"))
	return file, true
}

func TestAPartWhoseNumberNowHasOtherBytesIsNotJoined(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		s, err := p.openFor(n.t.Context(), &api.Upload{Name: "films/match"})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Abandon()
		parts, err := s.Save(n.t.Context(), 1, testSizes.part, bytes.NewReader(noise(testSizes.part)))
		if err != nil {
			t.Fatal(err)
		}
		p.cfg.Ledger = renumbered{withParts{n}}
		n.expectRefusal(s.Join(n.t.Context(), new(api.Upload), parts), object.NotNow)
		n.expectRefusal(s.Copy(n.t.Context(), parts[0], io.Discard), object.NotNow)
	})
}

func TestALargeCopyKeepsItsSourcesRootHoweverItIsCut(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		source := object.Record{Name: "films/match", Size: testSizes.version, Root: object.Sum([]byte("of other parts"))}
		rec, err := p.Publish(n.t.Context(), api.CopyOf(&source, bytes.NewReader(noise(source.Size))))
		if err != nil || rec.Root != source.Root {
			t.Errorf("the copy has the root %x, and %v", rec.Root, err)
		}
	})
}
