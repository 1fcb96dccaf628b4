package consult

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// film is the only large version that a shelf has.
func film() object.Record {
	return object.Record{Name: "a/changed", Version: 13, Root: object.Hash{1}, Manifest: object.ManifestOf([]object.Part{{Version: 11, Size: 1}, {Version: 12, Size: 1}})}
}

func TestAPageOfPartsOutlastsARestartUntilTheCatalogueHasOvertakenIt(t *testing.T) {
	inPair(t, func(p *pair) {
		rec := film()
		p.ask(object.Topic{Name: rec.Name})
		p.late.AskForParts(context.Background(), &rec, 1)
		p.restart()
		if parts := p.late.ToldParts(&rec, 1); len(parts) != 2 {
			t.Errorf("after a restart it has %v", parts)
		}
		p.own.position = p.trusted.position
		p.late.Review(p.own.position)
		if parts := p.late.ToldParts(&rec, 1); parts != nil {
			t.Errorf("once it has caught up it has %v", parts)
		}
	})
}

func TestAPageOfPartsIsNeverTakenForAnotherFileOfTheSameNumber(t *testing.T) {
	inPair(t, func(p *pair) {
		rec := film()
		other := film()
		other.Root = object.Hash{2}
		p.ask(object.Topic{Name: rec.Name})
		p.late.AskForParts(context.Background(), &rec, 1)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		p.late.AskForParts(ctx, &other, 1)
		if p.late.ToldParts(&other, 1) != nil || p.late.ToldParts(&rec, 1) == nil {
			t.Errorf("the other has %v, and the film %v", p.late.ToldParts(&other, 1), p.late.ToldParts(&rec, 1))
		}
	})
}

func TestABoxThatIsCutOffStopsAskingForParts(t *testing.T) {
	inPair(t, func(p *pair) {
		rec := film()
		p.ask(object.Topic{Name: rec.Name})
		p.late.Parent = func() roster.Box { return "" }
		began := time.Now()
		p.late.AskForParts(context.Background(), &rec, 1)
		if took := time.Since(began); took > excerptLife+pageRetry || p.late.ToldParts(&rec, 1) != nil {
			t.Errorf("it asked for %v", took)
		}
	})
}
