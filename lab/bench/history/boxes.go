package history

import "time"

// A BoxUse is what one box spent between two moments.
type BoxUse struct {
	From, To time.Duration
	Box      string
	// CPU, AnonKB and Dials are measured from outside. AnonKB is the most memory that could not be reclaimed.
	CPU           time.Duration
	AnonKB, Dials int64

	// The rest is the box's own account. Its counts cover the time Counted, which ends at To. That is
	// zero if the box did not answer, and is then longer the next time.
	Counted                      time.Duration
	Messages, Handshakes, SentKB int64
	Suspects                     int64
	Leader                       bool
}

// BoxUses has a row for each running box every few seconds. Only a machine that is one of several writes it.
func BoxUses() Table[BoxUse] {
	const header = "from_ms,to_ms,box,cpu_ms,anon_kb,dials,counted_ms,messages,handshakes,sent_kb,suspects,leader"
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
	}}
}
