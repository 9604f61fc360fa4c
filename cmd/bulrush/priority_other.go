//go:build !linux

package main

import (
	"github.com/bulrush-network/bulrush/internal/node"
)

// newPriorityController returns nil, because the controller relies on the per-thread priorities of Linux.
func newPriorityController() node.RoleListener { return nil }
