//go:build linux

package main

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// How an origin says where its answer ends.
const (
	byLength = "length"
	byChunks = "chunks"
	byClose  = "close"
)

// movedFolder has names that the origin redirects or hasn't got, until a publisher writes them.
const movedFolder = mirrorBucket + "/moved/"

// originsCookie is what the origin sets with some answers. No reader may get it.
const originsCookie = "origins-session"

// An origin is the server behind mirrorBucket. It speaks HTTP by hand, so that it can die in mid-answer.
type origin struct {
	url   string
	mu    sync.Mutex
	files map[string]*originFile
	reads []Op // of each file, oldest first
}

type originFile struct {
	data     []byte
	framing  string
	headers  string
	moved    bool
	diesAt   int // the bytes after which its first answer is cut short, or 0
	answered bool
}

func startOrigin() (*origin, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	cleanUpWith(func() { listener.Close() })
	o := &origin{url: "http://" + listener.Addr().String(), files: map[string]*originFile{}}
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(acceptPause)
				continue
			}
			go o.answer(conn)
		}
	}()
	return o, nil
}

func (o *origin) answer(conn net.Conn) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	file, ok := o.take(mirrorBucket+request.URL.RequestURI(), request.Method)
	if !ok {
		fmt.Fprint(conn, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		return
	}
	if file.moved {
		fmt.Fprint(conn, "HTTP/1.1 302 Found\r\nLocation: https://elsewhere.test/\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		return
	}
	head := "HTTP/1.1 200 OK\r\nConnection: close\r\n"
	head += file.headers
	var before, after string
	switch file.framing {
	case byLength:
		head += fmt.Sprintf("Content-Length: %d\r\n", len(file.data))
	case byChunks:
		head += "Transfer-Encoding: chunked\r\n"
		before = fmt.Sprintf("%x\r\n", len(file.data))
		after = "\r\n0\r\n\r\n"
	}
	switch {
	case request.Method == http.MethodHead:
		fmt.Fprintf(conn, "%s\r\n", head)
	case file.diesAt > 0 && !file.answered:
		fmt.Fprintf(conn, "%s\r\n%s%s", head, before, file.data[:file.diesAt])
	default:
		fmt.Fprintf(conn, "%s\r\n%s%s%s", head, before, file.data, after)
	}
}

// take gives a file as it was before this request.
func (o *origin) take(name, method string) (originFile, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	file := o.files[name]
	if file == nil {
		return originFile{}, false
	}
	was := *file
	file.answered = file.answered || method == http.MethodGet
	return was, true
}

// stockOrigin gives the origin a new file. The part that it may send is a content too, so that a disk or an answer that has it can be told.
func (t *trial) stockOrigin(d dice) {
	name := fmt.Sprint(mirrorBucket, pick(d, []string{"/", "/mid/"}), t.serial.Add(1))
	whole := t.library.make(name, sizeOf(name, d))
	file := &originFile{data: whole.data, framing: pick(d, []string{byLength, byChunks, byClose})}
	if d.chance(0.4) {
		file.diesAt = len(whole.data) / 3
		t.library.makePart(whole, file.diesAt)
	}
	read := Op{Kind: "pull", Name: name, Framing: file.framing}
	const setCookie = "Set-Cookie: " + originsCookie + "=1\r\n"
	if d.chance(0.2) {
		file.headers = pick(d, []string{"Cache-Control: private\r\n", setCookie})
	} else {
		file.headers = pick(d, []string{"", "", setCookie + "Cache-Control: public\r\n", setCookie + "Cache-Control: s-maxage=600\r\n"})
		read.Want = whole.id
	}
	t.origin.mu.Lock()
	defer t.origin.mu.Unlock()
	t.origin.files[name] = file
	t.origin.reads = append(t.origin.reads, read)
}

// A puller reads one of the origin's files, most often a new one.
func (t *trial) puller(d dice) {
	t.origin.mu.Lock()
	reads := t.origin.reads
	t.origin.mu.Unlock()
	if d.chance(0.7) {
		reads = reads[max(0, len(reads)-5):]
	}
	op := pick(d, reads)
	b := t.readerBox(d)
	t.briefly(func() { t.do(&op, b, extras{}) })
}

// changeAtOrigin gives a name a new content there.
func (t *trial) changeAtOrigin(name string, d dice) int {
	c := t.library.make(name, sizeOf(name, d))
	t.origin.mu.Lock()
	defer t.origin.mu.Unlock()
	t.origin.files[name] = &originFile{data: c.data, framing: byLength}
	return c.id
}

// pullNew has a new file of the origin's fetched.
func (t *trial) pullNew(d dice) (name string, served bool) {
	name = fmt.Sprint(mirrorBucket, "/purged/", t.serial.Add(1), ".bin")
	return name, t.do(&Op{Kind: "pull", Name: name, Want: t.changeAtOrigin(name, d), Framing: byLength}, t.readerBox(d), extras{}).hasBytes()
}

// A censor gives up on a purge, and then takes the file down at another box. It reads it 10 s after the first box is back.
func (t *trial) censor(d dice) {
	name, served := t.pullNew(d)
	left := t.ailingBox(d)
	if !served || !t.postAndHangUp("/-/purge/"+name, left, d) {
		return
	}
	takedown := t.do(&Op{Kind: "delete", Name: name}, t.writerBox(d), extras{})
	if !takedown.acked() {
		return
	}
	until(patience, func() bool { return left.up.Load() || t.over.Load() })
	time.Sleep(visibleIn * time.Second)
	each([]*box{left, t.readerBox(d)}, 2, func(b *box) { t.do(&Op{Kind: "purged", Name: name, Takedown: takedown.Version}, b, extras{}) })
}

// A purger has a file fetched, changes it at the origin, and purges it. From 10 s later it reads it at several boxes.
func (t *trial) purger(d dice) {
	name, served := t.pullNew(d)
	if !served {
		return
	}
	changed := t.changeAtOrigin(name, d)
	if t.net.ask(t.writerBox(d), "POST", "/-/purge/"+name, nil, nil)/100 != 2 {
		return
	}
	time.Sleep(visibleIn * time.Second)
	each(sample(d, t.net.Boxes, 4), 4, func(b *box) { t.do(&Op{Kind: "purged", Name: name, Want: changed}, b, extras{}) })
}

// An inquirer reads one key with several queries, each of which the origin answers in its own way.
// Then all the answers change and the key is purged, or a publisher writes it. From 10 s later it reads them again.
func (t *trial) inquirer(d dice) {
	name := fmt.Sprint(mirrorBucket, "/times/", t.serial.Add(1), ".bin")
	queries := []string{"", "stop=harbor", "stop=airport"}
	wants := map[string]int{}
	change := func() {
		t.origin.mu.Lock()
		defer t.origin.mu.Unlock()
		for _, query := range queries {
			c := t.library.make(name, sizeOf(name, d))
			wants[query] = c.id
			t.origin.files[strings.TrimSuffix(name+"?"+query, "?")] = &originFile{data: c.data, framing: byLength}
		}
	}
	read := func(kind string) (served bool) {
		served = true
		for _, query := range sample(d, slices.Concat(queries, queries), 2*len(queries)) {
			op := &Op{Kind: kind, Name: name, Query: query, Want: wants[query], Framing: byLength}
			served = t.do(op, t.readerBox(d), extras{}).hasBytes() && served
		}
		return served
	}
	change()
	if !read("pull") { // a fetch may still be under way
		return
	}
	if d.chance(0.5) {
		change()
		if t.net.ask(t.writerBox(d), "POST", "/-/purge/"+name, nil, nil)/100 != 2 {
			return
		}
	} else if put := t.do(t.put(name, d), t.writerBox(d), extras{}); put.acked() {
		for _, query := range queries {
			wants[query] = put.Sent
		}
	} else {
		return
	}
	time.Sleep(visibleIn * time.Second)
	read("purged")
}

// A settler has boxes learn that the origin redirects a name, or hasn't got it. It then publishes the name, and a rider who has
// seen that goes round those boxes.
func (t *trial) settler(d dice) {
	serial := t.serial.Add(1)
	name := fmt.Sprint(movedFolder, serial)
	if d.chance(0.6) {
		t.origin.mu.Lock()
		t.origin.files[name] = &originFile{moved: true}
		t.origin.mu.Unlock()
	}
	boxes := []*box{t.readerBox(d), t.readerBox(d), t.readerBox(d)}
	for _, b := range boxes {
		t.briefly(func() { t.do(&Op{Kind: "get", Name: name}, b, extras{}) })
	}
	publisher := t.writerBox(d)
	if !t.do(t.put(name, d), publisher, extras{}).acked() {
		return
	}
	r := t.newRider(fmt.Sprint("settler", serial), pick(d, []string{"header", "etag", "cookie"}), []string{name})
	for _, b := range append([]*box{publisher}, boxes...) {
		r.readAt(b, name, d)
	}
}
