package service

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/service/transact"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxForwardedBytes is the largest call that fits one message with room to spare. A larger one runs where it is, if it may.
	maxForwardedBytes = peer.MaxBodyBytes / 2
	// maxAttempts is how many other boxes are tried before the call is run here.
	maxAttempts = 3
	// probeAfter is how long a call may go unanswered before its host is asked whether it is
	// alive, and probeTimeout is how long it has to say so: a cold connection's three trips, and slack.
	probeAfter   = 250 * time.Millisecond
	probeTimeout = 750 * time.Millisecond
	// returnTime is kept back from a forwarded call's deadline, so that the host's own verdict arrives.
	returnTime = 300 * time.Millisecond
	// maxRoutes bounds how many services' whereabouts a box remembers.
	maxRoutes = 4096
	// maxDistances is how many of its nearest sites a box reports. Farther ones are never a caller's centre.
	maxDistances = 16
	// maxReportInterval is the longest that a box that keeps forwarding calls goes without reporting its distances.
	maxReportInterval = 2 * time.Second
	// unmeasuredRTT puts a host whose distance is not known after all the others.
	unmeasuredRTT = time.Second
)

var errMayHaveWritten = object.Refuse(object.NotNow,
	"no trusted box confirmed the call, and it may have been written, whole; a retry with the same Idempotency-Key counts once")

// A call is a request, made ready to run on any box.
type call struct {
	Name       object.Name    `cbor:"1,keyasint"`
	Env        []byte         `cbor:"2,keyasint"`
	Stdin      []byte         `cbor:"3,keyasint,omitempty"`
	MinVersion object.Version `cbor:"4,keyasint,omitempty"`
	// Seen is the text of all that the client's cookies say.
	Seen string `cbor:"5,keyasint,omitzero"`
	// Anchors go with Seen.
	Anchors string `cbor:"183,keyasint,omitzero"`
	// Newest is set when the client's box is up to date, to the version that it would serve.
	// A host that can't do as well declines, so forwarding never hides a publish.
	Newest object.Version `cbor:"6,keyasint,omitempty"`
	// Start asks the box to run the service even if it doesn't yet.
	Start   bool          `cbor:"7,keyasint,omitempty"`
	Timeout time.Duration `cbor:"8,keyasint,omitempty"`
	// Distances rides on a call now and then. The answer then says where else the service runs.
	Distances hosting.Distances `cbor:"9,keyasint,omitempty"`
	// Lost is what Seen may no longer show, after a forced recovery.
	Lost session.Lost `cbor:"10,keyasint,omitzero"`
	// KnowsPowers is set if the client's box knows that the bucket has some, and so won't repeat the call unsafely.
	KnowsPowers bool `cbor:"161,keyasint,omitempty"`
	// IsHandedOver is set on its way to the bucket's arbiter.
	IsHandedOver bool `cbor:"162,keyasint,omitempty"`
	// Rest is set when Stdin is only the start.
	Rest *answerRef `cbor:"163,keyasint,omitempty"`
	// MayReadAll is set if the client has shown a right to all of the bucket's private names.
	MayReadAll bool `cbor:"164,keyasint,omitempty"`
	// Client and Right are tested before the call has an effect.
	Client *transact.Client `cbor:"165,keyasint,omitempty"`
	Right  private.Right    `cbor:"166,keyasint,omitzero"`
	// Release is set if one of its rules has led to the call.
	Release object.Version `cbor:"180,keyasint,omitempty"`
	// SiteURI is what the client asked for, if a site's rule has led to the call.
	SiteURI []byte `cbor:"181,keyasint,omitempty"`
	// Route is what the client's box took the host name for. It is tested as Right is.
	Route object.Route `cbor:"182,keyasint,omitzero"`
	// hasSent is set at the box that runs the call, once it has made a request that may have had an effect.
	hasSent bool
}

// isOutdatedBy reports whether a module is of a later release than the rule that led to the call.
func (c *call) isOutdatedBy(module *object.Record) bool {
	return c.Release != 0 && module.Stored != 0 && module.Version > c.Release
}

// query asks for the service's module, within the client's bounds.
func (c *call) query(jar *session.Jar) api.Query {
	q := api.Query{Name: c.Name, MinVersion: c.MinVersion, Host: c.Route.Host}
	jar.Bound(&q)
	c.Lost.Bound(&q)
	return q
}

