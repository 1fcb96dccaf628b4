// Package audit puts the ledger's record of orders into words.
package audit

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// An Entry is one order: when, what, and by which token.
type Entry struct {
	Time     time.Time      `json:"time"`
	Position object.Version `json:"position"`
	What     string         `json:"what"`
	// Token is its ID.
	Token string `json:"token"`
	Label string `json:"label"`
}

// Describe gives the orders in words. The ledger forgets no token, so grants has all that they name.
func Describe(orders []catalog.Order, grants []access.Grant) []Entry {
	byID := map[string]access.Grant{}
	for _, g := range grants {
		byID[g.ID] = g
	}
	entries := []Entry{}
	for _, o := range orders {
		entries = append(entries, Entry{
			Time:     time.UnixMilli(o.UnixMs).UTC(),
			Position: o.Position,
			What:     what(o, byID),
			Token:    o.Token,
			Label:    byID[o.Token].Label,
		})
	}
	return entries
}

func what(o catalog.Order, grants map[string]access.Grant) string {
	c := o.Request
	switch c.Op {
	case catalog.OpSet:
		return whatWasSet(o, grants)
	case catalog.OpConfigure:
		return whatWasConfigured(o)
	case catalog.OpPurge:
		return fmt.Sprintf("purge %s/%s", c.Key, c.Value)
	case catalog.OpAbortStaging:
		return fmt.Sprintf("give up upload %s of bucket %s", c.Record.Slot.Staging, c.Key)
	case catalog.OpDrain:
		if c.Member.Draining {
			return fmt.Sprintf("drain box %s", c.Member.Box)
		}
		return fmt.Sprintf("cancel the drain of box %s", c.Member.Box)
	case catalog.OpEnrol:
		return fmt.Sprintf("enrol box %s", c.Member.Box)
	case catalog.OpRemove:
		return fmt.Sprintf("take box %s off the roster", c.Member.Box)
	case catalog.OpRevoke:
		return fmt.Sprintf("revoke box %s", c.Member.Box)
	case catalog.OpAllow:
		return fmt.Sprintf("allow box %s a disk of %d bytes", c.Member.Box, c.Member.DiskBytes)
	case catalog.OpUninvite:
		return "revoke join token " + c.Key
	case catalog.OpFormat:
		return fmt.Sprintf("finish the upgrade to format %d", c.Format)
	case catalog.OpDismissForks:
		return "dismiss a fork"
	}
	return "change the release of bucket " + c.Key
}

func whatWasSet(o catalog.Order, grants map[string]access.Grant) string {
	c := o.Request
	id, isToken := strings.CutPrefix(c.Key, object.TokenPrefix)
	switch {
	case isToken && o.IsRevocation:
		return fmt.Sprintf("revoke token %s %q", id, grants[id].Label)
	case isToken && id == o.Token:
		return fmt.Sprintf("let token %s %q outlast its maker", id, grants[id].Label)
	case isToken:
		return "create " + describeGrant(grants[id])
	case strings.HasPrefix(c.Key, catalog.VouchPrefix):
		return "vouch for the disk of box " + strings.TrimPrefix(c.Key, catalog.VouchPrefix)
	case c.Key == catalog.FreezeKey:
		return "confirm a recovery"
	case o.IsCut:
		return "set " + c.Key
	case len(c.Value) == 0:
		return "remove " + c.Key
	}
	return fmt.Sprintf("set %s to %s", c.Key, c.Value)
}

func describeGrant(g access.Grant) string {
	text := fmt.Sprintf("%s token %s %q", g.Role, g.ID, g.Label)
	if len(g.Buckets) > 0 || g.Box != "" {
		text += " for " + strings.Join(g.Buckets, ",") + string(g.Box)
	}
	if g.ExpiresUnixMs != 0 {
		text += " until " + g.Expires().UTC().Format(time.RFC3339)
	}
	return text
}

func whatWasConfigured(o catalog.Order) string {
	c := o.Request
	switch secret := c.Bucket.Secret; {
	case secret != nil && o.IsCut:
		return fmt.Sprintf("set secret %s of bucket %s", secret.Name, c.Key)
	case secret != nil:
		return fmt.Sprintf("remove secret %s of bucket %s", secret.Name, c.Key)
	case o.IsCut:
		return "change bucket " + c.Key
	}
	var change strings.Builder
	encoder := json.NewEncoder(&change)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(c.Bucket) // strings and numbers can't fail
	return fmt.Sprintf("change bucket %s: %s", c.Key, strings.TrimSpace(change.String()))
}
