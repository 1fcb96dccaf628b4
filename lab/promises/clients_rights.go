//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"time"
)

// A token is what making one gives.
type token struct {
	Token string
	ID    string `json:"access_key"`
}

// An impostor publishes with a token that may not: an observer's, a signer's, another bucket's, or one that has just been revoked.
func (t *trial) impostor(d dice) {
	asked := pick(d, []map[string]any{
		{"role": "observer"},
		{"role": "signer"},
		{"role": "publisher", "buckets": []string{shopBucket}},
		{"role": "publisher"},
	})
	var made token
	if t.net.ask(t.writerBox(d), "POST", "/v1/tokens", asked, &made)/100 != 2 {
		return
	}
	if asked["role"] == "publisher" && asked["buckets"] == nil {
		if t.net.ask(t.writerBox(d), "DELETE", "/v1/tokens/"+made.ID, nil, nil)/100 != 2 {
			return
		}
	}
	op := t.put(fmt.Sprint(plainBucket, "/misused/", t.serial.Add(1)), d)
	op.Kind = "misuse"
	op.Style = fmt.Sprint(asked)
	t.do(op, t.publisherBox(d), extras{token: made.Token})
}

// A straggler sends all but the last byte of a put, has any box revoke its token, and then sends that byte.
func (t *trial) straggler(d dice) {
	b := t.publisherBox(d)
	var made token
	if t.net.ask(b, "POST", "/v1/tokens", map[string]any{"role": "publisher"}, &made)/100 != 2 {
		return
	}
	conn, err := b.dial()
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	op := t.put(fmt.Sprint(plainBucket, "/misused/", t.serial.Add(1)), d)
	op.Kind = "misuse"
	op.Style = "a token that was revoked in mid-upload"
	data := t.library.get(op.Sent).data
	last := len(data) - 1
	t.begin(op, b)
	fmt.Fprintf(conn, "PUT /%s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", op.Name, made.Token, len(data), data[:last])
	sleep(d, 0.1, 1)
	if t.net.ask(t.writerBox(d), "DELETE", "/v1/tokens/"+made.ID, nil, nil)/100 != 2 {
		return
	}
	conn.Write(data[last:])
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
		op.Status = response.StatusCode
		response.Body.Close()
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}

// A prowler asks the shop's host name for another bucket's bytes, by each door.
func (t *trial) prowler(d dice) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	b := t.readerBox(d)
	url := pick(d, []string{
		b.URL + "/" + hotNames[0],
		b.S3URL + "/" + hotNames[0],
		b.URL + "/-/signed/" + t.goodLink + "/" + hotNames[8],
		b.URL + "/-/run/" + serviceName + "/read?hot/0",
	})
	request, _ := http.NewRequestWithContext(ctx, "GET", url, nil)
	request.Host = shopHost
	op := &Op{Kind: "misuse", Name: request.URL.Path, Style: shopHost}
	t.begin(op, b)
	if response, err := readers.RoundTrip(request); err == nil {
		op.Status = response.StatusCode
		response.Body.Close()
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}
