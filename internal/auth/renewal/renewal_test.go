package renewal

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const secret = "the trusted boxes' secret"

func edgeOrder() Order {
	return Order{Directory: "https://acme.test/directory", Email: "ops@edge.test", Names: []string{"edge.test", "*.edge.test"}}
}

// A network is a simulation: real Renewers on three trusted boxes, one ledger, and an authority that keeps count.
type network struct {
	t       *testing.T
	world   *peertest.World
	boxes   [3]*Renewer
	kills   [3]context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	settings map[string][]byte
	// loses says whether a write is to fail before it takes effect, or after.
	loses func() (before, after bool)
	// answers is how the authority treats a box's request: before it has looked at the challenges, and after it has issued.
	answers  func(box int, hasIssued bool) error
	lifetime time.Duration
	// orders are the times of those that were placed, and issued of those that were filled.
	orders, issued []time.Time
	accounts       map[string]bool
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, world: peertest.New(1), settings: map[string][]byte{}, lifetime: 30 * time.Minute, accounts: map[string]bool{}}
	n.loses = func() (before, after bool) { return false, false }
	n.answers = func(int, bool) error { return nil }
	for i := range n.boxes {
		n.start(i)
	}
	t.Cleanup(func() {
		n.running.Wait()
		n.world.Close()
	})
	return n
}

func (n *network) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *network) start(i int) {
	self := roster.Member{Box: roster.Box(fmt.Sprint("depot-", i)), Trusted: true}
	r := New(Config{
		Self:         self.Box,
		Ledger:       n,
		Certificates: certificate.New(certificate.Config{Net: n.world.Add(self), Ledger: n, Secret: []byte(secret)}),
		Secret:       []byte(secret),
		Obtain:       func(ctx context.Context, r Request) ([]byte, error) { return n.obtain(ctx, i, r) },
		Log:          slog.New(slog.DiscardHandler),
	})
	ctx, kill := context.WithCancel(n.t.Context())
	n.boxes[i] = r
	n.kills[i] = kill
	n.running.Go(func() { r.Run(ctx) })
}

func (n *network) Setting(key string) (value []byte, isSet bool) {
	n.locked(func() { value, isSet = n.settings[key] })
	return value, isSet
}

func (n *network) Set(ctx context.Context, key string, value []byte) error {
	return n.SetIf(ctx, key, value, "", nil)
}

func (n *network) SetIf(ctx context.Context, key string, value []byte, other string, otherValue []byte) error {
	if !sleep.For(ctx, 20*time.Millisecond) {
		return ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	before, after := n.loses()
	if !before {
		if !bytes.Equal(n.settings[other], otherValue) {
			return object.Refuse(object.ConditionFailed, "it has changed")
		}
		n.settings[key] = value
	}
	if before || after {
		return object.Refuse(object.NotNow, "the leader has died")
	}
	return nil
}

func (*network) CatchUp(context.Context) error  { return nil }
func (*network) CaughtUp(context.Context) error { return nil }
func (*network) Fresh(context.Context) bool     { return true }
func (*network) HasShutOutOlderBuilds() bool    { return true }
func (*network) Now() time.Time                 { return time.Now() }

func (*network) Roster() *roster.Roster {
	return roster.New([]roster.Member{{Box: "depot-9", Trusted: true}, {Box: "quay-1"}})
}

func (n *network) obtain(ctx context.Context, box int, r Request) (_ []byte, err error) {
	accountKey, _ := x509.MarshalPKCS8PrivateKey(r.AccountKey)
	n.locked(func() {
		n.accounts[string(accountKey)] = true
		if bytes.Contains(n.settings[settingKey], accountKey) {
			n.t.Error("the ledger, which every box has, holds the account's key")
		}
		err = n.answers(box, false)
		if e, ok := errors.AsType[*Error](err); !ok || !e.IsMiss {
			n.orders = append(n.orders, time.Now())
		}
	})
	if err != nil {
		return nil, err
	}
	challenge := Challenge{Host: "_acme-challenge.edge.test", Text: rand.Text()}
	if err := r.Publish(ctx, []Challenge{challenge}); err != nil {
		return nil, err
	}
	if ordinary := New(Config{Ledger: n}); !slices.Contains(ordinary.Challenges(), challenge) {
		return nil, errors.New("no TXT record")
	}
	if err := r.Spend(ctx); err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: r.Order.Names, NotBefore: time.Now().Add(2 * time.Second)} // its clock is ahead
	n.locked(func() {
		template.NotAfter = time.Now().Add(n.lifetime)
		n.issued = append(n.issued, time.Now())
		err = n.answers(box, true)
	})
	leaf, signing := x509.CreateCertificate(rand.Reader, template, template, r.Key.Public(), r.Key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf}), errors.Join(err, signing)
}

