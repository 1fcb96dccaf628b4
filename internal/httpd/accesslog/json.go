package accesslog

import (
	"encoding/json"
	"net"
	"net/url"
	"time"
)

// A jsonLine has every field in every line, for the tools that take their columns from the first.
type jsonLine struct {
	Time      string  `json:"time"`
	Client    string  `json:"client"`
	Host      string  `json:"host"`
	Method    string  `json:"method"`
	Path      string  `json:"path"`
	Protocol  string  `json:"protocol"`
	Status    int     `json:"status"`
	Bytes     int64   `json:"bytes"`
	WaitMs    float64 `json:"wait_ms"`
	Source    string  `json:"source"`
	Referer   string  `json:"referer"`
	UserAgent string  `json:"user_agent"`
}

// appendJSON adds the entry as one line of JSON.
func (e Entry) appendJSON(b []byte, ended time.Time) []byte {
	client, _, _ := net.SplitHostPort(e.Client)
	line, _ := json.Marshal(jsonLine{ // it fails for none of these types
		Time:      ended.UTC().Format("2006-01-02T15:04:05.000Z"),
		Client:    client,
		Host:      clip(e.Host),
		Method:    clip(e.Method),
		Path:      clip(withoutSecrets(url.URL{Path: e.Path, RawQuery: e.RawQuery})),
		Protocol:  e.Protocol,
		Status:    e.Status,
		Bytes:     e.BodyBytes,
		WaitMs:    float64(e.Wait.Microseconds()) / 1000,
		Source:    clip(e.Source),
		Referer:   clip(e.safeReferer()),
		UserAgent: clip(e.UserAgent),
	})
	return append(append(b, line...), '\n')
}
