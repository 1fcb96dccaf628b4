package origin

import (
	"context"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

// onlyQueried is a ledger whose one key has no record, but an answer to a query.
type onlyQueried struct{ frozen }

func (onlyQueried) ListWithQueries(string, string, int) []object.Record {
	return []object.Record{fetchedAgo(7, 0)}
}

// An emptyPublisher finds no name, and so takes only a deletion that needs none.
type emptyPublisher struct{ api.Publisher }

func (emptyPublisher) Delete(_ context.Context, name object.Name, c object.Condition) (object.Record, error) {
	if c.Present {
		return object.Record{}, object.Refuse(object.ConditionFailed, "there is no %s", name)
	}
	return object.Record{Name: name, Deleted: true}, nil
}

func TestADeletionOfWhatExistsCoversAKeyThatIsKeptOnlyByItsQueries(t *testing.T) {
	r := &Reader{cfg: Config{Ledger: onlyQueried{frozen{Box: apitest.New()}}}}
	p := r.Conditions(emptyPublisher{}, func(context.Context) error { return nil })
	for name, isThere := range map[object.Name]bool{menu: true, "old/men": false} {
		_, err := p.Delete(t.Context(), name, object.Condition{Present: true})
		if (err == nil) != isThere {
			t.Errorf("the deletion of %s gave %v", name, err)
		}
	}
}
