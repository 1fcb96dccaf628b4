//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
)

const (
	// largestPlain is the most that a version has if it is kept in one file.
	largestPlain = 256 << 20
	// A large content is stamped at each multiple of stampEvery, so that a floor file says which part of what it is.
	stampEvery  = 64 << 10
	stampFormat = "%09d\n%012d\n"
	stampBytes  = 23
)

func stamp(c *content) {
	for at := 0; at+stampBytes <= len(c.data); at += stampEvery {
		copy(c.data[at:], fmt.Sprintf(stampFormat, c.id, at))
	}
}

// addPart makes a content of a file that is a stretch of a large one, from a stamp on. It gives nil for any other file.
func (l *library) addPart(file []byte) *Part {
	part := &Part{}
	if _, err := fmt.Sscanf(string(file[:min(len(file), stampBytes)]), "%d\n%d\n", &part.Of, &part.From); err != nil {
		return nil
	}
	part.To = part.From + len(file)
	l.mu.Lock()
	defer l.mu.Unlock()
	if part.Of < 1 || part.Of > len(l.all) || part.From < 0 {
		return nil
	}
	whole := l.all[part.Of-1]
	if len(whole.data) <= largestPlain || part.To > len(whole.data) || !bytes.Equal(file, whole.data[part.From:part.To]) {
		return nil
	}
	part.Content = len(l.all) + 1
	l.all = append(l.all, &content{id: part.Content, name: whole.name, data: whole.data[part.From:part.To], fate: whole.fate})
	l.byDigest[sha256.Sum256(file)] = part.Content
	l.parts[whole.id] = append(l.parts[whole.id], part.Content)
	return part
}

// addS3Part makes a content of a small multipart upload's part, to which a box with no room of its own gives a floor.
// It is no content of that name's, so an answer that has only those bytes is wrong.
func (l *library) addS3Part(name string, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &content{id: len(l.all) + 1, name: name, data: data, fate: &fate{}}
	c.inParts.Store(true)
	l.all = append(l.all, c)
	l.byDigest[sha256.Sum256(data)] = c.id
}

// filesOf gives the contents that have a floor for this one: its parts so far, or itself.
func (l *library) filesOf(id int) []int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if parts := l.parts[id]; parts != nil {
		return parts
	}
	return []int{id}
}
