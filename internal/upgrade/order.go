// Package upgrade changes every box's program, in waves, at one order.
//
// The order is a setting of the ledger, and the program an ordinary object. The first steward conducts: it names each
// wave's boxes in the order, once the last wave is well. Each box follows the order for itself, and runs only what its own
// key has signed. So the conductor keeps nothing that its successor needs, and can make no box run anything else.
package upgrade

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"regexp"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	settingKey = "upgrade"
	// MaxProgramBytes is several times a real one, which a box holds in memory to verify it.
	MaxProgramBytes = 256 << 20
	// maxSignatureBytes leaves room for minisign's two comments.
	maxSignatureBytes = 4 << 10
	// DefaultSoak lets most of a box's chores run once. MaxSoak only keeps a slip from holding an upgrade for good.
	DefaultSoak = time.Minute
	MaxSoak     = 7 * 24 * time.Hour
	// startTries is how many of the conductor's changes a new order may lose to.
	startTries = 4
)

var digestForm = regexp.MustCompile(`^[0-9a-f]{64}$`)

// A Request is what an operator orders.
type Request struct {
	// Name and Version are the object that has the program. Program is its launch.Digest, and Signature is minisign's.
	Name      object.Name    `json:"name"`
	Version   object.Version `json:"version"`
	Program   string         `json:"program"`
	Signature string         `json:"signature"`
	// Arch, if set, leaves out the boxes of any other GOARCH.
	Arch string `json:"arch,omitempty"`
	// WavePercent is the most boxes that change at once. It is never less than one box.
	WavePercent float64 `json:"wave_percent"`
	// SoakMs is how long the first wave runs the program before any other box does.
	SoakMs int64 `json:"soak_ms,omitempty"`
}

// The states of an Order.
const (
	Running = "running"
	Stopped = "stopped"
	Done    = "done"
)

// An Order is a Request, and how far it has got.
type Order struct {
	ID string `json:"id"`
	Request
	State string `json:"state"`
	// Waves counts those that have begun. Wave has the boxes of the last, until they are all well.
	Waves int          `json:"waves,omitempty"`
	Wave  []roster.Box `json:"wave,omitempty"`
	// Upgraded is how many run the program, of all the Boxes on the roster.
	Upgraded int `json:"upgraded,omitempty"`
	Boxes    int `json:"boxes,omitempty"`
	// Note says why it waits, why it has stopped, or which boxes it has left out.
	Note string `json:"note,omitempty"`
}

// Settings is the part of the ledger that has the Order.
type Settings interface {
	Position() object.Version
	Setting(key string) ([]byte, bool)
	Set(ctx context.Context, key string, value []byte) error
	SetIf(ctx context.Context, key string, value []byte, other string, otherValue []byte) error
}

// Current is the last order, or nil if there is none.
func Current(s Settings) *Order {
	o, _ := read(s)
	return o
}

func read(s Settings) (_ *Order, setting []byte) {
	setting, _ = s.Setting(settingKey)
	var o Order
	if setting == nil || json.Unmarshal(setting, &o) != nil {
		return nil, setting
	}
	if o.State == Running && o.isOfAnEarlierEpoch(s) {
		o = o.stopped("the ledger has been recovered or restored since, which may have given up an order to stop it")
	}
	return &o, setting
}

func (r Request) isOfAnEarlierEpoch(s Settings) bool {
	return object.Epoch(r.Version) < object.Epoch(s.Position())
}

// replace refuses with ConditionFailed if the setting is no longer as it was read.
func replace(ctx context.Context, s Settings, was []byte, o Order) error {
	setting, err := json.Marshal(o)
	if err != nil {
		return err
	}
	return s.SetIf(ctx, settingKey, setting, settingKey, was)
}

// Start gives an order. One for the same program that is running stands.
func Start(ctx context.Context, s Settings, r Request) (Order, error) {
	if err := r.check(); err != nil {
		return Order{}, err
	}
	if r.isOfAnEarlierEpoch(s) {
		return Order{}, object.Refuse(object.ConditionFailed, "that program is from before a recovery or a restore; publish it again")
	}
	o := Order{ID: rand.Text(), Request: r, State: Running}
	for range startTries {
		last, was := read(s)
		if last != nil && last.State == Running && last.Program == r.Program {
			return *last, nil
		}
		if last != nil && last.State == Running {
			return Order{}, ErrUnderWay
		}
		err := replace(ctx, s, was, o)
		if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
			return o, err
		}
	}
	return Order{}, object.Refuse(object.NotNow, "others are changing the upgrade at this moment: try again")
}

// ErrUnderWay refuses a second upgrade.
var ErrUnderWay = object.Refuse(object.ConditionFailed, "another upgrade is under way; wait for it, or end it with: tidewater upgrade stop")

// Withdraw ends the order. Each box keeps the program that it has, or is trying.
func Withdraw(ctx context.Context, s Settings) error { return s.Set(ctx, settingKey, nil) }

func (r Request) check() error {
	_, err := object.ParseName(string(r.Name))
	switch {
	case err != nil:
		return err
	case r.Version == 0 || !digestForm.MatchString(r.Program):
		return object.Refuse(object.Malformed, "an upgrade needs its object's version, and its program's SHA-256 in hex")
	case r.Signature == "" || len(r.Signature) > maxSignatureBytes || len(r.Arch) > len(r.Program):
		return object.Refuse(object.Malformed, "an upgrade needs minisign's signature, of at most %d bytes", maxSignatureBytes)
	case r.WavePercent <= 0 || r.WavePercent > 100:
		return object.Refuse(object.Malformed, "a wave is over 0%% of the boxes, and at most 100%%")
	case r.SoakMs < 0 || r.SoakMs > MaxSoak.Milliseconds():
		return object.Refuse(object.Malformed, "a soak lasts from 0s to %v", MaxSoak)
	}
	return nil
}
