package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api/access"
	"harborline.example/tidewater/internal/frontend/survey"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// scanRecords is how much of the catalogue is in memory at once for a forecast.
const scanRecords = 1000

// A Ledger is the part of ledger.Ledger that operators reach.
type Ledger interface {
	access.Settings
	Fresh(context.Context) bool
	Status() ledger.Status
	Roster() *roster.Roster
	Newest(object.Name) (object.Record, bool)
	Scan(after object.Version, limit int) []object.Record
	Buckets() map[string]object.Bucket
	Configure(ctx context.Context, bucket string, change object.BucketChange) error
	Revoke(context.Context, roster.Box) error
}

// Status is the network as one box sees it.
type Status struct {
	Box      roster.Box         `json:"box"`
	Position object.Version     `json:"position"`
	Fresh    bool               `json:"fresh"`
	Leader   roster.Box         `json:"leader"`
	Voters   []roster.Box       `json:"voters"`
	Sites    int                `json:"sites"`
	Disks    survey.Forecast    `json:"disks"`
	Members  []survey.BoxHealth `json:"members"`
	survey.Coverage
	// Following is the box that this one gets the ledger from. WaitingFor says why it is holding back its vote, if it is.
	Following  roster.Box `json:"following,omitempty"`
	WaitingFor string     `json:"waiting_for,omitempty"`
}

func (fe *Frontend) status(r *http.Request) (any, error) {
	members, coverage, err := fe.cfg.Surveyor.Health(r.Context(), roster.Site(r.URL.Query().Get("site")))
	if err != nil {
		return nil, err
	}
	state, all := fe.cfg.Ledger.Status(), fe.cfg.Ledger.Roster()
	rules := fe.cfg.Ledger.Settings(ledger.RetentionKey(""))
	buckets := fe.cfg.Ledger.Buckets()
	retained := func(bucket string) bool {
		return rules[ledger.RetentionKey(bucket)] != nil || buckets[bucket].ExpireAfterMs > 0
	}
	return Status{
		Box: fe.cfg.Self.Box, Position: state.Position, Fresh: state.Fresh, Leader: state.Leader, Voters: state.Voters,
		Sites: len(all.Sites()), Disks: survey.NewForecast(time.Now(), all.Members(), fe.records, retained),
		Members: members, Coverage: coverage, Following: state.Following, WaitingFor: state.WaitingFor,
	}, nil
}

func (fe *Frontend) records(yield func(object.Record) bool) {
	for page := fe.cfg.Ledger.Scan(0, scanRecords); len(page) > 0; page = fe.cfg.Ledger.Scan(page[len(page)-1].Version, scanRecords) {
		for _, rec := range page {
			if !yield(rec) {
				return
			}
		}
	}
}

func (fe *Frontend) copies(r *http.Request) (any, error) {
	name, err := object.ParseName(r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	copies := append([]survey.Copy{}, fe.cfg.Copies(name)...)
	for i := range copies {
		copies[i].Reason = "" // scripts rely on this answer's exact fields; /v1/where gives reasons
	}
	return copies, nil
}

func (fe *Frontend) where(r *http.Request) (any, error) {
	name, err := object.ParseName(r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	if _, known := fe.cfg.Ledger.Newest(name); !known {
		return nil, object.Refuse(object.NotFound, "%s has not been published; see: tidewater ls %s/", name, name.Bucket())
	}
	return fe.cfg.Surveyor.Where(r.Context(), name, roster.Site(r.URL.Query().Get("site")))
}

func (fe *Frontend) decisions(r *http.Request) (any, error) {
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	all := append([]placement.Decision{}, fe.cfg.Decisions(object.Name(r.PathValue("name")))...)
	return slices.DeleteFunc(all, func(decision placement.Decision) bool { return fe.cfg.Gate.MaySee(grant, decision.Name) != nil }), err
}
