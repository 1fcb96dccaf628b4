package origin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A willingPublisher takes every write that is permitted.
type willingPublisher struct{ api.Publisher }

func (willingPublisher) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	return object.Record{}, u.Permit()
}

func (willingPublisher) Delete(context.Context, object.Name, object.Condition) (object.Record, error) {
	return object.Record{}, nil
}

func TestAConditionIsNotTestedOnACopyThatTheOriginHasNotConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		takes       time.Duration
		err         error
		wantRefusal bool
	}{
		"down": {err: errNoPuller, wantRefusal: true},
		"hung": {takes: time.Minute, wantRefusal: true},
		"slow": {takes: (refreshWait + conditionWait) / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, r := newLoner(t)
			l.menu = fetchedAgo(7, time.Minute)
			purge(l)
			p := r.Conditions(willingPublisher{}, func(context.Context) error { return nil })
			refresh := r.asked.about(r.questionFor(&api.Query{Name: menu}), 7, func(context.Context, question) (verdict, error) {
				time.Sleep(c.takes)
				return verdict{Version: 7, For: time.Hour}, c.err
			})
			unchanged := object.Condition{OneOf: []object.Version{7}}
			_, putErr := p.Publish(t.Context(), api.Upload{Name: menu, Condition: unchanged})
			_, deleteErr := p.Delete(t.Context(), menu, unchanged)
			for _, err := range []error{putErr, deleteErr} {
				if (err != nil) != c.wantRefusal || err != nil && object.AsRefusal(err).Reason != object.NotNow {
					t.Errorf("with an origin that is %s, a write gave %v", name, err)
				}
			}
			<-refresh.done
		})
	}
}
