package chain

// PrecedesWindow reports whether no block up to commit can order a transfer that expires at or after the second expiresAt.
func (n *Network) PrecedesWindow(commit *Commit, expiresAt uint64) bool {
	return !commit.IsExtended || commit.Time.ToSeconds()+n.Parameters.GetExpiryWindowSeconds() < expiresAt
}
