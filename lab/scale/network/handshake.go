package network

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"

	"harborline.example/tidewater/lab/scale/machine"
)

// The three flights of a mutual TLS 1.3 handshake, with this project's certificates.
const (
	clientHelloBytes  = 250
	serverHelloBytes  = 750
	clientFinishBytes = 500
)

// An offer is what one end shows the other. It is passed by pointer, and a flight of the real size is sent after it.
type offer struct {
	protocols   []string
	certificate *x509.Certificate
	secret      uint64
}

// Handshake stands in for TLS's. It takes the same flights and CPU, and asks the configuration the same questions.
func (a address) Handshake(wire net.Conn, config *tls.Config, isClient bool) (state tls.ConnectionState, secret uint64, err error) {
	h := handshake{conn: a.conn, wire: wire, config: config}
	if isClient {
		err = h.asClient()
	} else {
		err = h.asServer()
	}
	if err == nil {
		a.conn.process.host.machine.Handshakes.Add(1)
	}
	a.conn.offer = nil
	return h.state, h.secret, err
}

type handshake struct {
	conn   *conn
	wire   net.Conn
	config *tls.Config
	state  tls.ConnectionState
	secret uint64
}

func (h *handshake) asClient() error {
	h.secret = rand.Uint64()
	h.show(h.config.NextProtos)
	err := h.send(clientHelloBytes)
	if err != nil {
		return err
	}
	err = h.receive(serverHelloBytes)
	if err != nil {
		return err
	}
	h.conn.process.host.machine.Spend(machine.KeyExchangeCost)
	err = h.verify(h.conn.offer.protocols[0])
	if err != nil {
		return err
	}
	return h.send(clientFinishBytes)
}

func (h *handshake) asServer() error {
	err := h.receive(clientHelloBytes)
	if err != nil {
		return err
	}
	wanted := h.conn.offer.protocols
	h.secret = h.conn.offer.secret
	if h.config.GetConfigForClient != nil {
		h.config, err = h.config.GetConfigForClient(&tls.ClientHelloInfo{SupportedProtos: wanted})
		if err != nil {
			return err
		}
	}
	agreed := slices.IndexFunc(h.config.NextProtos, func(protocol string) bool { return slices.Contains(wanted, protocol) })
	if agreed < 0 {
		return errors.New("handshake: no protocol in common")
	}
	h.conn.process.host.machine.Spend(machine.KeyExchangeCost)
	h.show(h.config.NextProtos[agreed : agreed+1])
	err = h.send(serverHelloBytes)
	if err != nil {
		return err
	}
	err = h.receive(clientFinishBytes)
	if err != nil {
		return err
	}
	return h.verify(h.config.NextProtos[agreed])
}

func (h *handshake) show(protocols []string) {
	h.conn.other.offer = &offer{protocols: protocols, certificate: h.config.Certificates[0].Leaf, secret: h.secret}
}

func (h *handshake) send(bytes int) error {
	_, err := h.wire.Write(make([]byte, bytes))
	return err
}

func (h *handshake) receive(bytes int) error {
	_, err := io.ReadFull(h.wire, make([]byte, bytes))
	return err
}

func (h *handshake) verify(protocol string) error {
	h.state.NegotiatedProtocol = protocol
	h.state.PeerCertificates = []*x509.Certificate{h.conn.offer.certificate}
	return h.config.VerifyConnection(h.state)
}