// A result is how a call ended: with Stdout, or with a Reason.
type result struct {
	Stdout []byte        `cbor:"1,keyasint,omitempty"`
	Reason object.Reason `cbor:"2,keyasint,omitempty"`
	Detail string        `cbor:"3,keyasint,omitempty"`
	// Version is the one that ran, or that turned out to be no service. Zero promises that nothing ran.
	Version object.Version `cbor:"4,keyasint,omitempty"`
	Stale   bool           `cbor:"5,keyasint,omitempty"`
	Others  []hosting.Host `cbor:"7,keyasint,omitempty"`
	// Rest is set when Stdout is only the start.
	Rest *answerRef `cbor:"8,keyasint,omitempty"`
	// Private is set if the bucket was, where the service ran, when it ended.
	Private bool `cbor:"9,keyasint,omitempty"`
	// AsOf is a position in the ledger. The result tells of nothing that was published after it.
	AsOf object.Version `cbor:"10,keyasint,omitempty"`
	// Shown is what this call came across, marked as of the host's ledger. Key 6 had all that the client had seen.
	Shown string `cbor:"11,keyasint,omitzero"`
	// HasPowers goes with the refusal of a call whose box did not know so.
	HasPowers bool `cbor:"161,keyasint,omitempty"`
	// Basis is set if others may be given the answer. Age is set if it was made for another.
	Basis *basis        `cbor:"162,keyasint,omitempty"`
	Age   time.Duration `cbor:"163,keyasint,omitempty"`
	// LaterRelease goes with the refusal of a call that an earlier one's rule has led to.
	LaterRelease object.Version `cbor:"180,keyasint,omitempty"`
	// HasSent is set if the service made a request that may have had an effect.
	HasSent bool `cbor:"230,keyasint,omitempty"`
}

func (r result) refused(err error) result {
	refusal := object.AsRefusal(err)
	r.Stdout = nil
	r.Reason = refusal.Reason
	r.Detail = strings.ToValidUTF8(refusal.Detail[:min(len(refusal.Detail), maxDetailBytes)], "?")
	return r
}

// A route is where a box last heard that a service runs.
type route struct {
	hosts          []hosting.Host
	used, reported time.Time
}

// dispatch runs a call here or on another box.
func (s *Services) dispatch(ctx context.Context, c call) (last result, _ api.Source) {
	mayHaveWritten := false
	defer func() { // A host knows only that its own try wrote nothing.
		if mayHaveWritten && last.Reason != 0 && last.Reason != object.KeyReused {
			last = last.refused(errMayHaveWritten)
			last.LaterRelease = 0
		}
	}()
	self := s.Net.Self()
	if self.Trusted && s.isRetry(&c) { // which needs no host, and may have no service
		return s.replay(ctx, &c), api.FromBox
	}
	mayAnswer := func() bool { return s.mayRun(c.Name) && (self.Trusted || !s.isRetry(&c)) }
	var avoid []roster.Box
	fitsMessage := len(c.Env)+len(c.Stdin) <= maxForwardedBytes
	failure := result{}.refused(errNeedsTrusted)
	for attempt := 0; attempt < maxAttempts && (fitsMessage || !mayAnswer()) && ctx.Err() == nil; attempt++ {
		powers := s.powersOf(c.Name)
		c.KnowsPowers = powers != nil
		host, report, known := s.choose(c.Name, avoid)
		if !known {
			s.learn(c.Name, s.find(ctx, c.Name, avoid), false)
			host, report, known = s.choose(c.Name, avoid)
			c.Start = true
		}
		if (!known || host.Box == self.Box) && !mayAnswer() { // the registrars may be beyond a cut
			host, known = s.nearestOf(s.trustedHosts(), avoid)
		}
		if !known || host.Box == self.Box {
			break
		}
		c.Distances = nil
		if report {
			c.Distances = s.distances()
		}
		r, mayHaveRun := s.forward(ctx, host, c)
		if r.HasPowers && !c.KnowsPowers && s.Catalog.Await(ctx, r.AsOf) == nil {
			continue
		}
		mayRetry := r.Reason == object.NotNow && r.LaterRelease == 0 && (c.isRepeatable(powers) || !mayHaveRun)
		if !mayRetry {
			if host.Site == self.Site {
				return r, api.FromSite
			}
			return r, api.FromRemote
		}
		if mayHaveRun {
			failure = r
			mayHaveWritten = mayHaveWritten || powers.MayWrite()
		}
		c.Start = c.Start || !mayAnswer() // this box is no last resort
		avoid = append(avoid, host.Box)
		s.unlearn(c.Name, host.Box)
	}
	if !mayAnswer() {
		return failure, api.FromRemote
	}
	c.KnowsPowers = true
	c.Newest = 0
	c.Start = true
	c.Distances = nil
	return s.run(ctx, self, c), api.FromBox
}

