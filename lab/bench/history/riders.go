package history

// Riders is how a run's clients reach their boxes.
type Riders string

const (
	// H1 riders share warm, plain HTTP/1.1 connections.
	H1 Riders = "h1"
	// H2 riders each have a connection of their own, by TLS 1.3 and HTTP/2, and keep cookies.
	H2 Riders = "h2"
)

// Connections counts those of H2 riders, over the whole run.
type Connections struct {
	// Opened is the handshakes that succeeded, and Resumed those in which the box took a ticket.
	Opened  int `json:"opened"`
	Resumed int `json:"resumed"`
	// MostOpen at once includes any whose handshake was under way.
	MostOpen int `json:"most_open"`
	// Dropped were found closed by their box when their rider still wanted them.
	Dropped int `json:"dropped"`
	// ClosedEarly were idle, and the lab needed their files.
	ClosedEarly int `json:"closed_early"`
}
