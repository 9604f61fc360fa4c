//go:build linux

// Package comparison benchmarks the account store against Pebble on the same
// traffic. It is a separate module, so that the node does not depend on Pebble.
package comparison