func (s *Services) trustedHosts() (hosts []hosting.Host) {
	for _, m := range s.trustedBoxes() {
		hosts = append(hosts, hosting.Host{Box: m.Box, Site: m.Site})
	}
	return hosts
}

// choose picks the box for a call, and says whether it is time to report distances to it.
func (s *Services) choose(name object.Name, avoid []roster.Box) (host hosting.Host, report, known bool) {
	self := s.Net.Self()
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	here := hosting.Host{Box: self.Box, Site: self.Site}
	h := s.hosted[name]
	r := s.routes[name]
	var hosts []hosting.Host
	switch {
	case h != nil && h.current != nil && !h.copy.Overloaded():
		return here, false, true
	case h != nil && h.current != nil:
		hosts = append(slices.Clone(h.others), here)
	case r != nil:
		hosts = r.hosts
		r.used = now
		report = now.Sub(r.reported) > min(s.renewEvery(), maxReportInterval)
		if report {
			r.reported = now
		}
	}
	host, known = s.nearestOf(hosts, avoid)
	return host, report, known
}

// nearestOf picks the nearest host that may be alive. Boxes in one site are equally near, and share the calls.
func (s *Services) nearestOf(hosts []hosting.Host, avoid []roster.Box) (host hosting.Host, found bool) {
	self := s.Net.Self()
	nearest := time.Duration(0)
	ties := 0
	for _, candidate := range hosts {
		rtt, measured := s.Net.RTT(candidate.Site)
		if candidate.Site == self.Site {
			rtt = 0
		} else if !measured {
			rtt = unmeasuredRTT
		}
		link := s.Net.Link(candidate.Box)
		if link.Slow {
			rtt += unmeasuredRTT + link.Service
		}
		suspected := candidate.Box != self.Box && link.Suspect
		if suspected || slices.Contains(avoid, candidate.Box) {
			continue
		}
		if ties == 0 || rtt < nearest {
			nearest = rtt
			ties = 0
		}
		if rtt == nearest {
			ties++
			if rand.IntN(ties) == 0 {
				host = candidate
			}
		}
	}
	return host, ties > 0
}

