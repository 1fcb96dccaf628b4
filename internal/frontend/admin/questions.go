package admin

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/upgrade"
)

const (
	// scanRecords is how much of the catalogue is in memory at once for a forecast.
	scanRecords = 1000
	// catchUpWait is how long a version that another box has told of is awaited. News takes about a tenth of it.
	catchUpWait = time.Second
)

// A Ledger is the part of ledger.Ledger that operators reach.
type Ledger interface {
	access.Settings
	Regained(context.Context) error
	Fresh(context.Context) bool
	AwaitFresh(context.Context) bool
	CatchUpForOrder(context.Context) error
	Await(context.Context, object.Version) error
	CatchUp(context.Context) error
	Status() ledger.Status
	Roster() *roster.Roster
	Revoked(roster.Box) bool
	Unrevoked() []roster.Box
	Orders(sinceUnixMs int64) []catalog.Order
	Position() object.Version
	Format() catalog.Format
	List(prefix, after string, limit int) []object.Record
	FinishUpgrade(context.Context) error
	Vouch(context.Context) error
	Recovered() bool
	DismissForks(context.Context) error
	Newest(object.Name) (object.Record, bool)
	Scan(after object.Version, limit int) []object.Record
	Buckets() map[string]object.Bucket
	Usage(bucket string) (usedBytes, quotaBytes int64)
	Configure(ctx context.Context, bucket string, change object.BucketChange) error
	Revoke(context.Context, roster.Box) error
	RevokeIf(ctx context.Context, box roster.Box, check func() error) error
	Uninvite(ctx context.Context, id string) error
	ChangeVenue(context.Context, roster.Site, roster.VenueChange) (roster.Venue, error)
	AllowDisk(ctx context.Context, box roster.Box, bytes int64) error
}

// Status is the network as one box sees it.
type Status struct {
	Box      roster.Box        `json:"box"`
	Position object.Version    `json:"position"`
	Fresh    bool              `json:"fresh"`
	Leader   roster.Box        `json:"leader"`
	Voters   []roster.Box      `json:"voters"`
	Sites    int               `json:"sites"`
	Disks    overview.Forecast `json:"disks"`
	Members  []Member          `json:"members"`
	overview.Coverage
	// Findings is what is wrong, worst first.
	Findings []diagnosis.Finding `json:"findings"`
	Rollout  diagnosis.Rollout   `json:"rollout"`
	// Waves is the last `tidewater upgrade start`, until it is withdrawn.
	Waves *upgrade.Order `json:"waves,omitempty"`
	// Expected is how much each site has of all that it expects, if that is anything.
	Expected map[roster.Site]placement.Fill `json:"expected,omitempty"`
	// Upgrading says that the ledger keeps to its former rules, until every box runs this build or the operator finishes the upgrade.
	Upgrading bool `json:"upgrading,omitempty"`
	// Fork is a box that has proved a fork. No version is made or erased until that is dismissed.
	Fork roster.Box `json:"fork,omitempty"`
	// Following is the box that this one gets the ledger from. WaitingFor says why it is holding back its vote, if it is.
	Following  roster.Box `json:"following,omitempty"`
	WaitingFor string     `json:"waiting_for,omitempty"`
	// Unrevoked are the boxes that have left the roster, and are still let in.
	Unrevoked []roster.Box `json:"unrevoked,omitempty"`
}

// A Member is a box, what it said, and what is made of that.
type Member struct {
	diagnosis.Box
	diagnosis.State
}

func (fe *Frontend) status(r *http.Request) (any, error) {
	boxes, coverage, err := fe.cfg.Overview.Health(r.Context(), roster.Site(r.URL.Query().Get("site")))
	if err != nil {
		return nil, err
	}
	state := fe.cfg.Ledger.Status()
	all := fe.cfg.Ledger.Roster()
	disks := Forecast(r.Context(), fe.cfg.Ledger)
	if err := r.Context().Err(); err != nil {
		return nil, err // the forecast is of part of the catalogue
	}
	found := diagnosis.Diagnose(diagnosis.View{
		From:         fe.cfg.Self.Box,
		Fresh:        state.Fresh,
		Voters:       state.Voters,
		Boxes:        boxes,
		IsPartial:    len(boxes) < coverage.Boxes,
		DiskDaysLeft: disks.DaysLeft,
	})
	members := make([]Member, len(boxes))
	for i, b := range boxes {
		members[i] = Member{b, found.Boxes[b.Name]}
	}
	waves := upgrade.Current(fe.cfg.Ledger)
	if waves != nil {
		*waves = waves.Seeing(boxes)
	}
	return Status{
		Findings:   found.Findings,
		Expected:   found.Expected,
		Rollout:    diagnosis.Versions(boxes),
		Waves:      waves,
		Upgrading:  state.Upgrading,
		Fork:       state.Fork,
		Box:        fe.cfg.Self.Box,
		Position:   state.Position,
		Fresh:      state.Fresh,
		Leader:     state.Leader,
		Voters:     state.Voters,
		Sites:      len(all.Sites()),
		Disks:      disks,
		Members:    members,
		Coverage:   coverage,
		Following:  state.Following,
		WaitingFor: state.WaitingFor,
		Unrevoked:  fe.cfg.Ledger.Unrevoked(),
	}, nil
}

// Forecast says how long the disks will last. If ctx ends first, it is of part of the catalogue.
func Forecast(ctx context.Context, l Ledger) overview.Forecast {
	rules := l.Settings(ledger.RetentionKey(""))
	buckets := l.Buckets()
	retained := func(bucket string) bool {
		return rules[ledger.RetentionKey(bucket)] != nil || buckets[bucket].ExpireAfterMs > 0
	}
	return overview.NewForecast(time.Now(), l.Roster().Members(), records(ctx, l), retained)
}

// records yields the whole catalogue, which can take seconds. It stops when ctx ends, or a client
// that gave up and asked again would make each answer slower than the last.
func records(ctx context.Context, l Ledger) iter.Seq[object.Record] {
	return func(yield func(object.Record) bool) {
		page := l.Scan(0, scanRecords)
		for len(page) > 0 && ctx.Err() == nil {
			for _, rec := range page {
				if !yield(rec) {
					return
				}
			}
			page = l.Scan(page[len(page)-1].Version, scanRecords)
		}
	}
}

func (fe *Frontend) copies(r *http.Request) (any, error) {
	name, err := object.ParseName(r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	copies := append([]overview.Copy{}, fe.cfg.Copies(name)...)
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
	found, err := fe.cfg.Overview.Where(r.Context(), name, roster.Site(r.URL.Query().Get("site")))
	found.Copies = fe.heardOf(r.Context(), found.Copies)
	return found, err
}

// heardOf catches up with the versions that other boxes hold, and leaves out those that this one has still not heard of.
// They may have been published after a revocation that it knows nothing of.
func (fe *Frontend) heardOf(ctx context.Context, copies []overview.Holding) []overview.Holding {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	return slices.DeleteFunc(copies, func(c overview.Holding) bool { return fe.cfg.Ledger.Await(ctx, c.Version) != nil })
}

func (fe *Frontend) decisions(r *http.Request) (any, error) {
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	all := append([]placement.Decision{}, fe.cfg.Decisions(object.Name(r.PathValue("name")))...)
	return slices.DeleteFunc(all, func(decision placement.Decision) bool { return fe.cfg.Gate.MaySee(grant, decision.Name) != nil }), err
}
