package admin

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/placement/expect"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// expectTimeout ends an order while its command is still waiting.
const expectTimeout = 28 * time.Second

// An ExpectOrder declares that the sites which match a glob will want all that is under a prefix.
type ExpectOrder struct {
	Prefix string `json:"prefix"`
	Sites  string `json:"sites"`
	// ForMs is zero for an expectation that lasts until it is withdrawn.
	ForMs int64 `json:"for_ms,omitempty"`
}

// Expected is some expectations, with how far their sites have got.
type Expected struct {
	// Position is the answering box's. To ask again with it as as_of is to wait for all that had been published by then.
	Position     object.Version `json:"position"`
	Expectations []Progress     `json:"expectations"`
}

// Progress is one expectation, and each of its sites' fill.
type Progress struct {
	expect.Expectation
	At map[roster.Site]placement.Fill `json:"at"`
}

func (fe *Frontend) routeExpectations() {
	fe.mux.Handle("GET /v1/expectations", fe.recall(access.Grant.MayObserve, fe.expectations))
	fe.mux.Handle("PUT /v1/expectations", fe.order(fe.expect))
	fe.mux.Handle("DELETE /v1/expectations", fe.order(fe.withdrawExpectation))
	fe.mux.Handle("POST /v1/expectations/check", fe.order(fe.recheckExpectations))
}

func (fe *Frontend) expect(r *http.Request) (any, error) {
	var order ExpectOrder
	if err := decode(r, &order); err != nil {
		return nil, err
	}
	if order.ForMs < 0 || order.ForMs > math.MaxInt64/int64(time.Millisecond) {
		return nil, object.Refuse(object.Malformed, "an expectation can't last for %d ms", order.ForMs)
	}
	ctx, cancel := context.WithTimeout(r.Context(), expectTimeout)
	defer cancel()
	rooms := func(sites []roster.Site) (map[roster.Site]expect.SiteRoom, error) { return fe.rooms(ctx, sites) }
	return fe.cfg.Expectations.Declare(ctx, order.Prefix, order.Sites, time.Duration(order.ForMs)*time.Millisecond, rooms)
}

// rooms asks some sites for their room for demand. A silent box is taken to have an empty disk.
func (fe *Frontend) rooms(ctx context.Context, sites []roster.Site) (map[roster.Site]expect.SiteRoom, error) {
	boxes, err := fe.cfg.Overview.HealthOf(ctx, sites)
	members := fe.cfg.Ledger.Roster()
	shares := diagnosis.SharesBySite(boxes)
	rooms := map[roster.Site]expect.SiteRoom{}
	for _, b := range boxes {
		listed, _ := members.Lookup(b.Name)
		room := listed.DiskBytes
		if h := b.Health; h != nil {
			room = max(0, min(room, h.DiskBytes-h.FloorBytes-h.KeptBytes))
		}
		rooms[b.Site] = expect.SiteRoom{Bytes: rooms[b.Site].Bytes + room, Shares: shares[b.Site]}
	}
	return rooms, err
}

func (fe *Frontend) withdrawExpectation(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), expectTimeout)
	defer cancel()
	return nil, fe.cfg.Expectations.Withdraw(ctx, r.FormValue("prefix"), r.FormValue("sites"))
}

func (fe *Frontend) recheckExpectations(r *http.Request) (_ any, err error) {
	prefix := r.FormValue("prefix")
	if prefix != "" {
		prefix, err = object.ParsePrefix(prefix, object.AsSpelt)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), expectTimeout)
	defer cancel()
	return nil, fe.cfg.Expectations.Recheck(ctx, prefix, r.FormValue("sites"))
}

// expectations lists those that the token may see, with each site's fill.
func (fe *Frontend) expectations(r *http.Request) (any, error) {
	asOf, err := fe.positionToAwait(r)
	if err != nil {
		return nil, err
	}
	position := fe.cfg.Ledger.Status().Position
	chosen, err := fe.chosenExpectations(r)
	if err != nil {
		return nil, err
	}
	members := fe.cfg.Ledger.Roster()
	var sites []roster.Site
	for _, e := range chosen {
		sites = append(sites, e.SitesIn(members)...)
	}
	slices.Sort(sites)
	boxes, err := fe.cfg.Overview.HealthOf(r.Context(), slices.Compact(sites))
	shares := diagnosis.SharesBySite(boxes)
	found := Expected{Position: position, Expectations: []Progress{}}
	for _, e := range chosen {
		progress := Progress{Expectation: e, At: map[roster.Site]placement.Fill{}}
		for _, site := range e.SitesIn(members) {
			progress.At[site] = placement.FillOf(shares[site], placement.PrefixKey(e.Prefix), asOf)
		}
		found.Expectations = append(found.Expectations, progress)
	}
	return found, err
}

// positionToAwait is the question's as_of. For "now" that is this box's, once it has all that was acknowledged before the question.
func (fe *Frontend) positionToAwait(r *http.Request) (object.Version, error) {
	switch text := r.FormValue("as_of"); text {
	case "":
		return 0, nil
	case "now":
		err := fe.cfg.Ledger.CatchUp(r.Context())
		return fe.cfg.Ledger.Status().Position, err
	default:
		position, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, object.Refuse(object.Malformed, `as_of is "now", or a position in the ledger`)
		}
		return object.Version(position), nil
	}
}

func (fe *Frontend) chosenExpectations(r *http.Request) ([]expect.Expectation, error) {
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	prefix := r.FormValue("prefix")
	if err == nil && prefix != "" {
		prefix, err = object.ParsePrefix(prefix, object.AsSpelt)
	}
	if err != nil {
		return nil, err
	}
	all, err := fe.cfg.Expectations.Standing()
	return slices.DeleteFunc(all, func(e expect.Expectation) bool {
		return !e.Is(prefix, r.FormValue("sites")) || fe.cfg.Gate.MaySee(grant, object.Name(e.Prefix)) != nil
	}), err
}
