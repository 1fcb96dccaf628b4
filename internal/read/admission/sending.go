package admission

import (
	"context"
	"time"
)

// longestSend is the most that an answer keeps its place for. One that takes longer is waiting for its client, and not for the CPU.
const longestSend = 2 * time.Second

// Sending is a context key. Its value, if it has one, is a context that ends once the answer has been sent. It is for
// HTTP/3, where sending takes most of a read's CPU. A gate that let those go at their first bytes would begin far more than it could finish.
type Sending struct{}

// LeaveOnceSent is Leave for a read that has found its first bytes. It never waits.
func (g *Gate) LeaveOnceSent(ctx context.Context) {
	var sending context.Context
	if g.Limited() {
		sending, _ = ctx.Value(Sending{}).(context.Context)
	}
	if sending == nil {
		g.Leave()
		return
	}
	bounded, cancel := context.WithTimeout(sending, longestSend)
	context.AfterFunc(bounded, func() {
		cancel()
		g.Leave()
	})
}
