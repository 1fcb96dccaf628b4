//go:build faults

package faults

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// linkSlack is how long a link may outlive its time: the signer's date, and the checker's, may each be 30 s off.
const linkSlack = time.Minute

// latestOffers are about those of the buckets that are still changing.
const latestOffers = 12

// A shop opens bucket after bucket. Each has one page and a service that reads it. It begins public, then turns
// private, and then has a seller's token revoked. The page is published again after each step, and faults fall where they will.
type shop struct {
	*bucketTrial
	workers *workers
	// offers are the visits that can be made, and closed the pages whose buckets are done with.
	offers []visit
	closed []string
}

func (tr *bucketTrial) privateLoad() {
	s := &shop{bucketTrial: tr, workers: tr.newWorkers()}
	for range 2 {
		c := tr.newClient(judge.Nothing)
		s.workers.every(0, func() { s.open(c) })
	}
	writer := tr.newClient(judge.Nothing)
	s.workers.every(writePause, func() {
		tr.mu.Lock()
		closed := s.closed
		tr.mu.Unlock()
		if len(closed) > 0 {
			tr.put(tr.somewhere(writer.random), pick(writer.random, closed), 3000)
		}
	})
	for range 16 {
		c := tr.newVisitor(judge.Nothing)
		s.workers.every(readPause, func() {
			tr.mu.Lock()
			offers := s.offers
			tr.mu.Unlock()
			if len(offers) == 0 {
				return
			}
			v := pick(c.random, pick(c.random, [][]visit{offers, offers[max(0, len(offers)-latestOffers):]}))
			v = c.vary(v, "", "", "host", "s3", "path", "call")
			if v.door == "" && c.random.IntN(2) == 0 {
				v.pinned = s.anyVersion(c, v.name)
			}
			tr.visit(c, tr.anywhere(c), v)
		})
	}
}

func (s *shop) anyVersion(c *client, name string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.record.Writes[pick(c.random, s.contents[name]).id-1]; w.Acknowledged() {
		return w.Version
	}
	return 0
}

// insist repeats a step at one trusted box after another, until it is acknowledged or the load is stopped.
func (s *shop) insist(c *client, step func(*harness.Box) bool) (w judge.Write, ok bool) {
	for w.From = s.now(); ; {
		b := s.trustedNear(s.somewhere(c.random))
		if step(b) {
			w.Box = b.Name
			w.To = s.now()
			w.Status = http.StatusOK
			return w, true
		}
		select {
		case <-s.workers.stopping:
			return w, false
		case <-time.After(writePause):
		}
	}
}

// offer lets visitors show a link, or with "" nothing, and returns the pass's number.
func (s *shop) offer(page, link, what string, end judge.Span) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.record.Passes = append(s.record.Passes, judge.Pass{What: what, End: judge.Write{Span: end}, Closed: judge.Span{From: judge.Forever, To: judge.Forever}})
	s.offers = append(s.offers, visit{ask: ask{name: page}, link: link, pass: len(s.record.Passes)})
	return len(s.record.Passes)
}

// end takes the step that ends some passes.
func (s *shop) end(c *client, passes []int, method, path string, request any) (judge.Write, bool) {
	set := func(w judge.Write) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, p := range passes {
			s.record.Passes[p-1].End = w
		}
	}
	began := s.now()
	set(judge.Write{Span: judge.Span{From: began, To: judge.Forever}})
	w, ok := s.insist(c, func(b *harness.Box) bool { return s.administer(b, method, path, request).Status/100 == 2 })
	w.From = began
	if ok {
		set(w)
	}
	return w, ok
}

func (s *shop) open(c *client) {
	const stepPause = 4 * time.Second
	bucket := fmt.Sprint("paid-", s.now().Nanoseconds())
	page := bucket + "/page.html"
	never := judge.Span{From: judge.Forever, To: judge.Forever}
	var seller struct {
		Token     string
		AccessKey string `json:"access_key"`
	}
	var good, sold, elsewhere, brief string
	sign := func(token *string, prefix, lifetime string, link *string) func(*harness.Box) bool {
		return func(b *harness.Box) bool {
			var signed struct{ Query string }
			json.Unmarshal(harness.Do(http.MethodPost, b.URL+"/-/sign/"+prefix+"?for="+lifetime, nil, "Authorization", "Bearer "+*token).Body, &signed)
			*link = signed.Query
			return *link != ""
		}
	}
	publish := func(b *harness.Box) bool {
		w := s.put(b, page, 3000)
		return w.Acknowledged()
	}
	steps := func(all ...func(*harness.Box) bool) bool {
		return !slices.ContainsFunc(all, func(step func(*harness.Box) bool) bool {
			_, ok := s.insist(c, step)
			return !ok
		})
	}
	if !steps(func(b *harness.Box) bool {
		return s.administer(b, http.MethodPatch, "/v1/buckets/"+bucket, map[string]any{"hosts": []string{hostOf(bucket)}}).Status == http.StatusOK
	}, func(b *harness.Box) bool {
		a := s.administer(b, http.MethodPost, "/v1/tokens", map[string]any{"role": "publisher", "buckets": []string{bucket}})
		return a.Status/100 == 2 && json.Unmarshal(a.Body, &seller) == nil
	}, func(b *harness.Box) bool {
		return b.Put(courier.Name(bucket), []byte(courier.Module)).Status == http.StatusCreated
	}, publish, sign(&s.Token, bucket, "24h", &good), sign(&seller.Token, bucket, "24h", &sold),
		sign(&s.Token, bucket+"/other/", "24h", &elsewhere), sign(&s.Token, bucket, "1ms", &brief)) {
		return
	}
	strangers := []int{s.offer(page, "", "no link", never), s.offer(page, elsewhere, "a link to other names", never), s.offer(page, good+"A", "a forged link", never)}
	customers := []int{s.offer(page, sold, "a seller's link", never), s.offer(page, good, "a good link", never)}
	time.Sleep(stepPause)
	closed, ok := s.end(c, strangers, http.MethodPatch, "/v1/buckets/"+bucket, map[string]any{"private": true})
	if !ok {
		return
	}
	customers = append(customers, s.offer(page, brief, "an expired link", judge.Span{To: s.now() + linkSlack}))
	s.mu.Lock()
	for _, p := range slices.Concat(strangers, customers) {
		s.record.Passes[p-1].Closed = closed.Span
	}
	s.mu.Unlock()
	if !steps(publish) {
		return
	}
	time.Sleep(stepPause)
	if _, ok := s.end(c, customers[:1], http.MethodDelete, "/v1/tokens/"+seller.AccessKey, nil); ok && steps(publish) {
		s.mu.Lock()
		s.closed = append(s.closed, page)
		s.mu.Unlock()
		time.Sleep(stepPause)
	}
}
