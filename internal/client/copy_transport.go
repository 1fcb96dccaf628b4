// Code generated from client/transport.go. DO NOT EDIT.

package client

import (
	"cmp"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync"
)

// writeTransports has, for each default transport, the copy that writes go by. Clients share it, since they have no Close.
var writeTransports = struct {
	sync.Mutex
	byOriginal map[*http.Transport]transportCopy
}{byOriginal: map[*http.Transport]transportCopy{}}

type transportCopy struct {
	*http.Transport
	// settings are the original's, when it was copied.
	settings string
}

// forWrites gives each write a connection of its own: a box can keep those waiting, but must refuse the streams of HTTP/2 that it has no room for.
func forWrites(via http.Client) *http.Client {
	usual, isPlain := cmp.Or(via.Transport, http.DefaultTransport).(*http.Transport)
	if !isPlain {
		return &via
	}
	transport := usual.Clone() // which also completes the original's settings
	transport.MaxIdleConnsPerHost = mostIdleConnections
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	settings := settingsOf(usual)
	if transport.TLSClientConfig != nil {
		transport.TLSClientConfig.NextProtos = nil // which offered HTTP/2
		settings += settingsOf(usual.TLSClientConfig)
	}
	writeTransports.Lock()
	defer writeTransports.Unlock()
	if writeTransports.byOriginal[usual].settings != settings {
		writeTransports.byOriginal[usual] = transportCopy{Transport: transport, settings: settings}
	}
	via.Transport = writeTransports.byOriginal[usual].Transport
	return &via
}

// settingsOf is text that changes when one of a struct's exported fields is set to something else.
func settingsOf(pointer any) string {
	var text strings.Builder
	for field, value := range reflect.ValueOf(pointer).Elem().Fields() {
		if !field.IsExported() {
			continue
		}
		if value.Kind() == reflect.Interface {
			value = value.Elem()
		}
		switch value.Kind() {
		case reflect.Pointer, reflect.Func, reflect.Map:
			fmt.Fprintln(&text, value.Pointer())
		case reflect.Slice:
			fmt.Fprintln(&text, value.Pointer(), value.Len())
		default:
			fmt.Fprintln(&text, value)
		}
	}
	return text.String()
}
