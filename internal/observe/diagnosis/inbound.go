package diagnosis

import (
	"fmt"
)

// inboundSymptom says what follows for a box that other sites can't dial.
func inboundSymptom(b Box) (kind, symptom) {
	natRelays := b.Health.NATRelays
	switch {
	case b.Trusted:
		return undialable, symptom{Box: b, label: "can't be dialled", detail: "It is trusted, and so must take inbound connections."}
	case len(natRelays) == 0:
		return undialable, symptom{Box: b, label: "no way in", detail: "It takes no inbound connections, as behind NAT, and no box is acting as its NAT relay."}
	}
	const mostNamed = 2
	return relayed, symptom{Box: b, detail: fmt.Sprintf("It is reached through its NAT relays: %.*s.", longestQuote, List(natRelays, mostNamed))}
}

// silenceDetail describes a box that doesn't answer, though its site does.
func silenceDetail(b Box) string {
	if b.Hidden {
		return "Others in its site do. It takes no inbound connections, and is not connected to its NAT relays."
	}
	return "Others in its site do."
}
