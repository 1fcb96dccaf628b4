package harness

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// A Found is an upload that was adopted into lost+found.
type Found struct {
	Object
	MeantFor string
}

// LostAndFound reads all of lost+found at a trusted box, but for compressed variants.
func (b *Box) LostAndFound() (found []Found, err error) {
	const bucket = "lost+found/"
	for after := ""; ; {
		var page struct {
			Objects []struct {
				Name    string
				Version uint64
			}
			Next string
		}
		a := b.Get("-/list/"+bucket+"?after="+url.QueryEscape(after), "Authorization", "Bearer "+b.Token)
		if a.Status != http.StatusOK || json.Unmarshal(a.Body, &page) != nil {
			return nil, fmt.Errorf("list %s at %s: %v", bucket, b, a)
		}
		for _, o := range page.Objects {
			a := b.Get((&url.URL{Path: o.Name}).EscapedPath(), "Authorization", "Bearer "+b.Token)
			if a.Status != http.StatusOK {
				return nil, fmt.Errorf("read %s at %s: %v", o.Name, b, a)
			}
			if !strings.HasSuffix(o.Name, ".compressed") {
				meant := o.Name[len(bucket):strings.LastIndexByte(o.Name, '@')]
				found = append(found, Found{Object: Object{Name: o.Name, Version: o.Version, Bytes: a.Body}, MeantFor: meant})
			}
		}
		after = page.Next
		if after == "" {
			return found, nil
		}
	}
}