func (n *network) place(isEarly bool) {
	n.t.Helper()
	if err := n.boxes[0].Place(n.t.Context(), edgeOrder(), isEarly); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) current() *certificate.Summary { return n.boxes[0].cfg.Certificates.Current() }

func (n *network) counts() (orders, issued int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.orders), len(n.issued)
}

func (n *network) answer(answers func(box int, hasIssued bool) error) {
	n.locked(func() { n.answers = answers })
}

// awaitTry returns the number of the box that is trying.
func (n *network) awaitTry() int {
	for ; ; time.Sleep(time.Second) {
		if box := n.boxes[0].Report().Trying; box != "" {
			return int(box[len(box)-1] - '0')
		}
	}
}

func TestACertificateNeverExpiresThoughItsRenewersAreKilledAndWritesAreLost(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random := mathrand.New(mathrand.NewPCG(seed, 0))
			losses := mathrand.New(mathrand.NewPCG(seed, 1))
			n := newNetwork(t)
			n.place(false)
			time.Sleep(time.Minute)
			n.locked(func() { n.loses = func() (before, after bool) { return losses.IntN(8) == 0, losses.IntN(8) == 0 } })
			const renewals = 2
			for range renewals {
				old := n.current()
				victim := n.awaitTry()
				time.Sleep(time.Duration(random.Int64N(int64(15 * time.Second))))
				n.kills[victim]()
				for n.current().Fingerprint == old.Fingerprint {
					if time.Now().After(old.Expires) {
						t.Fatalf("seed %d: it has expired: %+v", seed, n.boxes[0].Report())
					}
					time.Sleep(time.Second)
				}
				n.start(victim)
			}
			_, issued := n.counts()
			if fault := n.boxes[0].Fault(); fault != "" || issued > 1+2*renewals || len(n.accounts) != 1 {
				t.Errorf("seed %d: %d were issued, to %d accounts, and the fault is %q", seed, issued, len(n.accounts), fault)
			}
		})
	}
}

func TestFailedOrdersStayUnderFiveAnHourHoweverOftenAnOperatorAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.answer(func(int, bool) error { return errors.New("no TXT record") })
		for range 150 {
			n.place(true)
			time.Sleep(time.Minute)
			if n.boxes[1].Fault() == "" {
				t.Fatalf("there is no fault in %+v", n.boxes[1].Report())
			}
		}
		n.locked(func() {
			for i := triesPerHour; i < len(n.orders); i++ {
				if span := n.orders[i].Sub(n.orders[i-triesPerHour]); span < time.Hour {
					t.Errorf("five orders in %v", span)
				}
			}
		})
		n.answer(func(int, bool) error { return nil })
		n.place(false)
		time.Sleep(time.Hour)
		if n.current() == nil || n.boxes[1].Fault() != "" {
			t.Errorf("once mended: %+v", n.boxes[1].Report())
		}
	})
}

