package mesh

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// retiredProtocols are those of releases that can't run beside this one.
var retiredProtocols = []string{"tidewater/4", "tidewater/3", "tidewater/2", "tidewater/1"}

// buildsWait is time for a far box to be dialled, and for a handshake.
const buildsWait = 3 * time.Second

// Builds finds which of some boxes run a release that this one can't talk to, and which run this one. It is for a box that has no Mesh yet.
func Builds(ctx context.Context, credentials *identity.Credentials, dial DialFunc, members []roster.Member) (retired, current []roster.Box) {
	ctx, cancel := context.WithTimeout(ctx, buildsWait)
	defer cancel()
	spoken := make([]string, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { spoken[i] = bestProtocolOf(ctx, credentials, dial, m) })
	}
	asking.Wait()
	for i, m := range members {
		if slices.Contains(retiredProtocols, spoken[i]) {
			retired = append(retired, m.Box)
		} else if spoken[i] == protocol {
			current = append(current, m.Box)
		}
	}
	return retired, current
}

// bestProtocolOf is empty unless that box answers.
func bestProtocolOf(ctx context.Context, credentials *identity.Credentials, dial DialFunc, m roster.Member) string {
	socket, err := dial(ctx, m.Addr)
	if err != nil {
		return ""
	}
	defer socket.Close()
	stream := tls.Client(socket, configFor(credentials, append([]string{protocol, formerProtocol}, retiredProtocols...)))
	if stream.HandshakeContext(ctx) != nil {
		return ""
	}
	state := stream.ConnectionState()
	if found, _ := credentials.Identify(state.PeerCertificates[0], time.Now()); found.Box != m.Box { // an expired certificate names its box too
		return ""
	}
	return state.NegotiatedProtocol
}
