package catalog

import (
	"strings"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// nameMakers gives the tokens from before Format7 the makers that the audit trail has for them. The
// latest row counts, since a token that has been spared has one of its own. No token ends by this:
// one whose maker is revoked already may be the successor that gave the order.
func (s *step) nameMakers(trail []Order) {
	makers := map[string]string{} // by the setting's key
	for _, o := range trail {
		if o.Request.Op == OpSet && strings.HasPrefix(o.Request.Key, object.TokenPrefix) && !o.IsRevocation {
			makers[o.Request.Key] = o.Token
		}
	}
	for _, row := range firstRows(&s.View, settings, object.TokenPrefix, "", anyCount) {
		key := object.TokenPrefix + row.key
		if maker := makers[key]; maker != "" && maker != row.key && !isRevoked(&s.View, maker) {
			s.Put(settings, key, access.WithMaker(row.value, maker))
		}
	}
}
