package ratelimit

import "net/netip"

// One subscriber gets at least an IPv6 prefix of this length.
const ipv6PrefixBits = 64

// Source is a group of callers that share their limits: all nodes of an operator, or all others at an address.
type Source struct {
	address  netip.Addr
	operator string
}

// ParseSource takes a "host:port". All addresses that are not IP addresses are one source.
func ParseSource(remoteAddress string) Source {
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), ipv6PrefixBits))
	return Source{address: prefix.Addr()}
}

// NewOperatorSource returns the source of all nodes of an operator, wherever they run.
func NewOperatorSource(operator string) Source { return Source{operator: operator} }

// IsOperator reports whether the source consists of registered nodes.
func (s Source) IsOperator() bool { return s.operator != "" }

func (s Source) String() string {
	if s.IsOperator() {
		return "operator=" + s.operator
	}
	return "address=" + s.address.String()
}
