package client

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// mostCookies is what Chromium and Firefox keep for one host.
	mostCookies = 180
	// A cookie that lasts longerThanARun needs no expiry.
	longerThanARun = 30 * 24 * time.Hour
)

// A jar is one client's cookies. There is one host, and every cookie is for all of it.
// net/http/cookiejar would sort them for every request, and give the collector a hundred pointers to follow for each client.
type jar struct {
	mu sync.Mutex
	// pairs is the Cookie header, oldest first.
	pairs    string
	expiries []expiry
}

type expiry struct {
	name string
	at   time.Time
}

// header is empty if there are no cookies.
func (j *jar) header(now time.Time) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	var ended []*http.Cookie
	for _, e := range j.expiries {
		if !e.at.After(now) {
			ended = append(ended, &http.Cookie{Name: e.name, MaxAge: -1})
		}
	}
	j.keepLocked(ended, now)
	return j.pairs
}

func (j *jar) keep(set []*http.Cookie, now time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.keepLocked(set, now)
}

func (j *jar) keepLocked(set []*http.Cookie, now time.Time) {
	if len(set) == 0 {
		return
	}
	var pairs []string
	if j.pairs != "" {
		pairs = strings.Split(j.pairs, "; ")
	}
	for _, cookie := range set {
		life := lifetime(cookie, now)
		j.expiries = slices.DeleteFunc(j.expiries, func(e expiry) bool { return e.name == cookie.Name })
		if life > 0 && life < longerThanARun {
			j.expiries = append(j.expiries, expiry{cookie.Name, now.Add(life)})
		}
		prefix := cookie.Name + "="
		switch i := slices.IndexFunc(pairs, func(pair string) bool { return strings.HasPrefix(pair, prefix) }); {
		case i >= 0 && life <= 0:
			pairs = slices.Delete(pairs, i, i+1)
		case i >= 0:
			pairs[i] = prefix + cookie.Value
		case life > 0:
			pairs = append(pairs, prefix+cookie.Value)
		}
	}
	j.pairs = strings.Join(pairs[max(0, len(pairs)-mostCookies):], "; ")
}

func lifetime(cookie *http.Cookie, now time.Time) time.Duration {
	switch {
	case cookie.MaxAge != 0:
		return time.Duration(cookie.MaxAge) * time.Second
	case !cookie.Expires.IsZero():
		return cookie.Expires.Sub(now)
	}
	return longerThanARun
}
