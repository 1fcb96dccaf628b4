package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// A BoxUse is what one box spent between two moments.
type BoxUse struct {
	From, To time.Duration
	Box      string
	// CPU, AnonKB and Dials are measured from outside. AnonKB is the most memory that could not be reclaimed.
	CPU           time.Duration
	AnonKB, Dials int64
	Trusted       bool

	// The rest is the box's own account. Its counts cover the time Counted, which ends at To. That is
	// zero if the box did not answer, and is then longer the next time.
	Counted                      time.Duration
	Messages, Handshakes, SentKB int64
	Suspects                     int64
	Leader, Voter                bool
	// Leads counts the times that it took the lead, and Kinds divides its Messages.
	Leads int64
	Kinds map[peer.Kind]int64
}

// BoxUses has a row for each running box every few seconds. Only a machine that is one of several writes it.
func BoxUses() Table[BoxUse] {
	const header = "from_ms,to_ms,box,cpu_ms,anon_kb,dials,counted_ms,messages,handshakes,sent_kb,suspects,leader,trusted,voter,leads,kinds"
	return Table[BoxUse]{File: "boxes.csv.gz", header: header, columns: func(c *codec, u *BoxUse) {
		millis(c, &u.From)
		millis(c, &u.To)
		text(c, &u.Box)
		millis(c, &u.CPU)
		integer(c, &u.AnonKB)
		integer(c, &u.Dials)
		millis(c, &u.Counted)
		integer(c, &u.Messages)
		integer(c, &u.Handshakes)
		integer(c, &u.SentKB)
		integer(c, &u.Suspects)
		flag(c, &u.Leader)
		flag(c, &u.Trusted)
		flag(c, &u.Voter)
		integer(c, &u.Leads)
		column(c, &u.Kinds, formatKinds, parseKinds)
	}}
}

// formatKinds writes counts as "1:20 16:300".
func formatKinds(counts map[peer.Kind]int64) string {
	var pairs []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		pairs = append(pairs, fmt.Sprintf("%d:%d", kind, counts[kind]))
	}
	return strings.Join(pairs, " ")
}

func parseKinds(text string) (map[peer.Kind]int64, error) {
	counts := map[peer.Kind]int64{}
	for pair := range strings.FieldsSeq(text) {
		var kind peer.Kind
		var count int64
		_, err := fmt.Sscanf(pair, "%d:%d", &kind, &count)
		if err != nil {
			return nil, fmt.Errorf("reading the count %q: %w", pair, err)
		}
		counts[kind] = count
	}
	return counts, nil
}
