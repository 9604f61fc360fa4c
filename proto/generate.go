// Package proto holds the definitions of the client API. The generators are
// pinned in the module under tools, so that the node does not depend on them.
package proto

//go:generate go -C tools tool buf lint ..
//go:generate go -C tools tool buf generate
