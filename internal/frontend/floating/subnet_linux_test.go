package floating

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
)

func TestAnAddressFloatsOnlyOnAPluggedInterfaceOfItsSubnet(t *testing.T) {
	on := func(own, name string, flags net.Flags) subnet {
		return subnet{own: netip.MustParsePrefix(own), on: net.Interface{Name: name, Flags: flags | net.FlagUp | net.FlagBroadcast, HardwareAddr: make([]byte, 6)}}
	}
	subnets := []subnet{on("10.0.0.2/8", "wide", net.FlagRunning), on("10.1.0.2/24", "narrow", net.FlagRunning), on("192.168.1.2/24", "unplugged", 0), on("fd00::2/64", "six", net.FlagRunning)}
	for address, want := range map[string]string{
		"10.1.0.9": "narrow", "10.2.0.9": "wide", "fd00::9": "six", "10.1.0.2": "own address", "fd00::2": "own address",
		"10.1.0.0": "first or last", "10.1.0.255": "first or last", "192.168.1.9": "no working", "203.0.113.1": "no working",
	} {
		if got := fmt.Sprint(interfaceFor(netip.MustParseAddr(address), subnets)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", address, got, want)
		}
	}
}
