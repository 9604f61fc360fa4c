//go:build !linux

package main

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/node"
)

// newPriorityController returns nil, because the controller relies on the per-thread priorities of Linux.
func newPriorityController(time.Duration) node.RoleListener { return nil }
