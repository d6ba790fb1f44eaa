package ratelimit

import "net/netip"

// One subscriber gets at least an IPv6 prefix of this length.
const ipv6PrefixBits = 64

// parseSource takes a "host:port". All addresses that are not IP addresses are one source.
func parseSource(remoteAddress string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), ipv6PrefixBits))
	return prefix.Addr()
}
