package api

import "github.com/bulrush-network/bulrush/types"

// NodeStatus describes a node's state and, if it is not finalizing, the cause.
type NodeStatus = types.NodeStatus

// CatchUpProgress tells how far behind a node is.
type CatchUpProgress = types.CatchUpProgress

// Peer describes another node as this node sees it.
type Peer = types.Peer
