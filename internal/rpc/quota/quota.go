// Package quota divides a node's CPU time, memory and connections among the clients of its HTTP
// listeners. journal/decisions/api-budget.md has the reasons and the measurements.
package quota

import "net/netip"

// Client is the IPv4 address or the IPv6 /64 network that shares apply to.
type Client = netip.Prefix

// ParseClient returns the client at remoteAddress. Clients without an IP address share the zero value.
func ParseClient(remoteAddress string) Client {
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

// Class is a kind of work. A full Pool evicts the lower classes first.
type Class uint8

const (
	// ClassIdle is the class of a connection without an open call.
	ClassIdle Class = iota
	// ClassBulk reads blocks, history and other lists.
	ClassBulk
	// ClassQuery reads one account, transfer or proof.
	ClassQuery
	// ClassStatus reads the node's state, and never a file.
	ClassStatus
	// ClassPayment submits transfers.
	ClassPayment
	// ClassCount is the number of classes.
	ClassCount
)

// String returns the label of the class in metrics.
func (c Class) String() string {
	return [ClassCount]string{"idle", "bulk", "query", "status", "payment"}[c]
}
