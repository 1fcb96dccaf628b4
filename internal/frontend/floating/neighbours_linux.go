package floating

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/ethernet"
	"github.com/mdlayher/ndp"
)

// An address is free once probes in a row have each gone unanswered for probeWait. A kernel answers at once, however busy its box.
const (
	probes    = 3
	probeWait = 70 * time.Millisecond
)

// A neighbourhood speaks of one address to the machines on an interface: by ARP for IPv4, and by neighbour discovery for IPv6.
type neighbourhood interface {
	io.Closer
	SetReadDeadline(time.Time) error
	probe() error
	announce() error
	// hear reads one packet, and gives the hardware address that it claims the address for, if it does.
	hear() (net.HardwareAddr, error)
}

func openNeighbourhood(on *net.Interface, address netip.Addr) (neighbourhood, error) {
	if address.Is4() {
		client, err := arp.Dial(on)
		return byARP{Client: client, address: address}, err
	}
	conn, _, err := ndp.Listen(on, ndp.Unspecified)
	return byNDP{Conn: conn, address: address, own: on.HardwareAddr}, err
}

func announce(on *net.Interface, address netip.Addr) error {
	n, err := openNeighbourhood(on, address)
	if err == nil {
		defer n.Close()
		err = n.announce()
	}
	if err != nil {
		return fmt.Errorf("announce it on %s: %w", on.Name, err)
	}
	return nil
}

func isAnswered(on *net.Interface, address netip.Addr) (isAnswered bool, err error) {
	n, err := openNeighbourhood(on, address)
	if err == nil {
		defer n.Close()
		isAnswered, err = probeAndListen(n)
	}
	if err != nil {
		return false, fmt.Errorf("probe for it on %s: %w", on.Name, err)
	}
	return isAnswered, nil
}

// probeAndListen disregards this host's own claims: it answers on each of its interfaces, for an address on any of them.
func probeAndListen(n neighbourhood) (isAnswered bool, err error) {
	own, err := net.Interfaces()
	if err != nil {
		return false, err
	}
	for range probes {
		if err := n.probe(); err != nil {
			return false, err
		}
		if err := n.SetReadDeadline(time.Now().Add(probeWait)); err != nil {
			return false, err
		}
		for {
			claimant, err := n.hear()
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
			if failure := new(net.OpError); errors.As(err, &failure) { // any other error is a stranger's malformed packet
				return false, err
			}
			if claimant != nil && !slices.ContainsFunc(own, func(i net.Interface) bool { return bytes.Equal(i.HardwareAddr, claimant) }) {
				return true, nil
			}
		}
	}
	return false, nil
}

// byARP probes and announces as RFC 5227 says.
type byARP struct {
	*arp.Client
	address netip.Addr
}

func (n byARP) probe() error    { return n.request(netip.IPv4Unspecified()) }
func (n byARP) announce() error { return n.request(n.address) }

func (n byARP) request(from netip.Addr) error {
	unknown := make(net.HardwareAddr, len(ethernet.Broadcast))
	packet, err := arp.NewPacket(arp.OperationRequest, n.HardwareAddr(), from, unknown, n.address)
	if err != nil {
		return err
	}
	return n.WriteTo(packet, ethernet.Broadcast)
}

func (n byARP) hear() (net.HardwareAddr, error) {
	packet, _, err := n.Read()
	if err != nil || packet.SenderIP != n.address {
		return nil, err
	}
	return packet.SenderHardwareAddr, nil
}

// byNDP probes and announces as RFC 4861 says, in sections 7.2.2 and 7.2.6.
type byNDP struct {
	*ndp.Conn
	address netip.Addr
	own     net.HardwareAddr
}

func (n byNDP) probe() error {
	group, err := ndp.SolicitedNodeMulticast(n.address)
	if err != nil {
		return err
	}
	source := &ndp.LinkLayerAddress{Direction: ndp.Source, Addr: n.own}
	return n.WriteTo(&ndp.NeighborSolicitation{TargetAddress: n.address, Options: []ndp.Option{source}}, nil, group)
}

func (n byNDP) announce() error {
	target := &ndp.LinkLayerAddress{Direction: ndp.Target, Addr: n.own}
	return n.WriteTo(&ndp.NeighborAdvertisement{Override: true, TargetAddress: n.address, Options: []ndp.Option{target}}, nil, netip.IPv6LinkLocalAllNodes())
}

func (n byNDP) hear() (net.HardwareAddr, error) {
	message, _, _, err := n.ReadFrom()
	advertisement, isAdvertisement := message.(*ndp.NeighborAdvertisement)
	if !isAdvertisement || advertisement.TargetAddress.WithZone("") != n.address {
		return nil, err
	}
	for _, option := range advertisement.Options {
		if target, isAddress := option.(*ndp.LinkLayerAddress); isAddress {
			return target.Addr, nil
		}
	}
	return nil, nil
}
