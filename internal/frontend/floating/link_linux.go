package floating

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ThisHost is the Link of the machine that the program runs on.
type ThisHost struct {
	// Listening is the address of the riders' port.
	Listening netip.Addr
}

// Check implements Link.
func (h ThisHost) Check(addresses []netip.Addr) map[netip.Addr]error {
	subnets, common := h.survey()
	unable := map[netip.Addr]error{}
	for _, address := range addresses {
		err := common
		if err == nil {
			_, err = interfaceFor(address, subnets)
		}
		if err != nil {
			unable[address] = err
		}
	}
	return unable
}

func (h ThisHost) survey() ([]subnet, error) {
	if !h.Listening.IsUnspecified() {
		return nil, fmt.Errorf("--listen names only %v; give it a port alone", h.Listening)
	}
	const needed = 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW
	var capabilities [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	if err != nil || capabilities[0].Effective&needed != needed {
		return nil, errors.New("the box lacks CAP_NET_ADMIN or CAP_NET_RAW")
	}
	return listSubnets()
}

// listSubnets leaves out floating addresses.
func listSubnets() (subnets []subnet, err error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, fmt.Errorf("list the interfaces: %w", err)
	}
	addresses, err := listAddresses()
	if err != nil {
		return nil, err
	}
	for _, a := range addresses {
		prefix, _ := netip.ParsePrefix(a.IPNet.String()) // the kernel's always parse
		for _, on := range interfaces {
			if on.Index == a.LinkIndex && !isLeased(a) {
				subnets = append(subnets, subnet{own: prefix, on: on})
			}
		}
	}
	return subnets, nil
}

// listAddresses asks again if the list changes meanwhile, since it may then lack one of the box's own.
func listAddresses() (addresses []netlink.Addr, err error) {
	const tries = 8
	for range tries {
		addresses, err = netlink.AddrList(nil, netlink.FAMILY_ALL)
		if err == nil {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("list the interfaces' addresses: %w", err)
}

func findInterface(address netip.Addr) (*net.Interface, error) {
	subnets, err := listSubnets()
	if err != nil {
		return nil, err
	}
	return interfaceFor(address, subnets)
}

// IsAnswered implements Link.
func (ThisHost) IsAnswered(address netip.Addr) (bool, error) {
	on, err := findInterface(address)
	if err != nil {
		return false, err
	}
	return isAnswered(on, address)
}

// Announce implements Link.
func (ThisHost) Announce(address netip.Addr) error {
	on, err := findInterface(address)
	if err != nil {
		return err
	}
	return announce(on, address)
}

// Hold implements Link. The address is alone in its subnet, and deprecated, so the box's own connections never come from it.
func (ThisHost) Hold(address netip.Addr, lease time.Duration) error {
	on, err := findInterface(address)
	if err != nil {
		return err
	}
	leased := &netlink.Addr{IPNet: alone(address), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE, ValidLft: int(lease / time.Second)}
	if err := netlink.AddrReplace(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: on.Index, Name: on.Name}}, leased); err != nil {
		return fmt.Errorf("add it to %s: %w", on.Name, err)
	}
	return nil
}

// Release implements Link. It looks for the address, since its interface may have lost its cable or its subnet.
func (ThisHost) Release(address netip.Addr) error {
	addresses, err := listAddresses()
	if err != nil {
		return err
	}
	for _, a := range addresses {
		if isLeased(a) && a.IP.Equal(address.AsSlice()) {
			return netlink.AddrDel(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: a.LinkIndex}}, &netlink.Addr{IPNet: a.IPNet})
		}
	}
	return nil
}

// isLeased reports whether an address is one that Hold has added.
func isLeased(a netlink.Addr) bool {
	ones, bits := a.Mask.Size()
	return ones == bits && a.ValidLft >= 0 && a.ValidLft <= int(partingLease/time.Second)
}

func alone(address netip.Addr) *net.IPNet {
	return &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(address.BitLen(), address.BitLen())}
}