// learn replaces a route, or adds to it. An answer can't be verified as bytes can, so only trusted boxes may give
// one on another's behalf: a stolen ordinary box can lie to its own clients, and to nobody else's.
func (s *Services) learn(name object.Name, hosts []hosting.Host, add bool) {
	members := s.Catalog.Roster()
	hosts = slices.DeleteFunc(hosts, func(h hosting.Host) bool {
		m, _ := members.Lookup(h.Box)
		return !m.Trusted
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.routes[name] == nil {
		if len(s.routes) >= maxRoutes {
			clear(s.routes)
		}
		s.routes[name] = &route{}
		s.startTicking()
	}
	r := s.routes[name]
	for _, h := range r.hosts {
		if add && len(hosts) < maxFound && !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	r.hosts = hosts
	r.used = time.Now()
}

func (s *Services) unlearn(name object.Name, box roster.Box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	is := func(h hosting.Host) bool { return h.Box == box }
	if r := s.routes[name]; r != nil {
		r.hosts = slices.DeleteFunc(r.hosts, is)
	}
	if h := s.hosted[name]; h != nil {
		h.others = slices.DeleteFunc(h.others, is)
	}
}

func (s *Services) distances() hosting.Distances {
	neighbours := s.Net.Neighbours()
	distances := hosting.Distances{}
	for _, n := range neighbours[:min(len(neighbours), maxDistances)] {
		distances[n.Site] = n.RTT
	}
	return distances
}

// forward sends a call to a host. A failure of the host or the link is a result with the reason NotNow.
func (s *Services) forward(ctx context.Context, host hosting.Host, c call) (r result, mayHaveRun bool) {
	// Connecting first keeps "it was never there" apart from "it may have run".
	if !s.Net.Link(host.Box).Warm && !s.probe(ctx, host.Box) {
		return r.refused(peer.ErrUnreachable), false
	}
	if len(c.Env)+len(c.Stdin) > maxForwardedBytes && len(c.Stdin) > pieceBytes {
		rest, err := s.long.keep(host.Box, c.Stdin)
		if err != nil {
			return r.refused(err), false
		}
		c.Stdin = c.Stdin[:pieceBytes]
		c.Rest = &rest
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := time.AfterFunc(probeAfter, func() {
		for s.probe(ctx, host.Box) {
			sleep.For(ctx, probeAfter)
		}
		cancel()
	})
	defer watch.Stop()

	deadline, _ := ctx.Deadline()
	c.Timeout = time.Until(deadline) - returnTime
	r, err := ask[result](ctx, s.Net, host.Box, peer.KindServiceCall, classFor(len(c.Stdin)), c)
	if err == nil && r.Rest != nil {
		r.Stdout, err = s.collect(ctx, host.Box, r.Stdout, *r.Rest)
		r.Rest = nil
	}
	if err != nil {
		return result{}.refused(object.Refuse(object.NotNow, "the call went to %s, which did not answer; it may have run", host.Box)), true
	}
	if c.Distances != nil && r.Version != 0 {
		s.learn(c.Name, append(r.Others, host), false)
	}
	return r, r.Version != 0
}

// probe tells a slow service from a dead or paused box.
func (s *Services) probe(ctx context.Context, box roster.Box) bool {
	if ctx.Err() != nil {
		return false
	}
	limited, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	s.Net.Probe(box) // so that it is a suspect by the time that it fails
	_, err := ask[struct{}](limited, s.Net, box, peer.KindServiceProbe, peer.Urgent, struct{}{})
	return err == nil
}

func classFor(bytes int) peer.Class {
	if bytes > object.ChunkBytes {
		return peer.Bulk
	}
	return peer.Urgent
}

func (s *Services) serveForwarded(ctx context.Context, from roster.Member, c call) (result, error) {
	if _, err := object.ParseName(string(c.Name)); err != nil || !isService(c.Name) || len(c.Distances) > maxDistances {
		return result{}, object.Refuse(object.Malformed, "that is not a call to a service")
	}
	if !s.forwarded.enter() {
		return result{}.refused(errStopping), nil
	}
	defer s.forwarded.leave()
	if !s.calls.take(c.Name.Bucket()) {
		return result{}.refused(errTooManyCalls), nil
	}
	defer s.calls.free(c.Name.Bucket())
	ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, callTimeout))
	defer cancel()
	if c.Rest != nil {
		bytes := int64(min(max(c.Rest.Bytes, 0), maxBodyBytes))
		if !s.collecting.TryAcquire(bytes) {
			return result{}.refused(errTooManyCalls), nil
		}
		defer s.collecting.Release(bytes)
		stdin, err := s.collect(ctx, from.Box, c.Stdin, *c.Rest)
		if err != nil {
			return result{}.refused(err), nil
		}
		c.Stdin = stdin
		c.Rest = nil
	}
	r := s.runOrReuse(ctx, from, c)
	r.Private = r.Private || s.Gate.IsPrivate(c.Name)
	if r.Reason != 0 {
		r.AsOf = s.Catalog.Position() // a refusal may tell of a version that was never read
	}
	if len(r.Stdout) > pieceBytes {
		rest, err := s.long.keep(from.Box, r.Stdout)
		if err != nil {
			return r.refused(r.withheld(err)), nil
		}
		r.Stdout = r.Stdout[:pieceBytes]
		r.Rest = &rest
	}
	return r, nil
}

// runOrReuse lets the boxes that forward calls to this one share its answers.
func (s *Services) runOrReuse(ctx context.Context, from roster.Member, c call) result {
	run := func() result { return s.run(ctx, from, c) }
	if c.Newest == 0 || c.Newest > s.Catalog.Position() {
		return run()
	}
	service, known := s.Catalog.At(c.Name, c.Newest)
	if !known {
		return run()
	}
	jar := s.Network.Resume(c.Seen, c.Anchors, c.Lost)
	r, _ := s.answers.reuse(ctx, &c, &service, &jar, run)
	return r
}
