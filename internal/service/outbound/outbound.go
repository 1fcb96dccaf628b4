// Package outbound makes the HTTP requests that services write to /fetch.
//
// Whatever goes wrong, the service reads an HTTP answer. One that the box makes up never quotes the request, which may hold a secret.
package outbound

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/service/guest"
)

const (
	// fetchTime leaves a service a second of its own in which to say that its upstream is down.
	fetchTime = guest.MaxRunTime - time.Second
	// maxHeaderBytes is for an answer's header.
	maxHeaderBytes = 64 << 10
	// A box keeps a connection to an upstream for each of its workers, for idleTime.
	maxIdlePerHost = 32
	maxIdle        = 256
	idleTime       = 30 * time.Second
	// HeaderRefused marks an answer that is the box's, and not the upstream's.
	HeaderRefused = "Tidewater-Fetch-Failed"
)

// A Client has one box's connections to upstreams.
type Client struct{ transport *http.Transport }

// New makes a Client. It follows no redirect, keeps no cookie and uses no proxy. Certificates are tested by the date that now gives.
func New(now func() time.Time) *Client {
	return &Client{transport: &http.Transport{
		TLSClientConfig:        &tls.Config{Time: now},
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxHeaderBytes,
		MaxIdleConns:           maxIdle,
		MaxIdleConnsPerHost:    maxIdlePerHost,
		IdleConnTimeout:        idleTime,
		DialContext:            (&net.Dialer{Timeout: fetchTime}).DialContext,
		TLSHandshakeTimeout:    fetchTime,
	}}
}

// Close ends the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Parse reads what a service has written. If that may not be sent, it gives the answer that says why.
func Parse(text []byte, allowed []string) (request *http.Request, refusal []byte) {
	written := bufio.NewReader(bytes.NewReader(text))
	request, err := http.ReadRequest(written)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(request.Body)
	}
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "/fetch takes one whole HTTP/1.1 request, with an absolute URL")
	}
	if rest, _ := io.ReadAll(written); len(bytes.Trim(rest, "\r\n")) > 0 {
		return nil, refuse(http.StatusBadRequest, "more was written than the request's Content-Length, which counts bytes")
	}
	target, ok := normalise(request.URL)
	if !ok || request.Method == http.MethodConnect || !isAllowed(target, allowed) {
		return nil, refuse(http.StatusForbidden, "that is not an absolute URL under one that was given to: tidewater bucket BUCKET --allow-fetch")
	}
	for _, hopByHop := range []string{"Connection", "Upgrade", "Te", "Expect", "Keep-Alive"} {
		request.Header.Del(hopByHop)
	}
	request = &http.Request{Method: request.Method, URL: target, Header: request.Header, ContentLength: int64(len(body))}
	if len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	return request, nil
}

// Do sends a request that Parse gave, and returns the answer as HTTP/1.1 with a Content-Length.
func (c *Client) Do(ctx context.Context, request *http.Request) []byte {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	response, err := c.transport.RoundTrip(request.WithContext(ctx))
	var body []byte
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusSwitchingProtocols { // whose body no deadline would end
			return refuse(http.StatusBadGateway, "the upstream switched protocols")
		}
		body, err = io.ReadAll(io.LimitReader(response.Body, guest.MaxFetchBytes+1))
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return refuse(http.StatusGatewayTimeout, fmt.Sprintf("the upstream did not answer within %v", fetchTime))
	case err != nil:
		return refuse(http.StatusBadGateway, describe(err))
	case len(body) > guest.MaxFetchBytes:
		return refuse(http.StatusBadGateway, fmt.Sprintf("the upstream's answer has more than %d MiB", guest.MaxFetchBytes>>20))
	}
	if request.Method != http.MethodHead {
		response.Header.Set("Content-Length", fmt.Sprint(len(body)))
	}
	return spell(response.StatusCode, response.Header, body)
}

// describe quotes only the errors that can't have any part of a request or an answer in them.
func describe(err error) string {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return "the upstream can't be reached: " + failure.Err.Error()
	}
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return failure.Error()
	}
	return "the request could not be sent, or the upstream's answer was cut off or was not HTTP"
}

func refuse(status int, reason string) []byte {
	body := []byte(reason + "\n")
	return spell(status, http.Header{HeaderRefused: {"1"}, "Content-Type": {"text/plain"}, "Content-Length": {fmt.Sprint(len(body))}}, body)
}

func spell(status int, header http.Header, body []byte) []byte {
	var text bytes.Buffer
	fmt.Fprintf(&text, "HTTP/1.1 %03d %s\r\n", status, http.StatusText(status))
	_ = header.Write(&text) // a buffer can't fail
	text.WriteString("\r\n")
	text.Write(body)
	return text.Bytes()
}
