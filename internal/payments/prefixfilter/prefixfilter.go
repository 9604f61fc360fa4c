// Package prefixfilter spares the map look-up for most entries of a block when the map holds few of them.
package prefixfilter

// Filter is a set of the first two bytes of ids or addresses. A chosen prefix only costs the look-up. The zero value is empty.
type Filter [256][256 / 8]uint8

// AddKey takes a key of at least two bytes.
func (f *Filter) AddKey(key []byte) { f[key[0]][key[1]/8] |= 1 << (key[1] % 8) }

// MayContain is true for every added key.
func (f *Filter) MayContain(key []byte) bool { return f[key[0]][key[1]/8]&(1<<(key[1]%8)) != 0 }
