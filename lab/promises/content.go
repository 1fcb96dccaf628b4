//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A content is the body of one upload. No two are alike, and no two of one name have the same size,
// so even a HEAD or a short range says which it is of.
type content struct {
	id   int
	name string
	data []byte
	*fate
}

// A fate is what has become of an upload. A large one's parts share it.
type fate struct {
	inParts atomic.Bool // sent by a multipart upload, whose parts may outlast a run if it is not completed
	kept    atomic.Bool // acknowledged, and never asked to be released
	listed  atomic.Bool // among its name's versions at the end
}

type library struct {
	mu       sync.RWMutex
	all      []*content
	byName   map[string][]*content
	byDigest map[[32]byte]int
	parts    map[int][]int // by the large content that they are of
}

func newLibrary() *library {
	return &library{byName: map[string][]*content{}, byDigest: map[[32]byte]int{}, parts: map[int][]int{}}
}

func isText(name string) bool {
	return slices.ContainsFunc([]string{".txt", ".js", ".css", ".html"}, func(s string) bool { return strings.HasSuffix(name, s) })
}

// make adds a content of at least that size. It must be called before the content is sent.
func (l *library) make(name string, size int) *content {
	l.mu.Lock()
	for slices.ContainsFunc(l.byName[name], func(c *content) bool { return len(c.data) == size }) {
		size++
	}
	c := &content{id: len(l.all) + 1, name: name, data: make([]byte, size), fate: &fate{}}
	l.all = append(l.all, c)
	l.byName[name] = append(l.byName[name], c)
	l.mu.Unlock()

	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(c.id))
	rand.NewChaCha8(seed).Read(c.data)
	if isText(name) {
		for i, b := range c.data {
			c.data[i] = "tide wa\n"[b%8]
		}
	}
	copy(c.data, fmt.Sprintf("%09d\n", c.id))
	if size > largestPlain {
		stamp(c)
	}
	digest := sha256.Sum256(c.data)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byDigest[digest] = c.id
	return c
}

// add adds a content whose bytes are made from its number. No other of its name may have its size.
func (l *library) add(name string, bytesOf func(id int) []byte) *content {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &content{id: len(l.all) + 1, name: name, fate: &fate{}}
	c.data = bytesOf(c.id)
	l.all = append(l.all, c)
	l.byName[name] = append(l.byName[name], c)
	l.byDigest[sha256.Sum256(c.data)] = c.id
	return c
}

// makePart adds the first bytes of a content as another of the same name.
func (l *library) makePart(whole *content, size int) {
	l.add(whole.name, func(int) []byte { return whole.data[:size] })
}

// identify says which content of a name has that size, and those bytes at that offset. A size of -1 is unknown.
func (l *library) identify(name string, size, offset int, got []byte) int {
	const idBytes = 10
	if size < 0 && len(got) < idBytes {
		return 0
	}
	l.mu.RLock()
	candidates := l.byName[name]
	l.mu.RUnlock()
	for _, c := range candidates {
		if (size < 0 || size == len(c.data)) && offset <= len(c.data) && bytes.HasPrefix(c.data[offset:], got) {
			return c.id
		}
	}
	return wrongBytes
}

func (l *library) ofDigest(digest [32]byte) int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if id, ok := l.byDigest[digest]; ok {
		return id
	}
	return wrongBytes
}

func (l *library) get(id int) *content {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.all[id-1]
}
