package doors

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// The bucket docs is also a folder of the other two, so a box that is wrong about a host name reads the wrong file.
var (
	buckets = []string{"blue", "green", "docs"}
	hosts   = []string{"www.example", "shop.example"}
	keys    = []string{"index.html", "terms.txt", "docs/terms.txt", "help.html", "help/index.html", "404.html", "app.wasm"}
	rules   = []string{
		"",
		"/help /terms.txt 302!",
		"/api/* /app.wasm/:splat 200\n/offer /help.html 200",
		"/api/* /terms.txt 301\n/terms.txt /404.html 410!\n/* /index.html 200",
	}
)

// A story is one seed's changes to a network.
type story struct {
	*network
	random *rand.Rand
	// at is where they are made.
	at *box
	// written counts the bodies and rules, so that no two are alike.
	written int
	// tokens are revoked in turn. Each has an observer's, a publisher's and a link that the publisher has signed.
	tokens []credentials
	// numbered are the versions that are read by number: each bucket's first two of terms.txt.
	numbered []object.Record
}

type credentials struct {
	observer, publisher access.Keys
	links               map[string]string // by bucket
}

func pick[T any](s *story, from []T) T { return from[s.random.IntN(len(from))] }

func (s *story) begin() {
	for _, bucket := range buckets {
		for _, key := range keys {
			s.publish(object.Name(bucket+"/"+key), false)
		}
		first, _ := s.at.ledger.Newest(object.Name(bucket + "/terms.txt"))
		s.numbered = append(s.numbered, first, s.publish(first.Name, false))
	}
	s.configure("blue", object.BucketChange{Hosts: &[]string{hosts[0]}})
	s.configure("green", object.BucketChange{Private: new(true)})
	s.issueTokens()
}

func (s *story) issueTokens() {
	c := credentials{links: map[string]string{}}
	var err error
	c.observer, err = s.at.keyring.Create(s.Context(), access.Grant{Role: access.Observer})
	s.must(err)
	c.publisher, err = s.at.keyring.Create(s.Context(), access.Grant{Role: access.Publisher})
	s.must(err)
	grant, err := s.at.keyring.Bearer("Bearer " + c.publisher.Token)
	s.must(err)
	for _, bucket := range buckets {
		c.links[bucket], _, err = s.at.gate.Sign(grant, bucket+"/", 24*time.Hour)
		s.must(err)
	}
	s.tokens = append(s.tokens, c)
}

func (s *story) publisherToken() string { return s.tokens[len(s.tokens)-1].publisher.Token }

// change makes one entry that bears on some reads, and says what it was.
func (s *story) change() string {
	bucket := pick(s, buckets)
	name := object.Name(bucket + "/" + pick(s, keys))
	switch s.random.IntN(10) {
	case 0, 1:
		return s.moveHost(pick(s, hosts), bucket)
	case 2:
		isPrivate := !s.at.ledger.Bucket(bucket).Private
		s.configure(bucket, object.BucketChange{Private: &isPrivate})
		return fmt.Sprint(bucket, " private: ", isPrivate)
	case 3:
		c := s.tokens[len(s.tokens)-1]
		id := pick(s, []string{c.observer.AccessKey, c.publisher.AccessKey})
		s.must(s.at.keyring.Revoke(s.Context(), id))
		return "revoked " + id
	case 4, 5:
		return s.deploy(bucket)
	case 6:
		_, err := s.at.Publisher.Delete(s.Context(), name, object.Condition{})
		return fmt.Sprint("deleted ", name, ": ", err)
	case 7:
		rec := pick(s, s.numbered)
		_, err := s.at.Publisher.Erase(s.Context(), rec.Name, rec.Version)
		return fmt.Sprint("erased ", rec.Version, ": ", err)
	case 8:
		cors := []object.CORSRule{{AllowedOrigin: []string{pick(s, []string{pageOrigin, "https://other.example"})}, AllowedMethod: []string{"GET"}}}
		s.configure(bucket, object.BucketChange{Fallback: new(pick(s, []string{"", "index.html"})), CORS: &cors})
		return "fallback and CORS of " + bucket
	}
	s.publish(name, false)
	return "published " + string(name)
}

func (s *story) configure(bucket string, change object.BucketChange) {
	s.Helper()
	s.must(s.at.ledger.Configure(s.Context(), bucket, change))
}

// moveHost frees a host name, or gives a free one to a bucket in place of its own.
func (s *story) moveHost(host, to string) string {
	if owner, isTaken := s.at.ledger.BucketAt(host); isTaken {
		s.configure(owner, object.BucketChange{Hosts: &[]string{}})
		return "freed " + host
	}
	s.configure(to, object.BucketChange{Hosts: &[]string{host}})
	return "gave " + host + " to " + to
}

func (s *story) publish(name object.Name, isStaged bool) object.Record {
	s.Helper()
	s.written++
	body := fmt.Sprint(name, " #", s.written)
	rec, err := s.at.Publisher.Publish(s.Context(), api.Upload{Name: name, Size: int64(len(body)), Body: strings.NewReader(body), Staged: isStaged})
	s.must(err)
	return rec
}

func (s *story) deploy(bucket string) string {
	var files []object.Version
	var site object.SiteRules
	for _, key := range keys {
		if key == "index.html" || s.random.IntN(3) > 0 {
			files = append(files, s.publish(object.Name(bucket+"/"+key), true).Version)
			site.HasNotFoundPage = site.HasNotFoundPage || key == object.NotFoundPage
		}
	}
	site.Headers = fmt.Sprint("/*\n  X-Rules: ", s.written)
	site.Redirects = pick(s, rules)
	_, err := s.at.ledger.Deploy(s.Context(), bucket, files, site, "", 0)
	s.must(err)
	return fmt.Sprintf("deployed %s with %q", bucket, site.Redirects)
}
