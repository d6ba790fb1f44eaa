package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// minPort lies above the ports that common services use.
	minPort = 10240
	maxPort = 65535
	// PortBlockSize is the size of the aligned blocks in which ports are reserved. No node uses a block's
	// first port: a listener on it excludes other devnets from the block while its nodes are stopped.
	PortBlockSize = 32
	// defaultEphemeralStart is Linux's default, which is below that of macOS.
	defaultEphemeralStart = 32768
)

// PortReservation holds free loopback ports that no other devnet selects before release.
type PortReservation struct {
	Ports     []int
	listeners []net.Listener
}

// ReservePorts selects blocks at random, so that a network rarely takes the ports of a stopped
// one. It prefers those below the ephemeral range, where no outgoing connection can take a port
// while its node is stopped.
func ReservePorts(portCount int) (*PortReservation, error) {
	var preferred, remaining []int
	ephemeralStart := readEphemeralStart()
	for _, index := range rand.Perm((defaultEphemeralStart - minPort) / PortBlockSize) {
		if firstPort := minPort + index*PortBlockSize; firstPort+PortBlockSize <= ephemeralStart {
			preferred = append(preferred, firstPort)
		} else {
			remaining = append(remaining, firstPort)
		}
	}
	reservation := &PortReservation{}
	for _, firstPort := range append(preferred, remaining...) {
		if reservation.addBlock(firstPort); len(reservation.Ports) >= portCount {
			return reservation, nil
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("found %d free loopback ports in [%d, %d), expected %d", len(reservation.Ports), minPort, defaultEphemeralStart, portCount)
}

// addBlock adds the block only if all its ports are free: a partly used one may belong to a
// network in which some nodes are stopped.
func (r *PortReservation) addBlock(firstPort int) {
	listener, err := net.Listen("tcp", formatAddress(loopbackHost, firstPort))
	if err != nil {
		return
	}
	ports := listConsecutivePorts(firstPort+1, PortBlockSize-1)
	for _, port := range ports {
		probe, err := net.Listen("tcp", formatAddress(loopbackHost, port))
		if err != nil {
			_ = listener.Close()
			return
		}
		_ = probe.Close()
	}
	r.Ports, r.listeners = append(r.Ports, ports...), append(r.listeners, listener)
}

// Release lets other networks select the ports on which nothing listens.
func (r *PortReservation) Release() {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
}

func listConsecutivePorts(firstPort, count int) []int {
	ports := make([]int, count)
	for index := range ports {
		ports[index] = firstPort + index
	}
	return ports
}

func readEphemeralStart() int {
	start := defaultEphemeralStart
	if content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(content), &start)
	}
	return start
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