// The state is stepped by itself here, since a month of polls would take long.
func TestAMonthOfCertificatesThatAreLostOnTheirWayStaysWithinTheAuthoritysLimit(t *testing.T) {
	var s state
	s.place(edgeOrder(), false, 1, nil)
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	issued := 0
	for now := start; now < start+(30*24*time.Hour).Milliseconds(); now = max(now, s.nextTry(certificate.Summary{})) {
		s.begin(1, "depot-1", now)
		s.spend(now)
		issued++
		if allowed := 5 + (now-start)/(34*time.Hour).Milliseconds(); int64(issued) > allowed {
			t.Fatalf("%d were issued when %d were allowed", issued, allowed)
		}
		s.fail(failure{reason: "lost"}, now)
		s.place(edgeOrder(), true, 2, nil)
	}
	if issued < 20 {
		t.Errorf("it gave up after %d", issued)
	}
}

func TestOnlyAFewCertificatesAreIssuedEarlyAndRepeatingAnOrderIssuesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		for isEarly, want := range []int{1, 1 + spareCertificates} {
			for range 8 {
				n.place(isEarly == 1)
				time.Sleep(time.Minute)
			}
			if _, issued := n.counts(); issued != want {
				t.Errorf("%d were issued, want %d", issued, want)
			}
		}
	})
}

func TestAnotherBoxOrdersIfOneCannotReachTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		first := -1
		n.answer(func(box int, _ bool) error {
			if first < 0 || first == box {
				first = box
				return &Error{Err: errors.New("no route"), IsMiss: true}
			}
			return nil
		})
		n.place(false)
		time.Sleep(time.Minute)
		if n.current() == nil {
			t.Errorf("there is none: %+v", n.boxes[0].Report())
		}
	})
}

func TestTheAuthoritysRetryAfterIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.answer(func(int, bool) error { return &Error{Err: errors.New("rateLimited"), RetryAfter: time.Hour} })
		for range 59 {
			n.place(true)
			time.Sleep(time.Minute)
		}
		if orders, _ := n.counts(); orders != 1 {
			t.Errorf("%d orders were placed", orders)
		}
	})
}

func TestATryInstallsNothingOnceItsOrderIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.place(false)
		for issued := 0; issued == 0; _, issued = n.counts() {
			time.Sleep(100 * time.Millisecond)
		}
		if err := n.boxes[1].Withdraw(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if n.current() != nil || n.boxes[0].Report() != nil {
			t.Errorf("there is %+v, for %+v", n.current(), n.boxes[0].Report())
		}
	})
}

func TestAnOrderThatNoAuthorityWouldTakeIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Order){
		"an ACME directory": func(o *Order) { o.Directory = "http://acme.test/directory" },
		"e-mail":            func(o *Order) { o.Email = "Ops <ops@edge.test>" },
		"roots":             func(o *Order) { o.Roots = "pies" },
		"and not 0":         func(o *Order) { o.Names = nil },
		`"a.*.edge.test"`:   func(o *Order) { o.Names = []string{"a.*.edge.test"} },
		`"192.0.2.1"`:       func(o *Order) { o.Names = []string{"192.0.2.1"} },
		`"*.test"`:          func(o *Order) { o.Names = []string{"*.test"} },
	} {
		o := edgeOrder()
		spoil(&o)
		if _, err := o.Checked(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	o := edgeOrder()
	o.Names = append(o.Names, "WWW.edge.test", "Edge.Test.", "a.b.edge.test")
	if o, err := o.Checked(); err != nil || fmt.Sprint(o.Names) != "[*.edge.test a.b.edge.test edge.test]" {
		t.Errorf("got %v and %v", o.Names, err)
	}
}

func TestNoCertificateIsOrderedForAPublishersNameWhicheverCameFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.place(false)
		time.Sleep(time.Minute)
		n.locked(func() { n.settings["publishers-names/depot-9"] = []byte("publish.edge.test") })
		time.Sleep(time.Hour)
		if orders, _ := n.counts(); orders != 1 || !strings.Contains(n.boxes[0].Fault(), "publish.edge.test") {
			t.Errorf("%d orders were placed, and the fault is %q", orders, n.boxes[0].Fault())
		}
		err := n.boxes[1].Place(t.Context(), edgeOrder(), true)
		if err == nil || object.AsRefusal(err).Reason != object.Conflict {
			t.Errorf("an order for *.edge.test got %v", err)
		}
	})
}
