module github.com/bulrush-network/bulrush/internal/crypto/comparison

go 1.26.8

require (
	github.com/bulrush-network/bulrush v0.0.0
	github.com/consensys/gnark-crypto v0.19.2
)

require (
	github.com/bits-and-blooms/bitset v1.20.0 // indirect
	github.com/klauspost/cpuid/v2 v2.4.2 // indirect
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a // indirect
	golang.org/x/crypto v0.35.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
	golang.org/x/text v0.45.0 // indirect
	lukechampine.com/blake3 v1.5.3 // indirect
)

replace github.com/bulrush-network/bulrush => ../../..
