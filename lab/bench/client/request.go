package client

import (
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"time"

	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

// ask sends the try's request, on its rider's own connection if it has one, and is otherwise as a pool's.
func (t *try) ask() (answer *http.Response, release func(whole bool), err error) {
	if t.rider == nil {
		return t.pool.ask(t.ctx, t.plainRequest(), t)
	}
	ctx := httptrace.WithClientTrace(t.ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		t.interim()
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+system.HostName+t.target(), nil)
	if err != nil {
		return nil, nil, err
	}
	t.eachHeader(request.Header.Set)
	answer, err = way{crowd: t.crowd, rider: t.rider, box: t.pool.box, addr: t.pool.addr, link: t.ReadersLink}.RoundTrip(request)
	if errors.Is(err, errNoConnection) {
		t.starving()
	}
	return answer, func(bool) { answer.Body.Close() }, err
}

func (t *try) plainRequest() []byte {
	b := append(append(make([]byte, 0, 256), "GET "...), t.target()...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), t.pool.addr...)
	t.eachHeader(func(name, value string) {
		b = append(append(b, "\r\n"...), name...)
		b = append(append(b, ": "...), value...)
	})
	return append(b, "\r\n\r\n"...)
}

func (t *try) target() string {
	if t.row.Op == workload.Call {
		return t.System.Target(courier.Route(t.row.Object), 0)
	}
	return t.System.Target(t.row.Object, t.version)
}

func (t *try) eachHeader(set func(name, value string)) {
	// A rider's cookies have to do this for it. Its answer is held to least all the same.
	if t.least > 0 && !t.pinned && t.rider == nil {
		set("Tidewater-Min-Version", strconv.FormatUint(t.least, 10))
	}
	// Every system is told how long the client will wait. nginx and Varnish are configured to wait that long anyway.
	set("Prefer", "wait="+strconv.Itoa(int((t.Patience.GiveUp-3*t.Patience.Silence)/time.Second))+", processing")
	if t.number > 1 {
		set("Tidewater-Try", strconv.Itoa(t.number))
	}
	if span, ranged := t.span(); ranged {
		last := ""
		if span.Last != wholeObject {
			last = strconv.FormatInt(span.Last, 10)
		}
		set("Range", "bytes="+strconv.FormatInt(span.First, 10)+"-"+last)
	}
}
