package history

import (
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/workload"
)

// WaitBytes is how much of a read its wait covers: enough to start playing or drawing.
const WaitBytes = 256_000

// An Outcome is how a request ended.
type Outcome string

// Every outcome of a read but OK and Unscored is a failure.
const (
	OK       Outcome = "ok"
	Refused  Outcome = "refused"  // every box that was tried said no, or took no connection
	Broken   Outcome = "broken"   // the same, but at least one broke off
	Timeout  Outcome = "timeout"  // the client lost patience
	Wrong    Outcome = "wrong"    // an answer that no correct system could give
	Unscored Outcome = "unscored" // a 404 before the name's first acknowledgement, or a correct 416
	Skipped  Outcome = "skipped"  // a probe that was never sent, as no trusted box was running
)

// The lab's own requests are told apart by these two phases and this name.
const (
	Preload = "(preload)" // publishes before the clock starts
	Closing = "(closing)" // reads after the last event, of what was published or damaged
	// ProbeName is republished to time visibility. Its rows have the probe's number as their Client.
	ProbeName = "tidewater-lab/probe"
)

// A Row is one get or put. Times count from when the clock started, or from Due.
type Row struct {
	Due    time.Duration
	Op     workload.Op
	Client int64
	// Box is the first box, and AnsweredBy the one that gave the last answer.
	Box, AnsweredBy      string
	Object, Range, Phase string
	Outcome              Outcome
	Version              uint64
	// Bytes is what a get received and found right, or the size of a put.
	Bytes int64
	// Wait and Finish run to the moment of giving up, if the request failed before them.
	Wait, Finish time.Duration

	// The remaining fields are in Details and Probes only.

	// Live is whether the first box was running, on the larger side of any cut.
	Live bool
	// Source and MarkedStale are the headers of the answer that gave the first bytes, and FirstFrom its box.
	Source      string
	MarkedStale bool
	FirstFrom   string
	// Tries counts the boxes asked. Status is the last HTTP status, or 0.
	Tries, Status int
	// MinVersion is the newest version that the client had seen when it asked.
	MinVersion uint64
	// Publish is the number of the content that was sent, or that the bytes proved to be, or that is too short for the range.
	Publish uint64
	// Late is how long after Due the lab began.
	Late, FirstByte time.Duration
	// Note says what went wrong.
	Note string
}

// End is when the request finished.
func (r Row) End() time.Duration { return r.Due + r.Finish }

// Content is the bytes that a put sent.
func (r Row) Content() content.Content {
	return content.Content{Name: r.Object, Number: r.Publish, Size: r.Bytes}
}

const contractHeader = "due_ms,op,client,box,object,range,phase,answered_by,outcome,version,bytes,wait_ms,finish_ms"

func contractColumns(c *codec, r *Row) {
	millis(c, &r.Due)
	text(c, &r.Op)
	integer(c, &r.Client)
	text(c, &r.Box)
	text(c, &r.Object)
	text(c, &r.Range)
	text(c, &r.Phase)
	text(c, &r.AnsweredBy)
	text(c, &r.Outcome)
	serial(c, &r.Version)
	integer(c, &r.Bytes)
	millis(c, &r.Wait)
	millis(c, &r.Finish)
}

const detailHeader = contractHeader + ",live,source,marked_stale,first_from,tries,status,min_version,publish,late_ms,first_byte_ms,note"

func detailColumns(c *codec, r *Row) {
	contractColumns(c, r)
	flag(c, &r.Live)
	text(c, &r.Source)
	flag(c, &r.MarkedStale)
	text(c, &r.FirstFrom)
	integer(c, &r.Tries)
	integer(c, &r.Status)
	serial(c, &r.MinVersion)
	serial(c, &r.Publish)
	millis(c, &r.Late)
	millis(c, &r.FirstByte)
	text(c, &r.Note)
}

// Requests has a row for each get and put of the workload, in its order.
func Requests() Table[Row] {
	return Table[Row]{File: "history.csv.gz", header: contractHeader, columns: contractColumns}
}

// Details has the same rows as Requests, with more columns.
func Details() Table[Row] {
	return Table[Row]{File: "details.csv.gz", header: detailHeader, columns: detailColumns}
}

// Probes has the requests that the lab made for itself, which are checked but not scored.
func Probes() Table[Row] {
	return Table[Row]{File: "probes.csv.gz", header: detailHeader, columns: detailColumns}
}

// Puts has the workload's puts again, on a machine that is one of several, since the others need them and not its reads.
// Each has a row as it begins, which calls it Broken, and another as it ends.
func Puts() Table[Row] {
	return Table[Row]{File: "puts.csv.gz", header: detailHeader, columns: detailColumns}
}
